package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.FileWriter;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The code that people write first: plain JDK I/O in {@code guard.run}, with default options. */
@Tag("java17")
class BareIoIT extends OnCluster {
  @Test
  void effectsThatShareAPrintStreamDoNotDeadlock() throws Exception {
    Path path = directory.resolve("lines");
    var printer =
        new PrintStream(
            new BufferedOutputStream(new FileOutputStream(path.toFile())), false, UTF_8);
    ExecutorService pool = Executors.newFixedThreadPool(4);
    Callable<Boolean> print =
        () -> {
          for (int i = 0; i < 2_000; i++) {
            guard.run(ticket, permit -> printer.println("line"));
          }
          return true;
        };
    for (Future<Boolean> done : pool.invokeAll(nCopies(4, print), 30, TimeUnit.SECONDS)) {
      assertThat(done.get()).isTrue();
    }
    pool.shutdown();
    assertThat(Files.readAllLines(path)).hasSize(8_000);
    printer.close();
  }

  @Test
  void buffersHoldNothingOnceTheEffectIsOver() throws Exception {
    Path path = directory.resolve("records");
    try (Writer buffered = Files.newBufferedWriter(path, CREATE, APPEND);
        Writer plain = new FileWriter(path.toFile(), UTF_8, true);
        PrintWriter printer =
            new PrintWriter(new FileOutputStream(path.toFile(), true), false, UTF_8);
        var data =
            new DataOutputStream(
                new BufferedOutputStream(new FileOutputStream(path.toFile(), true)))) {
      guard.run(ticket, permit -> buffered.write("a"));
      guard.run(ticket, permit -> plain.append("b"));
      guard.run(ticket, permit -> printer.print("c"));
      guard.run(ticket, permit -> data.writeByte('d'));
      assertThatIllegalStateException()
          .isThrownBy(() ->
              guard.run(
                  ticket,
                  permit -> {
                    buffered.write("e");
                    throw new IllegalStateException();
                  }));
      revoke();
      assertThat(path).hasContent("abcde");
    }
    assertThat(path).hasContent("abcde");
  }

  @Test
  void permitFromBeginHoldsItsThreadsBuffersAndSockets() throws Exception {
    Path path = directory.resolve("records");
    try (Writer file = Files.newBufferedWriter(path);
        Peer peer = new Peer();
        Socket socket = peer.connect()) {
      try (Permit permit = guard.begin(ticket, EffectOptions.DEFAULT)) {
        file.write("a");
        socket.getOutputStream().write(new byte[Peer.BYTES]);
      }
      assertThat(Permit.current()).isNull();
      revoke();
      assertThat(path).hasContent("a");
      peer.assertNothingMoreArrives();
    }
  }

  @Test
  void permitThatOverlapsAnothersDoesNotInheritItsTickets() throws Exception {
    try (Peer peer = new Peer()) {
      Permit first = guard.begin(ticket, EffectOptions.DEFAULT);
      Socket socket = peer.connect();
      try (Permit second = guard.begin(othersTicket, EffectOptions.DEFAULT)) {
        first.close();
        socket.getOutputStream().write(new byte[Peer.BYTES]);
      }
      Future<?> closing = Peer.startClosing(socket);
      Wait.until("the close", PATIENCE, socket::isClosed);
      revoke();
      assertThat(peer.in().readAllBytes()).hasSize(Peer.BYTES);
      closing.get();
    }
  }

  @Test
  void plainLocalWritesWorkAsBefore() throws Exception {
    Path path = directory.resolve("record");
    guard.run(ticket, permit -> Files.writeString(path, "one"));
    guard.run(
        ticket,
        permit -> {
          try (Writer out = Files.newBufferedWriter(path, APPEND)) {
            out.write(" two");
          }
        });
    assertThat(path).hasContent("one two");
  }

