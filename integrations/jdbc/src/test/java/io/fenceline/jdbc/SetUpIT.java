package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unsafe set-up is refused at start-up, and by the first statement that it would affect. */
class SetUpIT extends Patients {
  @BeforeEach
  void store() throws Exception {
    create(
        "CREATE TABLE t (id int PRIMARY KEY, body text, tickets text[] NOT NULL); INSERT INTO t VALUES (1, 'revoked', $ANN)",
        "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MATERIALIZED VIEW shown AS SELECT body FROM t_stored",
        "CREATE VIEW shown AS SELECT body FROM t_stored",
        "CREATE TABLE shown AS TABLE t_stored",
        "CREATE TABLE shown AS SELECT body, tickets::varchar[] FROM t_stored",
        "CREATE TABLE hidden AS TABLE t_stored; CREATE VIEW shown AS SELECT body FROM hidden"
      })
  void aRunningServiceReadsNoRowThroughWhatWasJustMade(String exposure) throws Exception {
    try (Connection own = source("").getConnection()) {
      assertThat(run(own, "TABLE t")).isEmpty();
      postgres.execute("SET search_path = s; " + exposure + "; GRANT SELECT ON shown TO component");
      assertThatThrownBy(() -> run(own, "SELECT body FROM shown"))
          .hasMessageContaining("cannot guard the table");
    }
    assertThatThrownBy(source("")::verify).hasMessageContaining("cannot guard the table");
  }

  @Test
  void aTableWithoutTicketsMayNotReferToRevokedRows() throws Exception {
    create("CREATE TABLE links (id int REFERENCES t_stored)");
    postgres.declareNoPatientData("s.links");
    assertFails("INSERT INTO links VALUES (1)", "drop that key");
    assertThatThrownBy(source("")::verify).hasMessageContainingAll("links", "drop that key");
  }

  @Test
  void noPlanWithItsParametersIsLogged() throws Exception {
    postgres.execute(
        "ALTER ROLE component SET session_preload_libraries = auto_explain; ALTER ROLE component SET auto_explain.log_min_duration = 0");
    assertThatThrownBy(source("")::verify).hasMessageContaining("hide_values");
    postgres.protect("component");
    try (Connection own = source("").getConnection();
        var query = own.prepareStatement("SELECT FROM t WHERE body = ?")) {
      query.setString(1, "diagnosis");
      query.execute();
    }
    assertThat(postgres.log()).doesNotContain("diagnosis");
  }
}
