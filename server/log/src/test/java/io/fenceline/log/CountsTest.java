package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the ledger's epochs and counts against a plain list of revokes and a set of grants. */
class CountsTest extends OnOneNode {
  private final List<Target> revoked = new ArrayList<>();
  private final Set<Target> live = new HashSet<>();
  private final Set<Target> everGranted = new HashSet<>();

  /** With 4 patients their rows are large, and with 60 a batch's rows are read ahead. */
  @ParameterizedTest
  @ValueSource(ints = {4, 60})
  void anyMixOfGrantsAndRevokesIsCountedExactly(int patients) throws IOException {
    SplittableRandom random = new SplittableRandom(patients);
    for (int round = 0; round < 60; round++) {
      for (int i = 0; i < 40; i++) {
        grant(anyGrant(random, patients, round));
      }
      List<Target> targets = new ArrayList<>();
      for (int left = random.nextInt(5) == 0 ? 150 : 5; left > 0; left--) {
        targets.add(widened(anyGrant(random, patients, round + 8), random));
      }
      revoke(targets);
      if (round % 20 == 19) {
        restart("round" + round);
      }
      assertThat(node.ledger.apps().liveGrants()).isEqualTo(live.size());
    }
    assertThat(node.ledger.grantCount()).isEqualTo(everGranted.size());
  }

  @Test
  void whatWasNeverGrantedTakesNoNumberAndStillBeatsALateGrant() {
    for (int batch = 0; batch < 3; batch++) {
      String name = "typo" + batch + "-";
      node.revoke(
          IntStream.range(0, Limits.BATCH_ITEMS)
              .mapToObj(i -> i % 2 == 0 ? target("", name + i, "") : target("p1", name + i, "labs"))
              .toArray(Target[]::new));
    }

    assertThat(node.ledger.apps().count()).isZero();
    assertThat(node.ledger.grantCount()).isZero();
    assertThat(node.grant(LABS, 0).getTicket()).isNotEmpty();
    for (Target late : List.of(target("p2", "typo0-0", "labs"), target("p1", "typo0-1", "labs"))) {
      assertThat(node.grant(late, 0).getTicket()).isEmpty();
      assertThat(node.grant(late, 1).getTicket()).isNotEmpty();
    }
  }

  @Test
  void aRestoreLeavesTrueCounts() throws IOException {
    node.grantAll(List.of(LABS, NOTES, OTHER));
    node.revoke(LABS);
    node.checkpoint(directory.resolve("backup"));
    try (OneNode restored = new OneNode(directory.resolve("backup"))) {
      restored.ledger.restore(0);
      restored.elect();

      assertThat(restored.ask(revoking("", target("", "diary", ""))).getTally().getEnded())
          .isZero();
      assertThat(restored.core.ownStatus().getGrants()).isZero();
      assertThat(restored.core.ownStatus().getRevokes()).isEqualTo(2);
    }
  }

  private void grant(Target grant) {
    int epoch = (int) revoked.stream().filter(target -> covers(target, grant)).count();
    if (epoch > 0) {
      assertThat(node.grant(grant, epoch - 1))
          .isEqualTo(
              GrantState.newBuilder()
                  .setEpoch(epoch)
                  .setRefusal(GrantState.Refusal.REFUSAL_OTHER_EPOCH)
                  .build());
    }
    assertThat(node.ask(granting(grant, epoch)).getGrants(0).getTicket()).isNotEmpty();
    live.add(grant);
    everGranted.add(grant);
  }

  private void revoke(List<Target> targets) {
    var preview =
        Request.newBuilder().setPreview(LookupRequest.newBuilder().addAllTargets(targets));
    Answer foreseen = node.ask(preview.build());
    Answer answer = node.ask(revoking("", targets.toArray(Target[]::new)));
    List<RevokedItem> items =
        node.events.reversed().stream()
            .filter(Event::hasRevoked)
            .findFirst()
            .orElseThrow()
            .getRevoked()
            .getItemsList();
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      int before = live.size();
      live.removeIf(grant -> covers(target, grant));
      assertThat(items.get(i).getEnded())
          .isEqualTo(before - live.size())
          .isEqualTo(foreseen.getLive(i));
      assertThat(items.get(i).getKnown())
          .isEqualTo(everGranted.stream().anyMatch(grant -> covers(target, grant)));
    }
    assertThat(answer.getTally()).isEqualTo(foreseen.getTally());
    revoked.addAll(targets);
  }

  private void restart(String name) throws IOException {
    node.checkpoint(directory.resolve(name));
    OneNode next = new OneNode(directory.resolve(name));
    node.entries.forEach(old -> next.entries.add(new Replica.Entry(old.index(), old.data(), null)));
    node.close();
    node = next;
    node.elect();
  }

  /** New apps and scopes keep coming, so that some are revoked before they are first granted. */
  private static Target anyGrant(SplittableRandom random, int patients, int round) {
    return target(
        "p" + random.nextInt(patients),
        "app" + random.nextInt(1 + round / 8),
        "s" + random.nextInt(1 + round / 6));
  }

  private static Target widened(Target grant, SplittableRandom random) {
    return switch (random.nextInt(40)) {
      case 0 -> target("", grant.getApp(), "");
      case 1, 2 -> target(grant.getPatient(), "", "");
      case 3, 4, 5, 6, 7, 8 -> target(grant.getPatient(), grant.getApp(), "");
      default -> grant;
    };
  }

  private static boolean covers(Target target, Target grant) {
    return grant.toBuilder().mergeFrom(target).build().equals(grant);
  }
}
