package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.log.core.Committed;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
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

  @Test
  void aPatientWhoWasReadEarlyLosesWhatWasGrantedMeanwhile() {
    node.grant(LABS, 0);
    LogEntry revoke = entry(revoking("", target("p1", "", "")));
    ReadAhead ahead = node.ledger.readAhead(revoke);
    node.grant(NOTES, 0);

    assertThat(node.ledger.apply(1_000, revoke, ahead, true).getTally().getEnded()).isEqualTo(2);
  }

  @Test
  void aGrantThatWasReadEarlyLosesToARevokeMeanwhile() {
    LogEntry grant = entry(granting(LABS, 0));
    ReadAhead ahead = node.ledger.readAhead(grant);
    node.revoke(target("p1", "", ""));

    assertThat(node.ledger.apply(1_000, grant, ahead, true).getGrants(0).getTicket()).isEmpty();
  }

  @Test
  void whatWasReadBeforeASnapshotWasLoadedIsReadAgain() throws IOException {
    node.grant(LABS, 0);
    node.grant(OTHER, 0);
    LogEntry revoke = entry(revoking("", target("p1", "", ""), OTHER));
    ReadAhead ahead = node.ledger.readAhead(revoke);
    node.grant(NOTES, 0);
    node.ask(revoking("", OTHER));
    node.grant(OTHER, 1);
    node.checkpoint(directory.resolve("snapshot"));

    try (OneNode loaded = new OneNode(directory.resolve("snapshot"))) {
      Answer answer = loaded.ledger.apply(1_000, revoke, ahead, true);
      assertThat(answer.getTally().getEnded()).isEqualTo(3);
    }
  }

  @Test
  void aFollowerReadsAnEntryOnceAsItIsAppendedUnlessAnotherTakesItsPlace() {
    List<LogEntry> read = new ArrayList<>();
    AppendedEntries appended = recording(read);
    LogEntry kept = large("kept");
    LogEntry replaced = large("lost");
    LogEntry replacement = large("next");

    appended.add(1, bytes(kept));
    appended.add(1, bytes(kept));
    appended.add(2, bytes(replaced));
    assertThat(read).containsExactly(kept, replaced);

    assertThat(appended.prepare(new Replica.Entry(1, bytes(kept), null)).entry()).isEqualTo(kept);
    assertThat(appended.prepare(new Replica.Entry(2, bytes(replacement), null)).entry())
        .isEqualTo(replacement);
    assertThat(read).containsExactly(kept, replaced, replacement);
  }

  @Test
  void aFollowerThatCatchesUpHoldsOnlySoMuchAndFreesWhatItSkips() {
    List<LogEntry> read = new ArrayList<>();
    AppendedEntries appended = recording(read);
    LogEntry entry = large("any");
    int room = AppendedEntries.MAX_HELD_BYTES / entry.getSerializedSize();

    LongStream.rangeClosed(1, 2L * room).forEach(index -> appended.add(index, bytes(entry)));
    assertThat(read).hasSize(room);

    appended.prepare(new Replica.Entry(2L * room, bytes(entry), null));
    read.clear();
    LongStream.rangeClosed(1, 4L * room).forEach(index -> appended.add(index, bytes(entry)));
    assertThat(read).hasSize(room);
  }

  @Test
  void aReadThatHangsIsAStallAndOneThatIsOnlyLateIsNot() throws Exception {
    CompletableFuture<ReadAhead> disk = new CompletableFuture<>();
    LogEntry entry = large("any");
    // Its workers never get to anything.
    try (AppendedEntries appended = new AppendedEntries(_ -> disk.join(), _ -> {})) {
      appended.add(1, bytes(entry));
      appended.add(2, bytes(entry));
      var prepared =
          CompletableFuture.supplyAsync(
              () -> appended.prepare(new Replica.Entry(1, bytes(entry), null)));

      await().atMost(Duration.ofSeconds(30)).until(appended::isStalled);
      disk.complete(ReadAhead.NONE);

      assertThat(prepared.get(30, TimeUnit.SECONDS).entry()).isEqualTo(entry);
      assertThat(appended.prepare(new Replica.Entry(2, bytes(entry), null)).entry())
          .isEqualTo(entry);
      await().during(Duration.ofSeconds(1)).until(() -> !appended.isStalled());
    }
  }

  private static AppendedEntries recording(List<LogEntry> read) {
    return new AppendedEntries(
        entry -> {
          read.add(entry);
          return ReadAhead.NONE;
        },
        Runnable::run);
  }

  private static LogEntry large(String name) {
    return entry(revoking("", target(name.repeat(AppendedEntries.MIN_BYTES), "", "")));
  }

  private static ByteBuffer bytes(LogEntry entry) {
    return ByteBuffer.wrap(entry.toByteArray());
  }

  private static LogEntry entry(Request request) {
    return LogEntry.newBuilder()
        .setVersion(Ledger.FORMAT_VERSION)
        .setRequest(OrderedRequest.newBuilder().setRequest(request))
        .build();
  }

  private Target anyGrant() {
    return target("p" + random.nextInt(50), "app" + random.nextInt(4), "s" + random.nextInt(5));
  }

  private Target anyTarget() {
    Target grant = anyGrant();
    return switch (random.nextInt(10)) {
      case 0 -> target(grant.getPatient(), "", "");
      case 1 -> target("", grant.getApp(), "");
      case 2 -> target(grant.getPatient(), grant.getApp(), "");
      default -> grant;
    };
  }

  private static Replica.Entry copy(Replica.Entry entry) {
    return new Replica.Entry(entry.index(), entry.data().duplicate(), null);
  }
}
