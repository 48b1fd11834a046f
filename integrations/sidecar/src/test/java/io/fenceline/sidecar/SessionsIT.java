package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Go module, through a real sidecar. */
class SessionsIT {
  private static final int KILLED = 137;
  private static final int O_ASYNC = 020000;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestHost host;
  private static Child sidecar;
  private static int port;

  @BeforeAll
  static void start() throws Exception {
    Path home = Path.of(System.getProperty("fenceline.home"));
    var build =
        new ProcessBuilder(
            "go",
            "build",
            "-buildvcs=false",
            "-o",
            "" + directory.resolve("writer"),
            "./internal/writer");
    build.environment().put("CGO_ENABLED", "0");
    build.environment().put("GOCACHE", "" + home.resolve("build/go-cache"));
    assertThat(build.directory(home.resolve("clients/go").toFile()).inheritIO().start().waitFor())
        .isZero();
    cluster = new TestCluster(directory, 1);
    host = cluster.addHost("host");
    port = FreePorts.one();
    startSidecar();
  }

  private static void startSidecar() throws Exception {
    sidecar =
        Child.java(
            Files.createTempFile(directory, "sidecar", ".log"),
            SidecarCommand.class.getName(),
            "--host-dir=" + host.directory(),
            "--name=go",
            "--owner=tests",
            "--api-port=" + port);
    sidecar.awaitOutput("holds a lease");
  }

  @AfterAll
  static void stop() throws Exception {
    sidecar.close();
    cluster.close();
  }

  @Test
  void eachWriteNeedsItsOwnTicket(@TempDir Path files) throws Exception {
    Ticket live = cluster.grant("live", "labs");
    Ticket held = cluster.grant("held", "labs");
    Ticket dead = cluster.grant("dead", "labs");
    try (Child worker = worker(files)) {
      awaitAnswer(worker, dead, "<nil>");
      cluster.revoke("dead", "labs");
      cluster.client().hold(Targets.grant("held", TestCluster.APP, "labs"), "case", "doubt").get();
      awaitAnswer(worker, dead, "revoked");
      awaitAnswer(worker, held, "on hold");
      awaitAnswer(worker, new Ticket(1, 0, 0, 0), "imported again");
      assertThat(worker.ask("1 damaged")).endsWith("is not a ticket");
      awaitAnswer(worker, live, "<nil>");
    }
    assertThat(files.resolve("out")).hasSize(2_000);
  }

  @Test
  void aBurstOfGoroutinesIsServedAndWaitsForASilentSidecarOnlyOnce(@TempDir Path files)
      throws Exception {
    Ticket ticket = cluster.grant("burst", "labs");
    try (Child worker = worker(files)) {
      awaitAnswer(worker, ticket, "<nil>");
      assertThat(worker.ask("-3000 " + ticket)).startsWith("3000 written");
      sidecar.signal("STOP");
      long start = System.nanoTime();
      try {
        assertThat(worker.ask("-100 " + ticket)).startsWith("0 written").endsWith("silent");
      } finally {
        sidecar.signal("CONT");
      }
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(19));
      awaitAnswer(worker, ticket, "<nil>");
    }
    assertThat(files.resolve("out")).hasSize(3_002_000);
  }

  @Test
  void aClientThatHasTakenEverySessionLocksNoOtherOut(@TempDir Path files) throws Exception {
    Path python = Path.of(System.getProperty("fenceline.home"), "clients/python");
    var command =
        List.of(
            "env",
            "PYTHONPATH=" + python,
            "/usr/bin/python3",
            python + "/tests/hoarding.py",
            "" + port);
    try (Child hoarder = Child.start(files.resolve("log"), command)) {
      hoarder.awaitOutput("refused: 1024 sessions");
      try (Child worker = worker(files)) {
        String write = "1 " + cluster.grant("late", "labs");
        await().atMost(Duration.ofMinutes(1)).until(() -> worker.ask(write).endsWith("<nil>"));
      }
      hoarder.tell("damaged");
      hoarder.awaitOutput("answers");
      assertThat(hoarder.output()).as("the one that was taken").contains("['closed', 'invalid']");
    }
    sidecar.close();
    startSidecar();
  }

  @Test
  void callersThatHaveGivenUpKeepNoOtherWaiting() throws Exception {
    byte[] request = "GET /v1/ready HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII);
    for (int i = 0; i < 900; i++) {
      try (var impatient = new Socket(InetAddress.getLoopbackAddress(), port)) {
        impatient.getOutputStream().write(request);
      }
    }
    try (var patient = new Socket(InetAddress.getLoopbackAddress(), port)) {
      patient.setSoTimeout(5_000);
      patient.getOutputStream().write(request);
      assertThat(patient.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("200");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatIsFrozenInAWriteIsKilledAndAnIdleOneIsNot(boolean sidecarToo, @TempDir Path files)
      throws Exception {
    Ticket ticket = cluster.grant("frozen", "labs");
    try (Child idle = worker(directory);
        Child busy = worker(files)) {
      awaitAnswer(idle, ticket, "<nil>");
      idle.signal("STOP");
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofMillis(1))
          .until(() -> {
            busy.signal("CONT");
            busy.tell("100000 " + ticket);
            busy.signal("STOP");
            return isStoppedInAWrite(busy);
          });
      if (sidecarToo) {
        sidecar.signal("STOP");
      }
      cluster.revoke("frozen", "labs");
      long bytes = Files.size(files.resolve("out"));
      busy.signal("CONT");
      busy.endInput();
      assertThat(busy.process().waitFor()).isEqualTo(KILLED);
      assertThat(files.resolve("out")).hasSize(bytes);
      if (sidecarToo) {
        assertThat(sidecar.process().waitFor()).isEqualTo(KILLED);
        startSidecar();
      }
      idle.signal("CONT");
      awaitAnswer(idle, ticket, "revoked");
    }
  }

  private static boolean isStoppedInAWrite(Child worker) throws IOException {
    Path proc = Path.of("/proc/" + worker.process().pid());
    try (var threads = Files.list(proc.resolve("task"));
        var descriptors = Files.list(proc.resolve("fdinfo"))) {
      for (Path thread : threads.toList()) {
        await()
            .atMost(Duration.ofMinutes(1))
            .pollInterval(Duration.ofMillis(1))
            .until(() -> Files.readString(thread.resolve("stat")).contains(") T "));
      }
      for (Path each : descriptors.toList()) {
        if ((Integer.parseInt(Files.readAllLines(each).get(1).replaceAll("\\D", ""), 8) & O_ASYNC)
            != 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static Child worker(Path files) throws IOException {
    return Child.interactive(
        List.of("" + directory.resolve("writer"), "" + port, "" + files.resolve("out")));
  }

  /** Only a want of a lease is waited out. */
  private static void awaitAnswer(Child worker, Ticket ticket, String end) {
    String answer =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> worker.ask("1 " + ticket),
                text -> text.endsWith("on hold") || !text.contains("lease expired"));
    assertThat(answer).endsWith(end);
  }
}
