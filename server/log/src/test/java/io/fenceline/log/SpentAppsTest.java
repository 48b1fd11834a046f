package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.KnownBug;
import org.junit.jupiter.api.Test;

/** What an app that has been revoked as a whole still takes of the cluster's limit. */
class SpentAppsTest extends OnOneNode {
  @Test
  @KnownBug(name = "apps-are-never-freed", failsWith = "the room for apps at the end")
  void anAppThatWasNamedByMistakeAndRevokedGivesItsPlaceBack() {
    int room = node.ledger.apps().room();
    assertThat(node.grant(LABS, 0).getTicket()).isNotEmpty();
    assertThat(node.ledger.apps().room()).isEqualTo(room - 1);

    long id = node.revoke(OneNode.target("", LABS.getApp(), ""));
    node.pass(60_000);

    assertThat(node.sealOf(id)).isPresent();
    assertThat(node.ledger.apps().room()).as("the room for apps at the end").isEqualTo(room);
  }
}
