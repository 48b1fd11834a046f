package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Profile;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A target with no patient ends every patient's grants to an app, so it needs a second role. */
class WholeAppTest extends OnThreeNodes {
  @Test
  void aTokenThatMayOnlyRevokeIsRefusedOnEveryPath() throws Exception {
    Grant grant = Grant.of("ann", "diary", "labs");
    client.grant(grant).join();
    Profile portal = cluster.profile("portal", Role.REVOKE);
    Http plain = http.as(portal.token());

    assertThat(plain.post("/v1/revokes", "{'app': 'diary'}").status()).isEqualTo(403);
    assertThat(
            plain
                .post("/v1/revokes/batch", "{'targets': [{'patient': 'ann'}, {'app': 'diary'}]}")
                .detail())
        .contains("whole app", "admin");
    assertThatThrownBy(() -> cluster.client(portal).revoke(Targets.app("diary")).await())
        .hasMessageContaining("admin");
    assertThat(
            http.as(cluster.profile("operator", Role.ADMIN).token())
                .post("/v1/revokes", "{'app': 'diary'}")
                .status())
        .isEqualTo(403);
    assertThat(client.lookUp(grant.target()).join().ticket()).isNotNull();

    FencelineClient incident = cluster.client(cluster.profile("incident", Role.REVOKE, Role.ADMIN));
    assertThat(incident.revoke(Targets.app("diary")).await().ended()).isEqualTo(1);
  }

  @Test
  void theOthersInItsGroupAreAccepted() throws Exception {
    FencelineClient portal = cluster.client(cluster.profile("portal", Role.REVOKE));

    List<Revocation<Receipt>> burst =
        IntStream.range(0, 200)
            .mapToObj(
                i -> portal.revoke(i % 3 == 0 ? Targets.app("coach") : Targets.patient("p" + i)))
            .toList();

    for (int i = 0; i < burst.size(); i++) {
      if (i % 3 == 0) {
        assertThatThrownBy(burst.get(i)::await).hasMessageContaining("admin");
      } else {
        assertThat(burst.get(i).await().target()).isEqualTo(Targets.patient("p" + i));
      }
    }
  }
}
