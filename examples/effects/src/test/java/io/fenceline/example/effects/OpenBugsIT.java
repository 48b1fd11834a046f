package io.fenceline.example.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.MoreExecutors;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.KnownBug;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import okio.BufferedSink;
import okio.Okio;
import org.junit.jupiter.api.Test;

/** What the guard should do and does not yet. Each is among the README's known issues. */
class OpenBugsIT extends OnCluster {
  private static final String SECRET = "secret";

  @Test
  @KnownBug(name = "refused-bytes-leave-with-next-patient", failsWith = "the shared file")
  void bytesThatALibraryKeptAfterARefusalDoNotLeaveWithTheNextPatients() throws Exception {
    Path path = directory.resolve("records");
    BufferedSink shared = Okio.buffer(Okio.sink(Files.newOutputStream(path)));
    guard.run(ticket, permit -> shared.writeUtf8(SECRET));
    revoke();
    var unused = catchThrowable(() -> guard.run(othersTicket, permit -> shared.close()));
    assertThat(path).content().as("the shared file").doesNotContain(SECRET);
  }

  @Test
  @KnownBug(name = "library-cache-serves-revoked", failsWith = "the other patient's file")
  void librarysCacheGivesNothingAfterTheReceipt() throws Exception {
    Path path = fixture(directory.resolve("other"), new byte[0]);
    Cache<String, String> cache = CacheBuilder.newBuilder().build();
    guard.run(ticket, permit -> cache.put("row", SECRET));
    revoke();
    guard.run(othersTicket, permit -> Files.writeString(path, "" + cache.getIfPresent("row")));
    assertThat(path).content().as("the other patient's file").doesNotContain(SECRET);
  }

  @Test
  @KnownBug(name = "receipt-omits-declarations", failsWith = "the receipt's components")
  void receiptListsWhatAComponentHasDeclared() {
    Gate.declare("address:localhost:4318");
    assertThat(revoke().components().toString())
        .as("the receipt's components")
        .contains("localhost:4318");
  }

  @Test
  @KnownBug(name = "exited-childs-socket-drains", failsWith = "bytes and no reset")
  void socketOfAChildThatHasExitedSendsNothingAfterTheReceipt() throws Exception {
    try (Peer peer = new Peer()) {
      guard.<Exception>run(
          ticket, permit -> peer.sender(directory.resolve("sent"), "exit").start().waitFor());
      revoke();
      peer.assertNothingMoreArrives();
    }
  }

  @Test
  @KnownBug(name = "unix-socket-is-read-after-receipt", failsWith = "what the peer read")
  void unixSocketGivesNothingAfterTheReceipt() throws Exception {
    var address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
        SocketChannel sender = SocketChannel.open(address);
        SocketChannel peer = server.accept()) {
      guard.run(ticket, permit -> sender.write(UTF_8.encode(SECRET)));
      revoke();
      peer.configureBlocking(false);
      assertThat(peer.read(ByteBuffer.allocate(100))).as("what the peer read").isNotPositive();
    }
  }

  @Test
  @KnownBug(name = "wrapped-task-is-refused", failsWith = "the valid task")
  void taskInALibrarysOwnQueueWritesUnderItsEffectsTickets() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    Runnable task =
        () ->
            failure.complete(
                catchThrowable(() -> Files.writeString(directory.resolve("valid"), "valid")));
    ExecutorService pool = Executors.newSingleThreadExecutor();
    guard.run(ticket, permit -> MoreExecutors.newSequentialExecutor(pool).execute(task));
    pool.shutdown();
    assertThat(failure.get()).as("the valid task").isNull();
  }

  @Test
  @KnownBug(name = "deaf-effect-ends-process", failsWith = "the component's status")
  void effectThatOnlyComputesDoesNotEndOtherPatientsWork() throws Exception {
    try (Child component = startBusy()) {
      revoke();
      component.process().getOutputStream().close();
      assertThat(component.process().waitFor()).as("the component's status").isZero();
    }
  }

  @Test
  @KnownBug(name = "paused-worker-is-killed", failsWith = "the component's status")
  void componentSurvivesAPauseInWhichNothingIsRevoked() throws Exception {
    try (Child component = startBusy()) {
      component.signal("STOP");
      Thread.sleep(5_000);
      component.signal("CONT");
      component.process().getOutputStream().close();
      assertThat(component.process().waitFor()).as("the component's status").isZero();
    }
  }

  @Test
  @KnownBug(name = "starved-crowd-is-killed", failsWith = "what the crowd said")
  void starvedComponentWhoseEffectsObeyTheirAbortsSurvives() throws Exception {
    try (Child crowd =
        Child.interactive(
            Child.javaCommand(Crowd.class.getName(), host.directory(), "virtual", 1))) {
      assertThat(crowd.ask("SLEEP " + ticket)).isEqualTo("open");
      // It shares one processor with a loop, and gets a few thousandths of it.
      String starve =
          "cpu=$(cut -d' ' -f39 /proc/self/stat); taskset -acp $cpu $0; chrt -aip 0 $0;"
              + " echo starving; ulimit -t 30; exec taskset -c $cpu sh -c 'while :; do :; done'";
      List<String> command = List.of("sh", "-c", starve, "" + crowd.process().pid());
      try (Child loop = Child.start(directory.resolve("log"), command)) {
        loop.awaitOutput("starving");
        revoke();
      }
      assertThat(crowd.reply()).as("what the crowd said").isNotNull();
    }
  }

  private Child startBusy() throws Exception {
    Child component =
        Child.java(directory.resolve("log"), Busy.class.getName(), host.directory(), ticket);
    component.awaitOutput("began");
    return component;
  }

  /** Stays in an effect, which no interrupt ends, until its input does. */
  static final class Busy {
    private Busy() {}

    public static void main(String[] args) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(args[0]), "busy", "test", "tests"));
      own.awaitLease(PATIENCE);
      own.run(
          Ticket.parse(args[1]),
          permit -> {
            System.out.println("began");
            System.in.transferTo(OutputStream.nullOutputStream());
          });
    }
  }
}
