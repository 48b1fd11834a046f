package io.fenceline.spring.it;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.spring.labs.LabService;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Spring Data on tables that Flyway makes and changes as their owner, and that Hibernate validates.
 * Of twelve results, every third is revoked, and so is the sample of the odd ones.
 */
class QueriesIT {
  private static final Map<String, String> ANSWERS =
      Map.ofEntries(
          entry("slices", "[[c1, c2, c4], [c5, c7, c8], [c10, c11]]"),
          entry("page", "[c5, c7, c8] of 8"),
          entry("first", "c11"),
          entry("offset", "[c5, c7]"),
          entry("count", "8"),
          entry("exists", "true false"),
          entry("subquery", "[c7, c8, c10, c11]"),
          entry("join", "[c2, c4, c8]"),
          entry("outer-join", "4"),
          entry("distinct-on", "[c10, c11]"),
          entry("rollup", "[240, 240, 480]"));

  private App app;
  private Ticket reader;

  @ParameterizedTest
  @EnumSource
  void everyQueryAndChangeActsAsIfRevokedRowsWereDeleted(Boot boot, @TempDir Path directory)
      throws Exception {
    try (Site site = new Site(directory);
        App started = start(site, boot)) {
      app = started;
      app.awaitStart();
      app.stop();
      Patient patient = site.patient();
      site.postgres.execute(
          """
          INSERT INTO sample VALUES (0, '{%1$s}'), (1, '{%2$s}');
          INSERT INTO lab SELECT i, 'c' || i, i, false, i %% 2, CASE i %% 3 WHEN 0 THEN '{%2$s}' ELSE '{%1$s}' END::text[]
          FROM generate_series(1, 12) i
          """
              .formatted(patient.ticket(), site.reader(patient, "clinic")));
      site.revokeReader(patient, "clinic");
      app.startWithout("--spring.flyway.target=1", "--spring.jpa.hibernate.ddl-auto=validate");
      app.awaitStart();
      assertThat(site.postgres.number("SELECT sum(amount) FROM lab")).as("migrated").isEqualTo(780);

      reader = site.reader(patient, "viewer");
      ANSWERS.forEach((query, answer) -> {
        assertThat(app.get("/" + query, reader).body()).as(query).isEqualTo(answer);
        assertThat(change("read?code=" + query)).as("in a transaction: " + query).isEqualTo(answer);
      });
      assertThat(change("stream")).isEqualTo("[c1, c2, c4, c5, c7, c8, c10, c11]");
      assertThat(change("lock")).isEqualTo("c4");

      assertThat(change("view-each")).isEqualTo("done");
      assertThat(change("view-all")).isEqualTo("8");
      site.revokeReader(patient, "viewer");
      reader = site.reader(patient, "doctor");
      assertThat(app.get("/count", reader).body()).isEqualTo("8");
      assertThat(site.postgres.number("SELECT count(*) FROM lab WHERE viewed")).isEqualTo(8);

      String again = "&ticket=" + site.reader(patient, "new-clinic");
      assertThat(change("delete")).isEqualTo("1");
      assertThat(change("reset?code=c3" + again)).isEqualTo("0");
      assertThat(change("add-if-absent?code=c3" + again)).isEqualTo("1");
      assertThat(change("add-if-absent?code=c4" + again)).isEqualTo("0");
      assertThat(change("tally?code=c6" + again)).isEqualTo("1");
      assertThat(change("tally?code=c7" + again)).isEqualTo("1");
      assertThat(change("save?code=c9" + again)).isEqualTo("true");
      assertThat(app.get("/amounts", reader).body())
          .isEqualTo("[c10=100, c1=10, c2=20, c3=1, c4=40, c5=50, c6=1, c7=71, c8=80, c9=0]");

      // Or each row would gain the tickets of all that were counted.
      assertThat(app.post("/count-and-view", reader).statusCode()).isEqualTo(500);

      site.revoke(patient);
      assertThat(app.get("/amounts", reader).body()).isEqualTo("[c3=1, c6=1, c9=0]");
      assertThat(change("reset?" + again)).isEqualTo("3");
      assertThat(app.get("/amounts", reader).body()).isEqualTo("[c3=1, c6=1, c9=1]");
    }
  }

  private String change(String path) {
    return app.post("/" + path, reader).body();
  }

  private static App start(Site site, Boot boot) throws Exception {
    site.postgres.execute("CREATE ROLE owner LOGIN; GRANT CREATE ON SCHEMA public TO owner");
    return new App(
        site,
        boot,
        LabService.class,
        List.of(
            "--spring.datasource.hikari.jdbc-url=" + site.databaseUrl().split("[?]", -1)[0],
            "--spring.datasource.username=notes",
            "--spring.flyway.enabled=true",
            "--spring.flyway.user=owner",
            "--spring.flyway.locations=classpath:db/labs",
            "--spring.flyway.baseline-on-migrate=true",
            "--spring.flyway.baseline-version=0",
            "--spring.flyway.target=1"));
  }
}
