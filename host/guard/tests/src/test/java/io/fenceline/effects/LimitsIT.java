package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.linux.Linux;
import io.fenceline.harness.Child;
import io.fenceline.harness.KnownBug;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What the manual says that no guard can hold, and what the guard does instead. */
class LimitsIT extends OnCluster {
  private static final String SECRET = "secret";
  private static final int KILLED = 137;

  @Test
  void receiptWaitsAWhileForAUnixSocketsReaderWhoKeepsTheBytes() throws Exception {
    var address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address)) {
      try (SocketChannel sender = SocketChannel.open(address)) {
        guard.run(ticket, permit -> sender.write(UTF_8.encode(SECRET)));
      }
      // Longer than one wait lasts unless it is renewed.
      Thread.sleep(2_000);
      assertReceiptWaits();
      try (SocketChannel peer = server.accept()) {
        assertThat(Channels.newInputStream(peer)).hasContent(SECRET);
      }
    }
  }

  @Test
  void receiptWaitsForTheReaderOfAnEffectThatWentOnLongAfterItsWrite() throws Exception {
    var address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
        SocketChannel sender = SocketChannel.open(server.getLocalAddress())) {
      guard.<Exception>run(
          ticket,
          permit -> {
            sender.write(UTF_8.encode(SECRET));
            Thread.sleep(2_500);
          });
      assertReceiptWaits();
    }
  }

  @Test
  void receiptWaitsForAPipesReaderOnlyUntilItHasRead() throws Exception {
    Path pipe = directory.resolve("pipe");
    try (Permit.Scope own = Permit.outside()) {
      new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
    }
    Future<InputStream> opening = inBackground(() -> Files.newInputStream(pipe));
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      Files.writeString(pipe, SECRET);
    }
    assertReceiptWaits();
    try (InputStream in = opening.get()) {
      assertThat(in).hasContent(SECRET);
    }

    grant();
    opening = inBackground(() -> Files.newInputStream(pipe));
    guard.run(ticket, permit -> Files.writeString(pipe, SECRET));
    try (InputStream in = opening.get()) {
      assertThat(in).hasContent(SECRET);
    }
    assertThat(revoke().openWork()).isEmpty();
  }

  private void assertReceiptWaits() {
    long startNanos = System.nanoTime();
    assertThat(revoke().openWork()).hasSize(1);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(500));
  }

  @Test
  void effectThatIgnoresItsAbortEndsItsProcess() throws Exception {
    try (Child component = startBusy()) {
      revoke();
      component.process().getOutputStream().close();
      assertThat(component.process().waitFor()).as("the component's status").isEqualTo(KILLED);
    }
  }

  @Test
  void componentThatIsPausedInAnEffectIsKilledThoughNothingIsRevoked() throws Exception {
    try (Child component = startBusy()) {
      component.signal("STOP");
      Thread.sleep(5_000);
      component.signal("CONT");
      component.process().getOutputStream().close();
      assertThat(component.process().waitFor()).as("the component's status").isEqualTo(KILLED);
    }
  }

  @Test
  void componentThatGetsNoProcessorToEndItsEffectsIsKilled() throws Exception {
    try (Child crowd = startCrowd()) {
      revokeWhileStarved(crowd);
      assertThat(crowd.reply()).as("what the crowd said").isNull();
      assertThat(crowd.process().waitFor()).as("the component's status").isEqualTo(KILLED);
    }
  }

  /** Its effects only sleep, so nothing of theirs could land late. */
  @Test
  @KnownBug(name = "starved-crowd-is-killed", failsWith = "how the effects ended")
  void starvedComponentThatWritesNothingLivesThroughARevoke() throws Exception {
    try (Child crowd = startCrowd()) {
      revokeWhileStarved(crowd);
      assertThat(crowd.reply()).as("how the effects ended").isNotNull();
    }
  }

  private Child startCrowd() throws IOException {
    return Child.interactive(
        Child.javaCommand(Crowd.class.getName(), host.directory(), "virtual", 1));
  }

  private void revokeWhileStarved(Child crowd) throws Exception {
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
  }

  @Test
  void childIsRefusedOnAKernelThatCouldNotEndItAndTheObservingModeSaysSo() throws Exception {
    Path made = directory.resolve("made");
    try (Child component = startOnOldKernel("enforcing", made)) {
      component.awaitOutput("refused: Cannot run program");
      component.awaitOutput("Linux 5.9");
      assertThat(made).doesNotExist();
    }
    try (Child component = startOnOldKernel("observing", made)) {
      component.awaitOutput("Linux 5.9");
      component.awaitOutput("started touch. Once the gate enforces");
      component.finish();
      assertThat(made).exists();
    }
  }

  /** A seccomp filter answers close_range as Linux 5.8 does. */
  private Child startOnOldKernel(String mode, Path made) throws IOException {
    String filter =
        """
        my $filter = pack '(SCCL)*', 0x20,0,0,0, 0x15,0,1,436, 6,0,0,0x50026, 6,0,0,0x7fff0000;
        syscall(%1$d, 38, 1, 0, 0, 0);
        syscall(%1$d, 22, 2, pack('S x6 P', 4, $filter), 0, 0) == 0 and exec @ARGV;
        """
            .formatted(Linux.PRCTL.number());
    List<String> command = new ArrayList<>(List.of("perl", "-e", filter));
    command.addAll(Child.javaCommand(Parent.class.getName(), host.directory(), ticket, mode, made));
    return Child.start(directory.resolve(mode), command);
  }

  /** Has a child make a file. */
  static final class Parent {
    private Parent() {}

    public static void main(String[] args) throws Exception {
      GuardOptions options = GuardOptions.of(Path.of(args[0]), "parent", "test", "tests");
      try (Guard own = Guard.open(args[2].equals("observing") ? options.observing() : options)) {
        own.awaitLease(PATIENCE);
        own.<Exception>run(
            Ticket.parse(args[1]),
            permit -> new ProcessBuilder("touch", args[3]).start().waitFor());
      } catch (IOException e) {
        System.out.println("refused: " + e.getMessage());
      }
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
