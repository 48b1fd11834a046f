package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revoked row holds no key, and no write is lost in one or along with one. */
class KeysIT extends Patients {
  private static final String FAMILY =
      """
      CREATE TABLE parents (id int PRIMARY KEY, name text, tickets text[] NOT NULL);
      CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE %s, tickets text[] NOT NULL);
      INSERT INTO parents VALUES (1, 'old', $ANN), (2, 'old', $BOB);
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE UNIQUE INDEX ON t_stored (lower(code))",
        "CREATE UNIQUE INDEX ON t_stored (twice)",
        "CREATE UNIQUE INDEX ON t_stored (absent) NULLS NOT DISTINCT",
        "CREATE UNIQUE INDEX ON t_stored (code COLLATE \"C\") WHERE id > 0",
        "ALTER TABLE t_stored ADD EXCLUDE USING gist (span WITH &&)"
      })
  void anInsertIsNotLostInAnyKindOfKeyEvenOneAddedLater(String key) throws Exception {
    create(
        """
        CREATE TABLE t (id int, code text, absent text, span int4range,
          twice text GENERATED ALWAYS AS (code || code) STORED, tickets text[] NOT NULL)
        """,
        "t");
    create(key);
    for (int round = 0; round < 2; round++) {
      create("DELETE FROM t; INSERT INTO t VALUES (1, 'x', NULL, '[1,5]', DEFAULT, $ANN)");
      String insert =
          "INSERT INTO t VALUES (%d, 'x', NULL, '[4,9]', DEFAULT, $BOB) ON CONFLICT DO NOTHING";
      assertThat(run(insert.formatted(2))).containsExactly("count 1");
      assertThat(run(insert.formatted(3))).containsExactly("count 0");
      assertThat(run("SELECT id FROM t")).containsExactly("2");
      postgres.protect("component", "s.t");
    }
  }

  @Test
  void aParentThatCannotClearItsRevokedChildrenNamesTheRemedy() throws Exception {
    create(
        """
        CREATE ROLE outsider; GRANT ALL ON SCHEMA s TO outsider;
        CREATE TABLE wards (id int PRIMARY KEY); INSERT INTO wards VALUES (1), (2); GRANT REFERENCES ON wards TO outsider;
        SELECT fenceline_guard.declare_no_patient_data('wards'); SET ROLE outsider;
        CREATE TABLE stays (ward int REFERENCES wards, tickets text[] NOT NULL); INSERT INTO stays VALUES (1, $ANN), (2, $BOB);
        RESET ROLE
        """);
    assertThatThrownBy(
            () -> create("SET ROLE outsider; SELECT fenceline_guard.protect('stays'); RESET ROLE"))
        .hasMessageContaining("grant outsider TRIGGER on wards");
    // As if an earlier release had protected it, or the key had been added outside a migration.
    create(
        """
        SET ROLE outsider; ALTER TABLE stays DROP CONSTRAINT stays_ward_fkey; SELECT fenceline_guard.protect('stays');
        ALTER TABLE stays_stored ADD FOREIGN KEY (ward) REFERENCES wards; RESET ROLE
        """);
    assertThatThrownBy(source("")::verify).hasMessageContaining("grant outsider TRIGGER on wards");
    assertFails("DELETE FROM wards WHERE id = 1", "grant outsider TRIGGER on wards");
    assertThatThrownBy(() -> run("INSERT INTO stays VALUES (3, $BOB)"))
        .hasMessageContaining("23503")
        .hasMessageNotContaining("TRIGGER");
    create(
        "GRANT TRIGGER ON wards TO outsider; SET ROLE outsider; SELECT fenceline_guard.protect('stays'); RESET ROLE");
    source("").verify();
    assertThat(run("DELETE FROM wards WHERE id = 1")).containsExactly("count 1");
    assertThatThrownBy(() -> run("DELETE FROM wards"))
        .hasMessageContaining("23503")
        .hasMessageNotContaining("TRIGGER");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "RESTRICT", "NO ACTION"})
  void aLiveChildOutlastsTheReplacementOfItsRevokedParent(String action) throws Exception {
    create(
        FAMILY.formatted(action) + "INSERT INTO children VALUES (7, 1, $CY)",
        "children",
        "parents");
    assertFails(
        "INSERT INTO parents VALUES (1, 'new', $BOB) ON CONFLICT DO NOTHING",
        "upsert every column");
    assertFails(
        "INSERT INTO parents VALUES (1, 'new', $BOB) ON CONFLICT (id) DO UPDATE SET tickets = excluded.tickets",
        "upsert every column");
    assertFails("INSERT INTO parents VALUES (1, 'new', $BOB)", "upsert every column");
    assertFails("INSERT INTO children VALUES (8, 1, $BOB)", "23503");
    run(
        "INSERT INTO parents VALUES (1, 'new', $BOB) ON CONFLICT (id) DO UPDATE SET name = excluded.name, tickets = excluded.tickets");
    assertThat(run("SELECT name FROM parents JOIN children ON parent = parents.id"))
        .containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "RESTRICT", "NO ACTION"})
  void foreignKeysTreatRevokedRowsAsDeleted(String action) throws Exception {
    create(
        FAMILY.formatted(action) + "INSERT INTO children VALUES (7, 1, $ANN), (8, 2, $ANN)",
        "parents",
        "children");
    assertFails("INSERT INTO children VALUES (9, 1, $BOB)", "23503");
    run("INSERT INTO children VALUES (9, NULL, $BOB)");
    assertFails("UPDATE children SET parent = 1", "23503");
    assertThat(run("DELETE FROM parents WHERE id = 2")).containsExactly("count 1");
    assertThat(run("INSERT INTO parents VALUES (1, 'new', $BOB)")).containsExactly("count 1");
    assertThat(run("UPDATE children SET parent = 1")).containsExactly("count 1");
    assertThat(run("SELECT id FROM children")).containsExactly("9");
  }

  @Test
  void aKeysChangeCascadesPastARevokedRowWhichStaysRevoked() throws Exception {
    create(
        FAMILY.formatted("CASCADE ON UPDATE CASCADE")
            + "INSERT INTO children VALUES (7, 2, $CY), (8, 2, $ANN)",
        "parents",
        "children");
    assertThat(run("UPDATE parents SET id = 20 WHERE id = 2")).containsExactly("count 1");
    assertThat(run("SELECT id + parent FROM children")).containsExactly("27");
  }

  @Test
  void noTriggerIsHandedARevokedRowThatIsInTheWay() throws Exception {
    create(
        FAMILY.formatted("CASCADE") + "INSERT INTO children VALUES (8, 2, $ANN)",
        "parents",
        "children");
    create(
        """
        CREATE TABLE history (old text);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history VALUES (OLD); RETURN NULL; END';
        CREATE TRIGGER keep AFTER DELETE ON children_stored FOR EACH ROW EXECUTE FUNCTION keep()
        """);
    assertFails("INSERT INTO children VALUES (8, NULL, $BOB)", "purge it first");
    assertFails("DELETE FROM parents", "purge that table first");
    assertThat(run("TABLE history")).isEmpty();
  }

  @Test
  void anUpdateMovesRowsOfSeveralGrantsBetweenPartitionsAndTakesDefaults() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, state text DEFAULT 'new', tickets text[] NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF t DEFAULT;
        INSERT INTO t VALUES (1, 'old', $BOB), (2, 'old', $CY), (11, 'old', $ANN)
        """,
        "t");
    assertThat(run("UPDATE t SET id = id + 10, state = DEFAULT")).containsExactly("count 2");
    assertThat(run("SELECT id || state FROM high ORDER BY id")).containsExactly("11new", "12new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO % t USING (VALUES (1)) v(n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (1, 'new', $BOB)",
        "INSERT INTO % VALUES (1, 'new', $BOB) ON CONFLICT ON CONSTRAINT parents_pkey DO NOTHING",
        "INSERT INTO % VALUES (1, 'new', $BOB) ON CONFLICT (id) DO UPDATE SET name = '' RETURNING xmax = 0",
        "INSERT INTO parents SELECT 1, 'new', tickets FROM % GROUP BY id"
      })
  void whatAViewCannotDoNamesItsRemedyWhichWorks(String sql) throws Exception {
    create(FAMILY.formatted("CASCADE"), "parents", "children");
    assertFails(sql.replace("%", "parents"), "name NAME_stored and grant");
    postgres.execute("GRANT ALL ON s.parents_stored TO component");
    run(sql.replace("%", "parents_stored"));
    assertThat(run("SELECT name FROM parents_stored ORDER BY id")).containsExactly("new", "old");
  }
}
