package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Status;
import io.fenceline.harness.Wait;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelfRemovalIT extends OnSite {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeConfirmsItsOwnRemoval(boolean leads) throws Exception {
    site.awaitHealthy(FOUNDERS);
    String leader = Site.leader(client);
    String node = FOUNDERS.stream().filter(n -> n.equals(leader) == leads).findAny().orElseThrow();
    try (FencelineClient only = site.client(List.of(node))) {
      FencelineClient.await(only.removeNode(node));
    }

    List<String> rest = FOUNDERS.stream().filter(n -> !n.equals(node)).toList();
    try (FencelineClient others = site.client(rest)) {
      Wait.until(
          "a leader among " + rest,
          Site.PATIENCE,
          () -> rest.contains(String.valueOf(others.status().get().leader())));
      assertThatThrownBy(() -> FencelineClient.await(others.removeNode(node)))
          .hasMessageContaining(node + " is not a member");
      assertThat(others.status().get().nodes()).extracting(Status.Node::name).isEqualTo(rest);
    }
  }
}
