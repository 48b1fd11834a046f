package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.guard.host.TableLayout;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Whatever happens to the host's files, stale work is refused, no refusal lies, and work resumes.
 */
class DamageIT extends OnLiveHost {
  private static final int REVOKED = 5_000;
  private static final int VALID = 5_001;

  enum Damage {
    CELLS_ZEROED,
    CELLS_SHIFTED,
    HEADER_ZEROED,
    TABLE_TRUNCATED,
    TABLE_EMPTIED,
    TABLE_REMOVED,
    TABLE_ROLLED_BACK,
    SLOT_ZEROED,
    SLOT_EMPTIED
  }

  @ParameterizedTest
  @EnumSource
  void runningHostRepairsItself(Damage damage) throws Exception {
    Worker worker = host.worker("w").leased();
    List<Integer> before = log.components();
    byte[] oldTable = Files.readAllBytes(table());
    Ticket stale = log.ticket(REVOKED);
    awaitOutcome(before.getFirst(), log.revoke(REVOKED), FakeLog.Outcome.ACKNOWLEDGED);
    assertThat(worker.ask("run " + stale)).isEqualTo("REVOKED");

    apply(damage, oldTable);
    await()
        .until(() -> {
          assertThat(worker.ask("run " + stale)).isIn("REVOKED", "LEASE_EXPIRED");
          String valid = worker.ask("run " + log.ticket(VALID));
          assertThat(valid).isIn("ok", "LEASE_EXPIRED");
          return valid.equals("ok") && !before.containsAll(log.components());
        });
    assertThat(worker.leased().ask("run " + stale)).isEqualTo("REVOKED");
  }

  private void apply(Damage damage, byte[] oldTable) throws IOException {
    int cells = (int) TableLayout.bytesFor(REVOKED);
    switch (damage) {
      case CELLS_ZEROED -> write(table(), cells, new byte[64]);
      case CELLS_SHIFTED ->
          write(table(), cells, Arrays.copyOfRange(oldTable, cells + 4, cells + 68));
      case HEADER_ZEROED -> write(table(), 0, new byte[TableLayout.HEADER_BYTES]);
      case TABLE_TRUNCATED -> truncate(table(), TableLayout.bytesFor(0));
      case TABLE_EMPTIED -> truncate(table(), 0);
      case TABLE_REMOVED -> Files.delete(table());
      case TABLE_ROLLED_BACK -> write(table(), 0, oldTable);
      case SLOT_ZEROED -> write(slot(), 0, new byte[4096]);
      case SLOT_EMPTIED -> truncate(slot(), 0);
    }
  }

  @Test
  void copyOfTheTableStartsANewGenerationThatTheGuardsMoveTo() throws Exception {
    Worker worker = host.worker("w").leased();
    int before = log.component("w");
    long generation = host.agent().status().generation();
    host.agent().close();
    Files.move(
        Files.copy(table(), scratch.resolve("copy")), table(), StandardCopyOption.REPLACE_EXISTING);
    host.startAgent();

    assertThat(host.agent().status().generation()).isNotEqualTo(generation);
    await().until(() -> log.components().equals(List.of(before + 1)));
    await().until(() -> worker.ask("run " + log.ticket(VALID)).equals("ok"));
  }

  @Test
  void cellPutBackWhileNoAgentRanGetsNoNewLease() throws Exception {
    Worker worker = host.worker("w").leased();
    int cell = (int) TableLayout.bytesFor(REVOKED);
    byte[] oldCell = Arrays.copyOfRange(Files.readAllBytes(table()), cell, cell + 4);
    Ticket stale = log.ticket(REVOKED);
    awaitOutcome(log.component("w"), log.revoke(REVOKED), FakeLog.Outcome.ACKNOWLEDGED);
    long generation = host.agent().status().generation();
    host.agent().close();
    write(table(), cell, oldCell);
    host.startAgent();

    assertThat(host.agent().status().generation()).isNotEqualTo(generation);
    await()
        .until(() -> {
          assertThat(worker.ask("run " + stale)).isIn("REVOKED", "LEASE_EXPIRED");
          return worker.ask("run " + log.ticket(VALID)).equals("ok");
        });
  }

  @Test
  void tableOfAnotherFormatVersionIsRefusedByNameAndKept() throws Exception {
    host.agent().close();
    write(table(), 4, new byte[] {2});
    assertThatThrownBy(host::startAgent).hasMessageContaining("format version 2");
    assertThatThrownBy(() -> host.guard("g")).hasMessageContaining("format version 2");
    assertThat(table()).exists();
  }

  private Path table() {
    return host.directory.resolve("table");
  }

  private Path slot() throws IOException {
    try (var slots = Files.list(host.directory.resolve("slots"))) {
      return slots.findFirst().orElseThrow();
    }
  }

  private static void write(Path path, long offset, byte[] bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      file.write(bytes);
    }
  }

  private static void truncate(Path path, long length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(length);
    }
  }
}
