package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge deletes every revoked row that it can, and touches and copies nothing. */
class PurgeIT extends Patients {
  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "NO ACTION DEFERRABLE INITIALLY DEFERRED"})
  void aParentOfALiveRowStaysAndKeepsNoOtherRow(String action) throws Exception {
    create(
        """
        CREATE TABLE orders (id int PRIMARY KEY, tickets text[] NOT NULL);
        CREATE TABLE results (parent int REFERENCES orders ON DELETE %s, tickets text[] NOT NULL);
        INSERT INTO orders SELECT generate_series(1, 100), $ANN; INSERT INTO results VALUES (1, $BOB), (2, $CY)
        """
            .formatted(action),
        "orders",
        "results");
    cluster.revoke(patient, "cy");
    assertThat(purge("orders")).isEqualTo(99);
    assertThat(run("SELECT parent FROM results")).containsExactly("1");
    assertThat(count("results")).isOne();
  }

  @Test
  void aLiveRowOfAnInheritingTableStaysThoughItHasARevokedRowsKey() throws Exception {
    create(
        """
        CREATE TABLE events (id int PRIMARY KEY, tickets text[] NOT NULL); CREATE TABLE labs (PRIMARY KEY (id)) INHERITS (events);
        INSERT INTO events VALUES (1, $ANN); INSERT INTO labs VALUES (1, $BOB), (2, $ANN)
        """,
        "events");
    assertThat(purge("events")).isEqualTo(2);
    assertThat(run("SELECT id FROM labs")).containsExactly("1");
  }

  @Test
  void noTriggerIsHandedAPurgedRowAndAllWorkAgainAfterwards() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, body text, tickets text[] NOT NULL) PARTITION BY HASH (id);
        CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE TABLE audit (body text);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO s.audit VALUES (OLD.body); RETURN NULL; END';
        CREATE TRIGGER audit AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION audit();
        INSERT INTO t VALUES (1, 'revoked', $ANN), (2, 'live', $BOB)
        """,
        "t");
    postgres.declareNoPatientData("s.audit");
    assertThat(purge("t")).isOne();
    run("DELETE FROM t");
    assertThat(run("TABLE audit")).containsExactly("live");
  }

  @ParameterizedTest
  @ValueSource(strings = {"k float8", "mrn required"})
  void noOtherColumnKeepsATableFromBeingPurged(String column) throws Exception {
    create(
        "CREATE DOMAIN required AS float8 NOT NULL; CREATE TABLE t (id int PRIMARY KEY, %s, tickets text[] NOT NULL); INSERT INTO t VALUES (0, 1, '{damaged}'), (1, 1, $ANN)"
            .formatted(column),
        "t");
    assertThat(purge("t")).isOne();
    assertThat(count("t")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL"})
  void norIsALiveRowTouchedThatAPolicyHidesFromTheOwner(String action) throws Exception {
    create(
        """
        DO $$BEGIN CREATE ROLE keeper; EXCEPTION WHEN duplicate_object THEN END$$; GRANT ALL ON SCHEMA s TO keeper;
        SET ROLE keeper; CREATE TABLE orders (id int PRIMARY KEY, tickets text[] NOT NULL);
        CREATE TABLE results (parent int REFERENCES orders ON DELETE %s, tickets text[] NOT NULL);
        INSERT INTO orders VALUES (1, $ANN), (2, $ANN); INSERT INTO results VALUES (1, $BOB);
        ALTER TABLE results ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON results TO component USING (true)
        """
            .formatted(action),
        "orders",
        "results");
    assertThat(purge("orders")).isOne();
    assertThat(run("SELECT parent FROM results")).containsExactly("1");
  }

  @Test
  void rowsThatReferToEachOtherGoWhateverTheKeysType() throws Exception {
    create(
        "CREATE EXTENSION ltree; CREATE TABLE t (id ltree PRIMARY KEY, other ltree REFERENCES t ON DELETE CASCADE, tickets text[] NOT NULL); INSERT INTO t VALUES ('a', 'b', $ANN), ('b', 'a', $ANN)",
        "t");
    assertThat(purge("t")).isEqualTo(2);
    assertThat(count("t")).isZero();
  }

  @Test
  void aRoleThatMayNotDeleteMayNotPurge() throws Exception {
    create(
        "CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO t VALUES (1, $ANN)",
        "t");
    postgres.execute("REVOKE DELETE ON s.t FROM component");
    assertThatThrownBy(() -> purge("t")).hasMessageContaining("42501");
    assertThat(count("t")).isOne();
  }

  private long purge(String table) throws SQLException {
    return new TablePurge(guard, source(""), table).run();
  }
}
