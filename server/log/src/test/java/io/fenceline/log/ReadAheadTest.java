package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.core.Committed;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes read ahead at different moments, and must not differ for it. */
class ReadAheadTest extends OnOneNode {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void readingEarlyOrNotAtAllGivesTheSameHistory() throws IOException {
    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < 10; i++) {
        Target grant = anyGrant();
        node.ask(granting(grant, node.grant(grant, 0).getEpoch()));
      }
      node.ask(revoking("", Stream.generate(this::anyTarget).limit(200).toArray(Target[]::new)));
      // Few keys, so that most are used again, and some between their reading and their turn.
      for (int i = 0; i < 10; i++) {
        int key = random.nextInt(100);
        node.offer(revoking("key-" + key, target("p" + key % 50, "app0", "s0"))).cancel(false);
        node.pass(random.nextInt(2));
      }
    }
    node.pass(1);
    try (OneNode never = new OneNode(directory.resolve("never"));
        OneNode early = new OneNode(directory.resolve("early"))) {
      Queue<Committed> read = new ArrayDeque<>();
      for (Replica.Entry entry : node.entries) {
        never.core.apply(Committed.decode(copy(entry), _ -> ReadAhead.NONE));
        read.add(Committed.decode(copy(entry), early.ledger::readAhead));
        if (read.size() > 70) {
          early.core.apply(read.remove());
        }
      }
      read.forEach(early.core::apply);
      assertThat(node.events)
          .hasSizeGreaterThan(20)
          .isEqualTo(never.events)
          .isEqualTo(early.events);
      assertThat(node.ledger.recent().digest())
          .isEqualTo(never.ledger.recent().digest())
          .isEqualTo(early.ledger.recent().digest());
    }
  }

  private Target anyGrant() {
    return target("p" + random.nextInt(50), "app" + random.nextInt(4), "s" + random.nextInt(5));
  }

  private Target anyTarget() {
    Target grant = anyGrant();
    return switch (random.nextInt(10)) {
      case 0 -> target(grant.getPatient(), "", "");
      case 1 -> target("", grant.getApp(), "");
      default -> grant;
    };
  }

  private static Replica.Entry copy(Replica.Entry entry) {
    return new Replica.Entry(entry.index(), entry.data().duplicate(), null);
  }
}
