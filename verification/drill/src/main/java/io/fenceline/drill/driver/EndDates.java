package io.fenceline.drill.driver;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceline.client.FencelineClient.await;

import com.google.common.collect.Lists;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.workload.Workload;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Makes the workload's grants with end dates. No job uses them, and the history omits them. */
record EndDates(PartContext stage, FencelineClient client) {
  /** Call once second 0 is known. */
  void grant() {
    for (List<Grant> batch : batches()) {
      int granted = await(client.grantBatch(batch, false)).granted();
      checkState(granted == batch.size(), "some grants ended before they could be made");
    }
  }

  void requireEnded() {
    for (List<Grant> batch : batches()) {
      checkState(
          await(client.lookUpBatch(Lists.transform(batch, Grant::target))).stream()
              .allMatch(state -> state.epoch() == 1 && state.ticket() == null),
          "a grant was not revoked once at its end");
    }
  }

  private List<List<Grant>> batches() {
    List<Grant> grants = new ArrayList<>();
    for (Workload.Ends ends : stage.workload().ends()) {
      for (int i = 0; i < ends.count(); i++) {
        double atS = ends.fromS() + (ends.toS() - ends.fromS()) * i / ends.count();
        Instant end = Instant.EPOCH.plus(stage.microsAt(atS), ChronoUnit.MICROS);
        grants.add(Grant.of("ending" + grants.size(), "ending", "ending").until(end));
      }
    }
    return Lists.partition(grants, ApiProtocol.MAX_BATCH);
  }
}
