package io.fenceline.keycloak;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateWithdrawalIT {
  @Test
  void aRevokeThatIsHeldUpAfterItsListingEndsNoGrantThatWasMadeMeanwhile(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FencelineClient client = cluster.client();
      Grant labs = Grant.of("ann", "diary", "labs");
      Grant drugs = Grant.of("ann", "diary", "drugs");
      Target app = Targets.patientAndApp("ann", "diary");
      await(client.grantBatch(List.of(labs, drugs), false));
      Instant decided = Instant.now();
      var listed = await(client.grantsOf(app));

      Awaitility.await().forever().until(() -> Instant.now().isAfter(decided.plus(Grants.TIMEOUT)));
      client.revoke(labs.target()).await();
      String newer = await(client.grant(new Grant(labs.target(), 1)));
      await(new LateWithdrawal(client, app, decided, "key").revoke(listed));

      assertThat(await(client.lookUp(labs.target())).ticket()).isEqualTo(newer);
      assertThat(await(client.grantState(new Grant(labs.target(), 1))).hold())
          .as("its hold, after an older consent has asked for it again")
          .isNotNull();
      assertThat(await(client.lookUp(drugs.target()))).isEqualTo(new GrantState(1, null));
    }
  }
}
