package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.jdbc.datasource.DelegatingDataSource;

/** With a schema for each tenant, nothing that the library does leads to another tenant's table. */
class TenantsIT extends Patients {
  private static final String TABLE =
      "CREATE TABLE %s.t (id int PRIMARY KEY, note_text text CHECK (note_text <> ''), tickets text[] NOT NULL)";

  @BeforeEach
  void createTenants() throws Exception {
    create(TABLE.formatted("s"), "t");
    postgres.execute(
        "DROP SCHEMA IF EXISTS south CASCADE; CREATE SCHEMA south; GRANT USAGE ON SCHEMA south TO component; %s; GRANT ALL ON south.t TO component"
            .formatted(TABLE.formatted("south")));
    postgres.protect("component", "south.t");
  }

  @Test
  void aSchemaThatThePoolHasYetToCommitOutlastsTheLibrarysOwnUse() throws Exception {
    for (boolean verifies : List.of(true, false)) {
      try (var single = pool(postgres.port(), 1, "&currentSchema=s")) {
        single.setAutoCommit(false);
        single.setSchema("south");
        var source = new GuardedDataSource(guard, single);
        if (verifies) {
          source.verify();
        } else {
          var table = new GuardedTable<>(guard, source, "t", Note.class);
          single.getHikariPoolMXBean().softEvictConnections();
          assertThatThrownBy(() -> table.put(Ticketed.of(bob, new Note(1, ""))))
              .hasMessageContaining("23514");
        }
        try (Connection own = source.getConnection()) {
          assertThat(own.getSchema()).isEqualTo("south");
        }
      }
    }
  }

  @Test
  void aQueryThatIsRepeatedAfterAMigrationKeepsItsTenant() throws Exception {
    try (var single = pool(postgres.port(), 1, "&currentSchema=s")) {
      single.setAutoCommit(false);
      DataSource south =
          new DelegatingDataSource(single) {
            @Override
            public Connection getConnection() throws SQLException {
              Connection lent = super.getConnection();
              run(lent, "SET LOCAL search_path = south");
              return lent;
            }
          };
      var table = new GuardedTable<>(guard, new GuardedDataSource(guard, south), "t", Note.class);
      table.put(Ticketed.of(bob, new Note(1, "of the second")));
      for (int run = 1; run <= 14; run++) {
        assertThat(table.fetch("id > ?", 0)).as("run " + run).hasSize(1);
        if (run == 12) {
          postgres.execute(
              "SELECT fenceline_guard.begin_migration(); ALTER TABLE south.t ALTER note_text TYPE varchar(200)");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET", "SET LOCAL"})
  void aTableFollowsEachCallsTenantAsSqlDoes(String set) throws Exception {
    var tenant = new AtomicReference<>("s");
    DataSource routing =
        new DelegatingDataSource(direct("")) {
          @Override
          public Connection getConnection() throws SQLException {
            Connection lent = super.getConnection();
            lent.setAutoCommit(set.equals("SET"));
            run(lent, set + " search_path = " + tenant.get());
            return lent;
          }
        };
    var table = new GuardedTable<>(guard, new GuardedDataSource(guard, routing), "t", Note.class);
    table.put(Ticketed.of(bob, new Note(1, "of the first")));
    tenant.set("south");
    assertThat(table.fetch("true")).isEmpty();
    // The second meets a row under other tickets, and so starts again.
    for (Ticket ticket : List.of(bob, cy)) {
      table.put(Ticketed.of(ticket, new Note(1, "of the second")));
    }
    assertThat(run("SELECT note_text FROM s.t")).containsExactly("of the first");
    assertThat(run("SELECT note_text FROM south.t")).containsExactly("of the second");
    assertThat(
            new GuardedTable<>(guard, new GuardedDataSource(guard, routing), "s.t", Note.class)
                .fetch("note_text = 'of the first'"))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatReturnsKeepsTheSchemaWhateverItHasRead(boolean isRevoked) throws Exception {
    List<Ticket> read =
        isRevoked ? List.of(ann) : cluster.grantMany(patient, Transaction.MAX_TICKETS + 1);
    connection.setAutoCommit(false);
    connection.setSchema("south");
    assertThat(run("TABLE t")).isEmpty();
    ((GuardedConnection) connection).join(read);
    connection.commit();
    assertThat(run("SELECT current_schema()")).containsExactly("south");
  }
}