  @Test
  void socketsQueueIsDroppedBeforeTheReceipt() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      guard.run(ticket, permit -> socket.getOutputStream().write(new byte[Peer.BYTES]));
      revoke();
      peer.assertNothingMoreArrives();
    }
  }

  @Test
  void soIsThatOfAChannelThatWasClosedInTheEffect() throws Exception {
    try (Peer peer = new Peer()) {
      guard.run(
          ticket,
          permit -> {
            try (SocketChannel channel = SocketChannel.open(peer.address())) {
              channel.setOption(StandardSocketOptions.SO_SNDBUF, 4 * Peer.BYTES);
              channel.write(ByteBuffer.allocate(Peer.BYTES));
              // So that the close does not wait, and the effect is over before the revoke.
              channel.configureBlocking(false);
            }
          });
      revoke();
      peer.assertNothingMoreArrives();
    }
  }

  @Test
  void soIsThatOfAChannelWhoseCloseIsWaiting() throws Exception {
    try (Peer peer = new Peer()) {
      SocketChannel channel = SocketChannel.open(peer.address());
      channel.setOption(StandardSocketOptions.SO_SNDBUF, 4 * Peer.BYTES);
      Future<?> job =
          begin(permit -> {
            try (channel) {
              channel.write(ByteBuffer.allocate(Peer.BYTES));
            }
            permit.check();
          });
      Wait.until("the close", PATIENCE, () -> !channel.isOpen());
      revoke();
      peer.assertNothingMoreArrives();
      assertRevoked(job);
    }
  }

  @Test
  void slowPeerGetsAllValidBytesAndAnOrderlyEndAfterTheSenderHasClosed() throws Exception {
    try (Peer peer = new Peer()) {
      Socket socket = peer.connect();
      guard.run(othersTicket, permit -> socket.getOutputStream().write(new byte[Peer.BYTES]));
      Future<?> closing = Peer.startClosing(socket);
      Wait.until("the close", PATIENCE, socket::isClosed);
      revoke();
      assertThat(peer.in().readAllBytes()).hasSize(Peer.BYTES);
      closing.get();
    }
  }

  @Test
  void writeThatIsBlockedEndsWithARefusal() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      Future<?> job = begin(permit -> socket.getOutputStream().write(new byte[50_000_000]));
      Wait.until("bytes", PATIENCE, () -> peer.in().available() > 0);
      revoke();
      peer.assertNothingMoreArrives();
      assertRevoked(job);
    }
  }

  @Test
  void readThatNoAnswerEndsCostsTheConnectionAndNotTheProcess() throws Exception {
    try (Peer peer = new Peer();
        Socket socket = peer.connect()) {
      Future<?> job = begin(permit -> assertThat(socket.getInputStream().read()).isNegative());
      revoke();
      assertRevoked(job);
    }
  }

  @Test
  void childIsKilledBeforeTheReceipt() throws Exception {
    Path path = directory.resolve("ticks");
    guard.<Exception>run(ticket, permit -> Ticker.orphan(path).start().waitFor());
    Ticker.awaitTicking(path);
    revoke();
    Ticker.assertStopped(path);
    assertThatIOException()
        .isThrownBy(() -> guard.run(othersTicket, permit -> new ProcessBuilder("no-such").start()));
  }

  @Test
  void shellThatIsKilledRunsNoFurtherCommand() throws Exception {
    Path path = directory.resolve("late");
    String script = "sleep 30 & sleep 30 & sleep 30; echo secret >\"$0\"";
    var builder = new ProcessBuilder("sh", "-c", script, path.toString());
    Process shell = guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> builder.start());
    Wait.until("its children", PATIENCE, () -> shell.children().count() == 3);
    revoke();
    assertThat(shell.waitFor()).as("ended by SIGKILL").isEqualTo(137);
    assertThat(path).doesNotExist();
  }

  @Test
  void noHandOffWritesAfterTheReceiptAndThePoolsServeOn() throws Exception {
    Path path = directory.resolve("late");
    ExecutorService pool = Executors.newCachedThreadPool(task -> new Thread(() -> task.run()));
    var timer = Executors.newScheduledThreadPool(1);
    ExecutorService virtual = Threads.virtual();
    ForkJoinPool forkJoin = new ForkJoinPool(2);
    List<Executor> ways =
        List.of(
            task -> new Thread(task).start(),
            task -> startVirtualThread(task),
            pool,
            task -> assertThat(pool.submit(task)).isNotNull(),
            task ->
                assertThat(timer.schedule(task, 1, TimeUnit.MILLISECONDS).isCancelled()).isFalse(),
            task -> assertThat(CompletableFuture.runAsync(task, forkJoin)).isNotNull(),
            virtual,
            task -> assertThat(virtual.submit(task)).isNotNull(),
            forkJoin);
    CountDownLatch running = new CountDownLatch(ways.size());
    CountDownLatch ended = new CountDownLatch(ways.size());
    CountDownLatch receipt = new CountDownLatch(1);
    Runnable late =
        () -> {
          try {
            running.countDown();
            receipt.await();
            Files.writeString(path, "secret");
          } catch (InterruptedException aborted) {
            return;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            ended.countDown();
          }
        };
    guard.run(ticket, permit -> ways.forEach(way -> way.execute(late)));
    running.await();
    revoke();
    receipt.countDown();
    ended.await();
    assertThat(path).doesNotExist();

    AtomicInteger served = new AtomicInteger();
    guard.run(othersTicket, permit -> ways.forEach(way -> way.execute(served::incrementAndGet)));
    Wait.until("the other patient's tasks", PATIENCE, () -> served.get() == ways.size());
    List.of(pool, timer, virtual, forkJoin).forEach(ExecutorService::shutdown);
  }

  private static void startVirtualThread(Runnable task) {
    if (Runtime.version().feature() < 21) {
      Threads.start(task);
      return;
    }
    try {
      Thread.class.getMethod("startVirtualThread", Runnable.class).invoke(null, task);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no virtual threads", e);
    }
  }

  @Test
  void revokeLeavesASharedChannelOpen() throws Exception {
    Path path = directory.resolve("shared");
    try (FileChannel shared = FileChannel.open(path, CREATE, APPEND)) {
      Future<?> job =
          begin(permit -> {
            while (true) {
              shared.write(ByteBuffer.wrap(new byte[] {'x'}));
              shared.force(false);
            }
          });
      Ticker.awaitTicking(path);
      revoke();
      Ticker.assertStopped(path);
      assertRevoked(job);
      guard.run(othersTicket, permit -> shared.write(ByteBuffer.wrap(new byte[] {'o'})));
    }
    assertThat(path).content().endsWith("xo");
  }

  @Test
  void revokeLeavesASharedWriterWholeEvenIfTheEffectIsInterruptedLate() throws Exception {
    Path path = directory.resolve("shared");
    AtomicInteger written = new AtomicInteger();
    try (FileChannel channel = FileChannel.open(path, CREATE, APPEND);
        var shared = new BufferedOutputStream(Channels.newOutputStream(channel), 16)) {
      Future<?> job =
          begin(permit -> {
            while (true) {
              shared.write(new byte[] {'a', 'b', 'c'});
              written.incrementAndGet();
            }
          });
      Ticker.awaitTicking(path);
      revoke();
      Ticker.assertStopped(path);
      assertRevoked(job);
      guard.run(othersTicket, permit -> shared.write('o'));
    }
    assertThat(Files.readString(path).equals("abc".repeat(written.get()) + "o")).isTrue();
  }
}
