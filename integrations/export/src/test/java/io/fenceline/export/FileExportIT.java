package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.harness.Child;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileExportIT {
  private static TestCluster cluster;
  private static TestHost host;
  private static Guard guard;

  @TempDir Path directory;

  @BeforeAll
  static void start(@TempDir Path home) throws Exception {
    cluster = new TestCluster(home, 1);
    host = cluster.addHost("host");
    guard = host.guard("exporter");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void rowsOfManyTicketsEachAreWrittenInOneCall() throws Exception {
    List<Ticket> tickets = cluster.grantMany("cohorts", 20_000);
    Path path = directory.resolve("cohorts");
    try (var export = new FileExport(guard, path)) {
      export.writeAll(
          IntStream.range(0, 500)
              .mapToObj(row -> Ticketed.of(tickets.subList(40 * row, 40 * row + 40), new byte[1]))
              .toList());
      export.finish();
    }
    assertThat(path).hasSize(500);
  }

  @Test
  void aFileTakesNothingRevokedAndIsKeptOnlyIfFinished() throws Exception {
    var dead = Ticketed.of(cluster.grant("file", "labs"), "dead".getBytes(UTF_8));
    var kept = Ticketed.of(cluster.grant("file", "drugs"), "kept".getBytes(UTF_8));
    Path path = directory.resolve("export");
    try (var export = new FileExport(guard, path)) {
      export.write(dead);
      cluster.revoke("file", "labs");
      assertThatThrownBy(() -> export.write(dead)).hasMessageStartingWith("revoked");
      assertThat(directory).isEmptyDirectory();
    }
    assertThat(directory).isEmptyDirectory();

    try (var export = new FileExport(guard, path)) {
      assertThat(export.writeAll(List.of(kept, dead, kept)).stream()).containsExactly(1);
      export.finish();
    }
    assertThatThrownBy(() -> new FileExport(guard, path)).isInstanceOf(IOException.class);
    assertThat(path).hasContent("keptkept");
  }

  @Test
  void whatIsRevokedAfterItWasWrittenIsTakenOut() throws Exception {
    var rows = Rows.grant(cluster, "written", 1_000, 1_000);
    var stream = new ByteArrayInputStream(new byte[1_000_000]);
    Path path = directory.resolve("export");
    try (var export = new FileExport(guard, path)) {
      export.writeAll(rows.subList(0, 500));
      export.transfer(Ticketed.of(rows.get(0).tickets(), stream));
      export.writeAll(rows.subList(500, 1_000));
      List.of("p0", "p700", "p701", "p999").forEach(patient -> cluster.revoke(patient, "written"));
      export.finish();
      assertThat(export.leftOut()).isEqualTo(5);
    }
    assertThat(Rows.patients(Files.readAllLines(path)))
        .isEqualTo(Rows.allBut(1_000, 0, 700, 701, 999));
  }

  @Test
  void aHeldRecordStopsAFileUnlessItMayBeLeftOutAndCounted() throws Exception {
    var rows = Rows.grant(cluster, "held", 4, 10);
    try (var whole = new FileExport(guard, directory.resolve("whole"));
        var partial = new FileExport(guard, directory.resolve("partial")).leaveOutHeld()) {
      whole.writeAll(rows);
      partial.writeAll(rows);
      var hold =
          cluster
              .client()
              .hold(Targets.grant("p1", TestCluster.APP, "held"), "case", "doubt")
              .get();
      cluster.revoke("p2", "held");
      assertThatThrownBy(() -> whole.writeAll(rows)).hasMessageEndingWith("on hold");
      assertThatThrownBy(whole::finish).hasMessageEndingWith("on hold");
      assertThat(directory).isEmptyDirectory();
      assertThat(partial.writeAll(rows).stream()).containsExactly(1, 2);
      partial.finish();
      assertThat(List.of(partial.leftOut(), partial.held())).containsExactly(4L, 2L);
      cluster.client().lift(hold.id(), "cleared").get();
      Wait.until(
          "the lift", Duration.ofMinutes(1), () -> guard.findHeld(rows.get(1).tickets()).isEmpty());
      whole.finish();
    }
    assertThat(Rows.patients(Files.readAllLines(directory.resolve("partial"))))
        .containsExactly(0, 3, 0, 3);
    assertThat(Rows.patients(Files.readAllLines(directory.resolve("whole"))))
        .containsExactly(0, 1, 3);
  }

  /** The larger file has more tickets than a guard can hold open. */
  @ParameterizedTest
  @ValueSource(ints = {2_000, 20_000})
  void noRowGetsItsNameAfterItsReceiptWhileRevokesGoOn(int patients) throws Exception {
    String scope = "storm" + patients;
    var rows = Rows.grant(cluster, scope, patients, 200);
    Path path = directory.resolve("export");
    List<Integer> stoppedBeforeTheName = new ArrayList<>();
    var storming = new CountDownLatch(20);
    try (var export = new FileExport(guard, path)) {
      export.writeAll(rows);
      var finished =
          Threads.submit(() -> {
            storming.await();
            export.finish();
            return true;
          });
      for (int i = 0; i < patients && !finished.isDone(); i++) {
        cluster.revoke("p" + i, scope);
        if (Files.notExists(path)) {
          stoppedBeforeTheName.add(i);
        }
        storming.countDown();
      }
      finished.get();
      List<Integer> inFile = Rows.patients(Files.readAllLines(path));
      assertThat(inFile).doesNotContainAnyElementsOf(stoppedBeforeTheName).contains(patients - 1);
      assertThat(inFile.size() + export.leftOut()).isEqualTo(patients);
    }
  }

  /**
   * With the tickets open, the agent keeps a summary of the slot, which must not hide the permit.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void aPermitForAllHoldsAnyReceiptUntilItCloses(int open) throws Exception {
    var others =
        Rows.grant(cluster, "others" + open, open, 0).stream().map(row -> row.tickets().get(0));
    String scope = "any" + open;
    Rows.grant(cluster, scope, 2, 0);
    var aborted = new CountDownLatch(1);
    List<CompletableFuture<?>> receipts = new ArrayList<>();
    try (Permit unrelated = guard.begin(others.toList(), EffectOptions.DEFAULT)) {
      try (Permit all = guard.beginForAll(EffectOptions.DEFAULT.withAbort(aborted::countDown))) {
        for (String patient : List.of("p0", "p1")) {
          var target = Targets.grant(patient, TestCluster.APP, scope);
          var receipt = CompletableFuture.runAsync(() -> cluster.client().revoke(target).await());
          receipts.add(receipt);
          assertThatThrownBy(() -> receipt.get(400, TimeUnit.MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
        }
        aborted.await();
      }
      assertThat(receipts)
          .allSatisfy(receipt -> assertThat(receipt).succeedsWithin(Duration.ofSeconds(30)));
      unrelated.check();
    }
  }

  @Test
  void aFencedExporterNamesNothingAndCanFinishLater() throws Exception {
    TestHost other = cluster.addHost("cut-off");
    Guard alone = other.guard("exporter");
    var rows = Rows.grant(cluster, "fenced", 3, 10);
    Path path = directory.resolve("export");
    try (var export = new FileExport(alone, path)) {
      export.writeAll(rows);
      other.cutOff();
      cluster.revoke("p1", "fenced");
      assertThatThrownBy(export::finish).hasMessageStartingWith("lease expired");
      assertThat(directory).isEmptyDirectory();
      other.heal();
      assertThat(alone.awaitLease(Duration.ofMinutes(1))).isTrue();
      export.finish();
    }
    assertThat(Rows.patients(Files.readAllLines(path))).containsExactly(0, 2);
  }

  @Test
  void aKilledExporterLeavesNoFile(@TempDir Path logs) throws Exception {
    Object[] arguments = {
      host.directory(), cluster.grant("killed", "labs"), directory.resolve("export")
    };
    try (Child child = Child.java(logs.resolve("log"), Writer.class.getName(), arguments)) {
      child.awaitOutput("written");
    }
    assertThat(directory).isEmptyDirectory();
  }

  /** A component that writes a row, and waits. */
  static final class Writer {
    public static void main(String[] arguments) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(arguments[0]), "killed", "test", "tests"));
      own.awaitLease(Duration.ofMinutes(1));
      try (var export = new FileExport(own, Path.of(arguments[2]))) {
        export.write(Ticketed.of(Ticket.parse(arguments[1]), new byte[100]));
        System.out.println("written");
        System.in.read();
      }
    }
  }

  @Test
  void aLongFileNeedsNoMoreMemoryThanItsPatientsTickets(@TempDir Path logs) throws Exception {
    Path path = directory.resolve("export");
    Object[] arguments = {
      host.directory(),
      path,
      cluster.grant("long-a", "labs"),
      cluster.grant("long-a", "drugs"),
      cluster.grant("long-b", "labs")
    };
    List<String> command = new ArrayList<>(Child.javaCommand(LongFile.class.getName(), arguments));
    command.add(command.indexOf(LongFile.class.getName()), "-Xmx48m");
    try (Child child = Child.start(logs.resolve("log"), command)) {
      child.awaitOutput("written");
      cluster.revoke("long-b", "labs");
      child.tell("");
      child.awaitOutput("left out " + LongFile.RECORDS / 100);
    }
    assertThat(Files.readString(path).equals("a".repeat(LongFile.RECORDS / 100 * 99))).isTrue();
  }

  /** Writes records whose neighbours have other tickets. One in a hundred needs the second. */
  static final class LongFile {
    static final int RECORDS = 2_000_000;

    public static void main(String[] arguments) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(arguments[0]), "long", "test", "tests"));
      own.awaitLease(Duration.ofMinutes(1));
      List<Ticketed<byte[]>> rows = new ArrayList<>();
      for (int i = 0; i < 1_000; i++) {
        Ticket ticket = Ticket.parse(arguments[i % 100 == 7 ? 4 : 2 + i % 2]);
        rows.add(Ticketed.of(ticket, (i % 100 == 7 ? "b" : "a").getBytes(UTF_8)));
      }
      try (var export = new FileExport(own, Path.of(arguments[1]))) {
        for (int i = 0; i < RECORDS; i += rows.size()) {
          export.writeAll(rows);
        }
        System.out.println("written");
        System.in.read();
        export.finish();
        System.out.println("left out " + export.leftOut());
        System.in.read();
      }
    }
  }

  @Test
  void whatWasWrittenInAPermitGoesWithThatPermitsTicket() throws Exception {
    var row = Ticketed.of(cluster.grant("source", "labs"), "row ".getBytes(UTF_8));
    Path path = directory.resolve("export");
    try (var export = new FileExport(guard, path)) {
      export.write(row);
      guard.run(
          cluster.grant("reader", "labs"),
          permit -> {
            export.writeAll(List.of(row, row));
            export.transfer(row.map(ByteArrayInputStream::new));
          });
      export.write(row);
      cluster.revoke("reader", "labs");
      export.finish();
      assertThat(path).hasContent("row row ");
      assertThat(export.leftOut()).isEqualTo(3);
    }
  }

  @Test
  void callsThatFailHalfWayCanBeRepeated() throws Exception {
    Ticket ticket = cluster.grant("repeat", "labs");
    var row = Ticketed.of(ticket, "r".getBytes(UTF_8));
    var foreign = Ticketed.of(new Ticket(1, 0, 0, 0), new byte[1]);
    List<Ticketed<byte[]>> rows = new ArrayList<>(Collections.nCopies(600, row));
    rows.add(foreign);
    InputStream rest =
        new ByteArrayInputStream("st".getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            host.cutOff();
            assertThatCode(
                    () -> Wait.until("no lease", Duration.ofSeconds(20), () -> !guard.hasLease()))
                .doesNotThrowAnyException();
            return super.read(bytes, offset, length);
          }
        };
    var stream =
        Ticketed.of(
            ticket, new SequenceInputStream(new ByteArrayInputStream("fir".getBytes(UTF_8)), rest));
    Path path = directory.resolve("export");
    try (var export = new FileExport(guard, path)) {
      export.write(row);
      assertThatThrownBy(() -> export.writeAll(rows)).hasMessageContaining("cluster");
      rows.addAll(0, Collections.nCopies(5_000, row));
      assertThatThrownBy(() -> export.writeAll(rows)).hasMessageContaining("cluster");
      try {
        assertThatThrownBy(() -> export.transfer(stream)).hasMessageStartingWith("lease expired");
      } finally {
        host.heal();
      }
      assertThat(guard.awaitLease(Duration.ofSeconds(20))).isTrue();
      assertThatThrownBy(() -> export.transfer(stream)).hasMessageContaining("open it again");
      export.transfer(Ticketed.of(ticket, new ByteArrayInputStream("first".getBytes(UTF_8))));
      export.finish();
    }
    assertThat(path).hasContent("rfirst");
  }

  @Test
  void finishingALargeFileHoldsNoOtherGrantsReceipt() throws Exception {
    var rows = Rows.grant(cluster, "large", 12_001, 0);
    cluster.grant("unrelated", "large");
    try (var pending = new PendingFile(directory.resolve("export"));
        var finishing = new FinalPermit(guard, pending)) {
      assertThat(finishing.begin(rows).isEmpty()).isTrue();
      cluster.revoke("unrelated", "large");
      assertThat(finishing.link())
          .as("the unrelated receipt came while the permit was open")
          .isTrue();
    }
    try (var pending = new PendingFile(directory.resolve("late"));
        var finishing = new FinalPermit(guard, pending)) {
      cluster.grant("another", "large");
      assertThat(finishing.begin(rows).isEmpty()).isTrue();
      cluster.revoke("another", "large");
      cluster.revoke("p12000", "large");
      assertThat(finishing.link()).as("named after the receipt of one of its own").isFalse();
    }
  }
}
