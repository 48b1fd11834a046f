package io.fenceline.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.SlowReader;
import io.fenceline.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An exporter that cannot die, or whose watchdog fails too, leaves nothing to drain. */
class StuckExporterIT {
  /** It stalls the disk at the first line of input, and frees it when the input ends. */
  private static final String SCRATCH_DISK =
      """
      set -e
      truncate -s 16M image && mkfs.ext4 -q image && mount -o loop image disk
      trap 'fsfreeze -u disk || true; umount -l disk' EXIT
      echo mounted; read -r line || exit 0; fsfreeze -f disk; echo stalled; cat
      """;

  @TempDir Path directory;
  private TestCluster cluster;
  private Path host;
  private Path disk;
  private int port;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(directory, 1);
    host = cluster.addHost("host").directory();
    disk = Files.createDirectory(directory.resolve("disk"));
    port = FreePorts.one();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aGcLogOnAStalledDiskDoesNotKeepTheSocketOpen() throws Exception {
    try (Child mount = Child.start(directory.resolve("mount"), List.of("sh", "-c", SCRATCH_DISK))) {
      mount.awaitOutput("mounted");
      try (Child exporter = startExporter();
          var thaw = mount.process().getOutputStream();
          var reader = stalledReader("ann")) {
        int held = reader.held();
        sendLine(mount);
        mount.awaitOutput("stalled");
        sendLine(exporter);
        exporter.await("a thread in state D", () -> hasStuckThread(exporter));

        cluster.revoke("ann", "labs");
        assertThat(reader.readUntilReset()).as("read after the receipt").isLessThanOrEqualTo(held);
        assertThat(hasStuckThread(exporter)).as("SIGKILL has not ended it").isTrue();
      } finally {
        mount.process().getOutputStream().close();
        mount.finish();
      }
    }
  }

  @Test
  void aFrozenWatchdogsCopyDoesNotKeepTheSocketOpen() throws Exception {
    try (Child exporter = startExporter();
        var reader = stalledReader("bob")) {
      int held = reader.held();
      Child.signal(watchdog(), "STOP");
      exporter.signal("STOP");

      cluster.revoke("bob", "labs");
      assertThat(reader.readUntilReset()).as("read after the receipt").isLessThanOrEqualTo(held);
    }
  }

  @Test
  void aWatchdogThatDiesIsReplacedAndResetsNothing() throws Exception {
    try (Child exporter = startExporter();
        var reader = stalledReader("cy")) {
      ProcessHandle first = watchdog();
      first.destroyForcibly();
      first.onExit().get();
      Wait.until("another watchdog", Duration.ofSeconds(30), () -> !watchdogs().isEmpty());
      try (var later = stalledReader("dee")) {
        assertThat(later.held()).isPositive();
      }
      int held = reader.held();
      assertThat(reader.read(10 * held)).isEqualTo(10 * held);
      assertThat(exporter.process().isAlive()).isTrue();
    }
  }

  /** Serves zeros without end under the ticket in the path, and collects garbage on request. */
  static final class Exporter {
    public static void main(String[] arguments) throws Exception {
      Guard guard = Guard.open(GuardOptions.of(Path.of(arguments[0]), "stuck", "test", "tests"));
      guard.awaitLease(Duration.ofMinutes(1));
      ExportServer.onLoopback(
          guard,
          Integer.parseInt(arguments[1]),
          (request, response) -> {
            var zeros = Ticketed.of(Ticket.parse(request.path().substring(1)), new byte[65_536]);
            while (true) {
              response.write(zeros);
            }
          });
      System.out.println("serving");
      while (System.in.read() >= 0) {
        System.gc();
      }
    }
  }

  private Child startExporter() throws Exception {
    var command = new ArrayList<>(Child.javaCommand(Exporter.class.getName(), host, port));
    command.add(1, "-Xlog:gc*:file=" + disk.resolve("gc.log"));
    Child child = Child.start(directory.resolve("exporter"), command);
    child.awaitOutput("serving");
    return child;
  }

  private SlowReader stalledReader(String patient) throws Exception {
    return new SlowReader(port, "/" + cluster.grant(patient, "labs"));
  }

  private ProcessHandle watchdog() {
    assertThat(watchdogs()).hasSize(1);
    return watchdogs().get(0);
  }

  private List<ProcessHandle> watchdogs() {
    String address = host.resolve("watchdog.sock").toString();
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains(address))
        .toList();
  }

  private static void sendLine(Child child) throws IOException {
    child.process().getOutputStream().write('\n');
    child.process().getOutputStream().flush();
  }

  private static boolean hasStuckThread(Child child) throws Exception {
    String script = "grep -qs '^State:.D' /proc/$0/task/*/status";
    return new ProcessBuilder("sh", "-c", script, "" + child.process().pid()).start().waitFor()
        == 0;
  }
}
