package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A function of a table's row type goes on working once that table is protected. */
class RowTypesIT extends Patients {
  private static final String TABLE =
      """
      CREATE TABLE t (id int PRIMARY KEY, gone int, body text, tickets text[] NOT NULL);
      ALTER TABLE t DROP gone;
      INSERT INTO t VALUES (1, 'revoked', $ANN), (2, 'li"ve, (x)', $BOB);
      """;
  private static final String HEADING =
      "CREATE FUNCTION heading(t) RETURNS text LANGUAGE sql STABLE AS 'SELECT upper($1.body)';";
  private static final String LIVE = "LI\"VE, (X)";

  @Test
  void aFunctionTakesTheRowsThatAreNotRevoked() throws Exception {
    create(
        TABLE
            + HEADING
            + "CREATE FUNCTION size(t[]) RETURNS int LANGUAGE sql STABLE AS 'SELECT cardinality($1)'",
        "t");
    assertThat(run("SELECT heading(r) FROM t r")).containsExactly(LIVE);
    assertThat(run("SELECT r.heading FROM t r")).containsExactly(LIVE);
    assertThat(run("SELECT size(array_agg(r)) FROM t r")).containsExactly("1");
  }

  @Test
  void aViewAndATriggerThatCallItOutlastMigrations() throws Exception {
    create(
        TABLE
            + HEADING
            + """
            CREATE VIEW headings AS SELECT heading(r) FROM t r ORDER BY id;
            CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN NEW.body := heading(NEW); RETURN NEW; END';
            CREATE TRIGGER shout BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION shout()
            """,
        "t");
    assertThat(run("TABLE headings")).containsExactly(LIVE);
    migrate("ALTER TABLE t ADD unit text");
    migrate("INSERT INTO t VALUES (3, 'new', $BOB)");
    assertThat(run("TABLE headings")).containsExactly(LIVE, "NEW");
    assertThat(run("SELECT body FROM t WHERE id = 3")).containsExactly("NEW");
  }

  @Test
  void aMigrationLeavesTextsAndNamesThatLookLikeTheCast() throws Exception {
    create(TABLE + HEADING, "t");
    create(
        """
        CREATE VIEW tags AS SELECT id AS "it's::t_stored", 'it''s "db::t_stored' || heading(r) AS tag FROM t r;
        CREATE FUNCTION origin() RETURNS text RETURN (SELECT 'db::t_stored ' || count(*) FROM t)
        """);

    migrate("ALTER TABLE t ADD unit text");

    assertThat(run("SELECT tag FROM tags WHERE \"it's::t_stored\" = 2"))
        .containsExactly("it's \"db::t_stored" + LIVE);
    assertThat(run("SELECT origin()")).containsExactly("db::t_stored 1");
  }

  @Test
  void aMigrationNamesAFunctionOfTheViewAndItsRemedyWorks() throws Exception {
    create(TABLE, "t");
    create(HEADING);
    assertThatThrownBy(() -> migrate("ALTER TABLE t ADD unit text"))
        .hasMessageContaining("heading")
        .hasMessageContaining("create it again after begin_migration");
    create("DROP FUNCTION heading");
    migrate(HEADING + "ALTER TABLE t ADD unit text");
    assertThat(run("SELECT heading(r) FROM t r")).containsExactly(LIVE);
  }
}
