package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.receipt.Component;
import io.fenceline.testkit.DocExamples;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the examples of docs/guard.md, and checks its table of what receipts claim. */
@Tag("java17")
class GuardDocIT extends OnCluster {
  private record Job(String ticket, String record) {}

  private record Row(List<Ticket> tickets, String text) {
    byte[] bytes() {
      return text.getBytes(UTF_8);
    }
  }

  private final Deque<Job> queue = new ArrayDeque<>();
  private final List<Job> dropped = new ArrayList<>();

  @Test
  void everyExampleOfThePageIsHere() throws Exception {
    Path home = Path.of(System.getProperty("fenceline.home"));
    Path source = home.resolve("host/guard/tests/src/test/java/io/fenceline/effects");
    Path page = home.resolve("docs/guard.md");
    assertThat(DocExamples.blocks(page, "java")).isNotEmpty();
    assertThat(DocExamples.missingFrom(source.resolve("GuardDocIT.java"), page)).isEmpty();
  }

  @Test
  void importerWritesNothingAfterTheReceipt() throws Exception {
    Path hostDirectory = host.directory();
    Guard guard = Guard.open(GuardOptions.of(hostDirectory, "importer-7", "importer", "ingest"));
    Path path = directory.resolve("records");
    try (guard;
        Writer file = Files.newBufferedWriter(path)) {
      for (queue.add(new Job(ticket.toString(), "early")); !queue.isEmpty(); ) {
        work(guard, queue.remove(), file);
      }
      revoke();
      assertThat(path).hasContent("early");
      work(guard, new Job(ticket.toString(), "late"), file);
    }
    assertThat(path).hasContent("early");
    assertThat(dropped).map(Job::record).containsExactly("late");
  }

  private void work(Guard guard, Job job, Writer file) throws Exception {
    try {
      guard.run(Ticket.parse(job.ticket()), permit -> file.write(job.record()));
    } catch (Refused refused) {
      switch (refused.reason()) {
        case REVOKED -> dropped.add(job);
        case LEASE_EXPIRED -> {
          queue.addFirst(job);
          guard.awaitLease(Duration.ofSeconds(10));
        }
      }
    }
  }

  @Test
  void readerWhoseOwnGrantHasEndedGetsNothing() throws Exception {
    Map<String, Row> rows = Map.of("key", new Row(List.of(othersTicket), "row"));
    var out = new ByteArrayOutputStream();
    read(ticket, rows, "key", out);
    revoke();
    assertThatThrownBy(() -> read(ticket, rows, "key", out)).satisfies(OnCluster::assertRevoked);
    assertThat(out).hasToString("row");
  }

  private static void read(
      Ticket viewersTicket, Map<String, Row> rows, String key, OutputStream out) throws Exception {
    guard.read(viewersTicket, () -> rows.get(key), Row::tickets, row -> out.write(row.bytes()));
  }

  @Test
  void declaredDestinationAndExemptScopeNeedNoPermit() throws Exception {
    Path stateDirectory = Files.createDirectory(directory.resolve("state"));
    Path path = directory.resolve("records.csv");
    try (Writer file = Files.newBufferedWriter(path)) {
      Gate.declare("file:" + stateDirectory, "address:localhost:4318");
      try (Permit.Scope noPatientData = Gate.exempt()) {
        file.write("patient,code,value\n");
      }
    }
    assertThat(path).hasContent("patient,code,value");
    assertThat(Files.writeString(stateDirectory.resolve("offset"), "7")).hasContent("7");
  }

  @Test
  void queuedTaskIsRefusedAfterTheReceipt() throws Exception {
    Path path = directory.resolve("records");
    List<Runnable> tasks = new ArrayList<>();
    List<String> index = new ArrayList<>();
    try (GuardedFile records = GuardedFile.append(path)) {
      guard.run(ticket, permit -> records.write("a record\n"));
    }
    guard.run(ticket, permit -> tasks.add(HandOff.runnable(() -> index.add("a record"))));
    revoke();
    assertThatThrownBy(tasks.get(0)::run).satisfies(OnCluster::assertRevoked);
    assertThat(index).isEmpty();
    assertThat(path).hasContent("a record\n");
  }

  @Test
  void receiptClaimsNoMoreThanEachGuardHolds() throws Exception {
    EffectOptions word = EffectOptions.selfReported(Duration.ofMillis(100));
    try (Guard sinks = open(options("sinks").withoutInterception());
        Guard observing = observe(options("observing"));
        Guard remote = open(options("remote").withEnforcement(Enforcement.RECEIVER));
        Guard trusting = open(options("trusting").withEnforcement(Enforcement.SELF_REPORTED))) {
      for (Guard strict : List.of(guard, sinks, remote)) {
        assertThatThrownBy(() -> strict.begin(ticket, word)).hasMessageContaining("SELF_REPORTED");
      }
      assertThatThrownBy(() -> remote.run(ticket, permit -> {})).hasMessageContaining("no direct");
      trusting.run(ticket, word, permit -> {});
      List<Component> components = cluster.client().fullReceipt(revoke().id()).join().components();
      assertThat(
              components.stream()
                  .collect(Collectors.toMap(Component::name, Component::enforcement)))
          .containsEntry("component", "kernel-timer")
          .containsEntry("sinks", "kernel-timer-sinks-only")
          .containsEntry("observing", "kernel-timer-observing")
          .containsEntry("remote", "receiver-gated")
          .containsEntry("trusting", "self-reported");
    }
  }

  private static GuardOptions options(String name) {
    return GuardOptions.of(host.directory(), name, "test", "tests");
  }

  private static Guard observe(GuardOptions options) throws Exception {
    Guard guard = Guard.open(options.observing());
    assertThat(guard.awaitLease(PATIENCE)).isTrue();
    return guard;
  }

  private static Guard open(GuardOptions options) throws Exception {
    Guard opened = Guard.open(options);
    assertThat(opened.awaitLease(PATIENCE)).isTrue();
    return opened;
  }
}
