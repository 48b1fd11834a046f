package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.spring.standalone.Miswired;
import io.fenceline.testkit.TestHost;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WiringIT {
  @Test
  void wiringThatCannotBeMadeSafeFailsAtOnceAndSaysWhy(@TempDir Path directory) throws Exception {
    try (Site site = new Site(directory)) {
      TestHost host = site.cluster.addHost("host");
      List<Child> children = new ArrayList<>();
      for (Boot boot : Boot.values()) {
        children.add(
            boot.start(
                directory.resolve(boot.id() + ".log"),
                Miswired.class,
                "--fenceline.directory=" + host.directory(),
                "--spring.datasource.url=" + site.databaseUrl(),
                "--anonymous-url=" + site.databaseUrl().split("[?]", -1)[0],
                "--superuser-url=" + site.postgres.url(),
                "--spring.kafka.bootstrap-servers=127.0.0.1:" + FreePorts.one(),
                "--ticket=" + site.patient().ticket(),
                "--spring.liquibase.database-change-log-table=changes_" + boot.id(),
                "--spring.liquibase.database-change-log-lock-table=lock_" + boot.id(),
                "--server.port=" + FreePorts.one(),
                "--logging.level.root=off"));
      }
      for (Child child : children) {
        try (child) {
          child.finish();
          assertThat(child.output())
              .contains("sound: started")
              .contains("flyway: started")
              .contains("routed: started")
              .contains("liquibase: started")
              .contains("the job is recorded under 0")
              .contains(
                  "FAILED", "Caused by: java.lang.NumberFormatException", "Miswired$Batch.job(")
              .doesNotContain("a-quoted-value")
              .contains("the cache that is a bean gives null")
              .containsPattern("http2: Fenceline cannot .* Set server.http2.enabled to false")
              .containsPattern(
                  "query-cache: Fenceline cannot .* Set hibernate.cache.use_query_cache to false")
              .containsPattern("auto-commit: Fenceline cannot .* Set enable.auto.commit to false")
              .containsPattern(
                  "kafka-transactions: Fenceline cannot .* Remove its transaction-id-prefix")
              .containsPattern("async-listener: Fenceline cannot .* returns before its job is done")
              .containsPattern("detached-listener: Fenceline cannot .* Remove @Async")
              .containsPattern("async-acks: Fenceline cannot .* Switch async-acks off")
              .containsPattern("sub-batches: Fenceline cannot .* Switch subBatchPerPartition off")
              .contains("reset: auto.offset.reset=latest would skip jobs")
              .contains("reset-later: auto.offset.reset=latest would skip jobs")
              .containsPattern("replies: Fenceline cannot .* takes replies on another thread")
              .containsPattern("loader: Fenceline cannot .* has a CacheLoader")
              .containsPattern("mybatis: Fenceline cannot .* MyBatis caches the results of")
              .containsPattern("Brief: Fenceline cannot .* Make it extend GuardedEntity")
              .containsPattern("Selected: Fenceline cannot .* or do not cache it")
              .containsPattern("Derived: Fenceline cannot .* a formula or a query of its own")
              .containsPattern("Listing: Fenceline cannot .* Remove @Cache from the collection")
              .containsPattern("lob: Fenceline cannot .* Remove @Lob")
              .containsPattern("forgotten: Fenceline cannot .*subject is stored readable")
              .containsPattern("numbered: Fenceline cannot .* not an IDENTITY")
              .containsPattern("by-hand: Fenceline cannot .* Declare the pool itself")
              .containsPattern("collection: Fenceline cannot .*tags is kept in a table without")
              .containsPattern("secondary: Fenceline cannot .*Split has a secondary table")
              .containsPattern("joined: Fenceline cannot .*Lab has .* a joined one")
              .containsPattern("superuser: Fenceline cannot .* superuser")
              .contains(
                  "purge: fenceline.jdbc.purge names 'visit', which is not a protected table");
        }
      }
    }
  }
}
