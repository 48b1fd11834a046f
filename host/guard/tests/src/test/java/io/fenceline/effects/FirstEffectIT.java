package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Counts;
import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whatever a JVM loads inside an effect, it loads under the kill timer. */
@Tag("java17")
class FirstEffectIT extends OnCluster {
  @Test
  void firstEffectAndFirstAbortFindTheGuardsCodeLoaded() throws Exception {
    Path loads = directory.resolve("loads");
    List<String> command =
        JavaCommand.COMPONENT
            .with("-Xlog:class+load:file=" + loads + ":none")
            .forMain(Program.class.getName(), host.directory(), ticket, directory.resolve("s"));
    try (Child child = Child.start(directory.resolve("log"), command)) {
      child.awaitOutput("in effect");
      revoke();
      child.finish();
      assertThat(child.output()).contains("aborts before: 0", "aborts after: 1");
    }

    List<String> atWork =
        Files.readAllLines(loads).stream()
            .dropWhile(line -> !line.startsWith(Begin.class.getName()))
            .takeWhile(line -> !line.startsWith(End.class.getName()))
            .toList();
    // Without a rehearsal there are dozens. A stall may take a rare path, with a lambda or two.
    assertThat(atWork)
        .isNotEmpty()
        .filteredOn(line -> line.startsWith("io.fenceline.guard."))
        .allMatch(line -> line.contains("$$Lambda"))
        .hasSizeLessThan(3);
  }

  /** Loading it marks the list. */
  static final class Begin {}

  /** So does this. */
  static final class End {}

  /** Takes the host's directory, a ticket and a path for a socket. */
  static final class Program {
    private Program() {}

    public static void main(String[] args) throws Exception {
      var address = UnixDomainSocketAddress.of(args[2]);
      var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
      SocketChannel socket = SocketChannel.open(address);
      SocketChannel peer = server.accept();
      Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), "first", "test", "tests"));
      guard.awaitLease(PATIENCE);
      System.out.println("aborts before: " + Counts.ABORTS.sum(Refused.Reason.REVOKED));

      Class.forName(Begin.class.getName());
      Ticket ticket = Ticket.parse(args[1]);
      guard.<Exception>run(
          ticket,
          permit -> {
            socket.write(ByteBuffer.allocate(1));
            peer.read(ByteBuffer.allocate(1));
          });
      try {
        guard.<Exception>run(
            ticket,
            permit -> {
              System.out.println("in effect");
              Thread.sleep(PATIENCE.toMillis());
            });
      } catch (Refused expected) {
        Class.forName(End.class.getName());
      }
      System.out.println("aborts after: " + Counts.ABORTS.sum(Refused.Reason.REVOKED));
    }
  }
}
