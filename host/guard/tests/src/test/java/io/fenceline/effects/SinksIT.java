package io.fenceline.effects;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedProcess;
import io.fenceline.guard.sink.GuardedSocketStream;
import io.fenceline.guard.sink.HandOff;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** The sinks, judged at the file or the peer once the receipt is complete. */
class SinksIT extends OnCluster {
  @Test
  void fileHasAnEffectsBytesWhenItReturnsAndNoneOfAnAbortedOnes() throws Exception {
    Path path = directory.resolve("records");
    try (GuardedFile file = GuardedFile.append(path)) {
      guard.run(ticket, permit -> file.write("first\n"));
      assertThat(path).hasContent("first\n");
      Future<?> job =
          begin(permit -> {
            file.write("half a rec");
            Thread.sleep(30_000);
          });
      revoke();
      assertRevoked(job);
      guard.run(othersTicket, permit -> file.write("other\n"));
      assertThatIllegalStateException().isThrownBy(() -> file.write("no ticket"));
    }
    assertThat(path).hasContent("first\nother\n");
  }

  @Test
  void sharedChannelOutlivesARevokeOfOneOfItsJobs() throws Exception {
    Path path = directory.resolve("shared");
    try (GuardedFile file = GuardedFile.of(FileChannel.open(path, CREATE, APPEND))) {
      Future<?> job =
          begin(permit -> {
            while (true) {
              file.write("x");
              file.force();
            }
          });
      Ticker.awaitTicking(path);
      revoke();
      Ticker.assertStopped(path);
      assertRevoked(job);
      guard.run(othersTicket, permit -> file.write("other"));
    }
    assertThat(path).content().endsWith("xother");
  }

  @Test
  void unitOfWorkDelaysNoReceiptAndItsLaterWritesAreRefused() throws Exception {
    Path path = directory.resolve("records");
    UnitOfWork unit = new UnitOfWork(guard);
    try (GuardedFile file = GuardedFile.append(path);
        Permit.Scope unused = unit.makeCurrent()) {
      unit.add(List.of(ticket));
      file.write("before");
      revoke();
      assertThatThrownBy(() -> guard.run(othersTicket, permit -> file.write("after")))
          .satisfies(OnCluster::assertRevoked);
      assertThat(unit.abortedBy()).isNotNull();
    }
    assertThat(path).hasContent("before");
  }

  @Test
  void effectCannotWriteWhatItsUnitReadMeanwhileOnceThatIsRevoked() throws Exception {
    Path path = directory.resolve("plain");
    UnitOfWork unit = new UnitOfWork(guard);
    // It is read a second time inside the effect.
    unit.add(List.of(ticket));
    try (Peer peer = new Peer();
        Socket socket = peer.connect();
        OutputStream file = Files.newOutputStream(path);
        Permit.Scope unused = unit.makeCurrent()) {
      guard.run(
          othersTicket,
          permit -> {
            unit.add(List.of(ticket));
            file.write('a');
            socket.getOutputStream().write(new byte[Peer.BYTES]);
            inBackground(this::revoke).get();
            peer.assertNothingMoreArrives();
            assertThatIOException()
                .isThrownBy(() -> file.write('b'))
                .satisfies(OnCluster::assertRevoked);
            assertThatThrownBy(() -> guard.run(othersTicket, inner -> file.write('c')))
                .satisfies(OnCluster::assertRevoked);
          });
    }
    assertThat(path).hasContent("a");
  }

  @Test
  void effectIsNotHeldToWhatItsUnitReadForAnEarlierOne() throws Exception {
    Path path = directory.resolve("plain");
    Ticket later = cluster.grant("later", "labs");
    UnitOfWork unit = new UnitOfWork(guard);
    try (Permit.Scope unused = unit.makeCurrent()) {
      guard.run(othersTicket, permit -> unit.add(List.of(ticket)));
      inBackground(this::revoke).get();
      guard.run(
          othersTicket,
          permit -> {
            unit.add(List.of(later));
            Files.writeString(path, "later");
          });
    }
    assertThat(path).hasContent("later");
  }

  @Test
  void socketsQueueIsDroppedBeforeTheReceipt() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      OutputStream out = new GuardedSocketStream(socket);
      guard.run(ticket, permit -> out.write(new byte[Peer.BYTES]));
      revoke();
      peer.assertNothingMoreArrives();
      assertThatIOException().isThrownBy(out::close).satisfies(OnCluster::assertRevoked);
    }
  }

  @Test
  void revokeOfBytesThatHaveArrivedLeavesTheConnectionToOthers() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      OutputStream out = new GuardedSocketStream(socket);
      guard.run(ticket, permit -> out.write(new byte[100]));
      guard.run(othersTicket, permit -> out.write(new byte[Peer.BYTES]));
      revoke();
      assertThat(peer.in().readNBytes(100 + Peer.BYTES)).hasSize(100 + Peer.BYTES);
      out.close();
      assertThat(peer.in().read()).as("an orderly end").isEqualTo(-1);
    }
  }

  @Test
  void peerThatResetsHoldsNoPermit() throws Exception {
    Peer peer = new Peer();
    OutputStream out = new GuardedSocketStream(peer.connect());
    guard.run(ticket, permit -> out.write(new byte[Peer.BYTES]));
    assertThat(peer.in().read()).isZero();
    peer.close();
    assertThatIOException().isThrownBy(out::close).withMessageContaining("before its peer had all");
  }

  @Test
  void childsWholeSessionIsKilledBeforeTheReceipt() throws Exception {
    Path path = directory.resolve("ticks");
    guard.<Exception>run(ticket, permit -> GuardedProcess.start(Ticker.orphan(path)).waitFor());
    Ticker.awaitTicking(path);
    revoke();
    Ticker.assertStopped(path);
  }

  @Test
  void childHasItsOwnArgumentsInputEnvironmentAndStatus() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", "cat; echo \"$0\"; printenv a.b; exit 3", "x 'y' $z");
    builder.environment().put("a.b", "c");
    Process child =
        guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> GuardedProcess.start(builder));
    try (var in = child.outputWriter()) {
      guard.run(ticket, permit -> in.write("input\n"));
    }
    assertThat(child.getInputStream()).hasContent("input\nx 'y' $z\nc\n");
    assertThat(child.waitFor()).isEqualTo(3);
    assertThatIOException()
        .isThrownBy(
            () -> guard.run(ticket, permit -> GuardedProcess.start(new ProcessBuilder("no-such"))));
  }

  @Test
  void handOffIsCheckedWhenItRunsAndAbortedWhileItDoes() throws Exception {
    CountDownLatch running = new CountDownLatch(1);
    List<Runnable> tasks =
        guard.call(
            List.of(ticket),
            EffectOptions.DEFAULT,
            permit ->
                List.of(
                    HandOff.runnable(() -> {
                      running.countDown();
                      while (Permit.current().abortedBy() == null) {
                        Thread.onSpinWait();
                      }
                      throw new IllegalStateException("stopped");
                    }),
                    HandOff.runnable(() -> assertThat("ran").isEmpty())));
    Future<?> early = CompletableFuture.runAsync(tasks.get(0));
    running.await();
    revoke();
    assertRevoked(early);
    assertRevoked(CompletableFuture.runAsync(tasks.get(1)));
  }
}
