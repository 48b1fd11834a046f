package io.fenceline.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.internal.linux.Linux;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.StalledDisk;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.SlowReader;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An exporter that cannot die, or whose watchdog fails too, leaves nothing to drain. */
class StuckExporterIT {
  @TempDir Path directory;
  private TestCluster cluster;
  private Path host;
  private int port;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(directory, 1);
    host = cluster.addHost("host").directory();
    port = FreePorts.one();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aGcLogOnAStalledDiskDoesNotKeepTheSocketOpen() throws Exception {
    try (var stalled = new StalledDisk(directory);
        Child exporter = startExporter(host, "-Xlog:gc*:file=" + stalled.path().resolve("gc.log"));
        AutoCloseable thaw = stalled::free;
        var reader = stalledReader("ann")) {
      int held = reader.held();
      stalled.stall();
      exporter.tell("");
      exporter.await("a thread in state D", () -> stalled.holdsThreadOf(exporter));

      cluster.revoke("ann", "labs");
      assertThat(reader.readUntilReset()).as("read after the receipt").isLessThanOrEqualTo(held);
      assertThat(stalled.holdsThreadOf(exporter)).as("SIGKILL has not ended it").isTrue();
    }
  }

  @Test
  void norIfTheWatchdogDiesMeanwhile() throws Exception {
    assertNothingIsReadWithoutAWatchdog(List.of());
  }

  @Test
  @KnownBug(name = "stuck-sender-outlives-its-watchdog", failsWith = "read after the receipt")
  void norIfIoUringIsForbiddenToo() throws Exception {
    // A seccomp filter answers io_uring_setup with EPERM, as a container's profile does.
    String filter =
        """
        my $filter = pack '(SCCL)*', 0x20,0,0,0, 0x15,0,1,425, 6,0,0,0x50001, 6,0,0,0x7fff0000;
        syscall(%1$d, 38, 1, 0, 0, 0);
        syscall(%1$d, 22, 2, pack('S x6 P', 4, $filter), 0, 0) == 0 and exec @ARGV;
        """
            .formatted(Linux.PRCTL.number());
    assertNothingIsReadWithoutAWatchdog(List.of("perl", "-e", filter));
  }

  private void assertNothingIsReadWithoutAWatchdog(List<String> launcher) throws Exception {
    Path view = Files.createDirectory(directory.resolve("view"));
    try (var files = Files.newDirectoryStream(host)) {
      for (Path file : files) {
        Files.createSymbolicLink(view.resolve(file.getFileName()), file);
      }
    }
    try (var stalled = new StalledDisk(directory);
        Child exporter =
            startExporter(launcher, view, "-Xlog:gc*:file=" + stalled.path().resolve("gc.log"));
        AutoCloseable thaw = stalled::free;
        var reader = stalledReader("eve")) {
      // However long the exporter takes to get stuck, it finds no other watchdog meanwhile.
      Files.delete(view.resolve("watchdog.sock"));
      watchdog().destroyForcibly();
      stalled.stall();
      exporter.tell("");
      exporter.await("a thread in state D", () -> stalled.holdsThreadOf(exporter));

      cluster.revoke("eve", "labs");
      int held = reader.held();
      var late = new AtomicInteger();
      var unused = catchThrowable(() -> late.set(reader.read(held + 1)));
      assertThat(late).as("read after the receipt").hasValueLessThanOrEqualTo(held);
    }
  }

  @Test
  void aFrozenWatchdogsCopyDoesNotKeepTheSocketOpen() throws Exception {
    try (Child exporter = startExporter(host);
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
    try (Child exporter = startExporter(host);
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
                var zeros =
                    Ticketed.of(Ticket.parse(request.path().substring(1)), new byte[65_536]);
                while (true) {
                  response.write(zeros);
                }
              })
          .direct();
      System.out.println("serving");
      while (System.in.read() >= 0) {
        System.gc();
      }
    }
  }

  private Child startExporter(Path seenHost, String... options) throws Exception {
    return startExporter(List.of(), seenHost, options);
  }

  private Child startExporter(List<String> launcher, Path seenHost, String... options)
      throws Exception {
    var command = new ArrayList<>(Child.javaCommand(Exporter.class.getName(), seenHost, port));
    command.addAll(1, List.of(options));
    command.addAll(0, launcher);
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
}
