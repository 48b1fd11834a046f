package io.fenceline.drill.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.drill.host.Stores.Row;
import io.fenceline.drill.pb.Job;
import io.fenceline.drill.pb.Notices;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.Workload.Kind;
import io.fenceline.drill.workload.Workloads;
import org.junit.jupiter.api.Test;

class StoresTest {
  private static final Job OLD = Job.newBuilder().setGrant(7).build();
  private static final Notices REVOKED = Notices.newBuilder().addGrants(7).addEpochs(1).build();

  private final Population population = new Population(Workloads.with(""));
  private final Stores stores = new Stores(population, 16);

  @Test
  void aLateImportLosesToAMarkerOnlyUntilCompaction() {
    stores.write(Kind.IMPORTER, OLD);
    stores.note(REVOKED);
    stores.write(Kind.IMPORTER, OLD);
    assertThat(stores.toProbe(10)).isEmpty();

    stores.compact();
    stores.write(Kind.IMPORTER, OLD);
    assertThat(stores.toProbe(10)).containsExactly(new Row(Kind.IMPORTER, OLD));
  }

  @Test
  void theProbeKeepsComingBackToRevokedRowsOnly() {
    stores.write(Kind.CACHE, OLD);
    stores.write(Kind.CACHE, OLD.toBuilder().setGrant(8).build());
    stores.note(REVOKED);

    for (int round = 0; round < 3; round++) {
      assertThat(stores.toProbe(10)).containsExactly(new Row(Kind.CACHE, OLD));
    }
  }

  @Test
  void aRevokedAppsRowsAreProbedToo() {
    stores.write(Kind.IMPORTER, OLD);
    stores.note(Notices.newBuilder().addApps(population.appOf(7)).build());

    assertThat(stores.toProbe(10)).containsExactly(new Row(Kind.IMPORTER, OLD));
  }
}
