package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.fhir.History.Entry;
import io.fenceline.fhir.History.Kind;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log can refuse new grants for hours, as it does here those of further apps. */
class FullLogIT {
  @Test
  void everyWithdrawalOfAnExportTakesEffectThoughItsPermitsAreRefused(@TempDir Path directory)
      throws Exception {
    List<String> patients = IntStream.range(0, 600).mapToObj(i -> "p" + i).toList();
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FencelineClient client = cluster.client();
      List<Entry> export = new ArrayList<>();
      patients.forEach(patient -> export.add(version(patient, "diary", 1, Kind.PERMIT)));
      Load.of(client, false, History.bundle(export));
      assertThat(Load.live(client, patients)).hasSameSizeAs(patients);
      useUpTheDaysApps(client);

      for (String patient : patients) {
        export.add(version(patient, "diary", 2, Kind.INACTIVE));
        export.add(version(patient, "coach", 1, Kind.PERMIT));
      }
      Load load = Load.of(client, false, History.bundle(export));

      assertThat(Load.live(client, patients)).isEmpty();
      assertThat(load.unmet)
          .filteredOn(one -> one.kind() == Outcome.Kind.FAILED)
          .hasSameSizeAs(patients);
    }
  }

  private static void useUpTheDaysApps(FencelineClient client) {
    for (int first = 0, size = 4_096; size > 0; first += size) {
      List<Grant> grants =
          IntStream.range(first, first + size)
              .mapToObj(i -> Grant.of("other" + i, "app" + i, "labs"))
              .toList();
      try {
        await(client.grantBatch(grants, false));
      } catch (FencelineException refusal) {
        assertThat(refusal).hasMessageContaining("new apps a day");
        size /= 2;
      }
    }
  }

  private static Entry version(String patient, String app, int number, Kind kind) {
    return new Entry(
        patient + "-" + app,
        number,
        2,
        patient,
        kind,
        number,
        "Organization/" + app,
        "Observation",
        History.NEVER);
  }
}
