package io.fenceline.spring.it;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Stores;
import io.fenceline.receipt.ErasureReport.State;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A service with its owner's token states its database's erasure, and no command runs beside it.
 */
class StatedErasureIT {
  @ParameterizedTest
  @EnumSource
  void theServicePurgesItsDatabaseAndStatesThat(Boot boot, @TempDir Path directory)
      throws Exception {
    try (Site site = new Site(directory)) {
      site.postgres.execute("ALTER ROLE notes SET fenceline.purge = on");
      Stores stores = site.cluster.client().stores();
      await(stores.declare("notes-db", "admin", Duration.ofSeconds(20)));
      Site.Patient gone = site.patientWithNote();
      Site.Patient kept = site.patientWithNote();
      site.revoke(gone);
      List<String> settings =
          List.of(
              "--fenceline.erasure.stores.notes-db=dataSource",
              "--fenceline.erasure.profile=" + site.cluster.files().profileFile());

      try (App app = new App(site, boot, settings)) {
        app.awaitStart();
        app.child.await("its statement", () -> await(stores.report(null)).count(State.ERASED) == 1);
      }

      assertThat(site.rows("note", gone.id())).isZero();
      assertThat(site.rows("note", kept.id())).isOne();
    }
  }
}
