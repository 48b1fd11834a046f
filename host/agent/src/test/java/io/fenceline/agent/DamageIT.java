package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.PackedWords;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * If the table or a slot is damaged in memory, stale work is refused, no refusal lies, and work
 * resumes.
 */
class DamageIT extends OnLiveHost {
  private static final int REVOKED = 5_000;
  private static final int VALID = 5_001;

  enum Damage {
    CELLS_ZEROED,
    CELLS_SHIFTED,
    HEADER_ZEROED,
    TABLE_ROLLED_BACK,
    SLOT_ZEROED
  }

  @ParameterizedTest
  @EnumSource
  void runningHostRepairsItself(Damage damage) throws Exception {
    Worker worker = host.worker("w").leased();
    Path slot = slotOf(worker);
    List<Integer> before = log.components();
    byte[] oldTable = Files.readAllBytes(table());
    Ticket stale = log.ticket(REVOKED);
    awaitOutcome(before.getFirst(), log.revoke(REVOKED), FakeLog.Outcome.ACKNOWLEDGED);
    assertThat(worker.ask("run " + stale)).isEqualTo("REVOKED");

    apply(damage, oldTable, slot);
    await()
        .until(() -> {
          assertThat(worker.ask("run " + stale)).isIn("REVOKED", "LEASE_EXPIRED");
          String valid = worker.ask("run " + log.ticket(VALID));
          assertThat(valid).isIn("ok", "LEASE_EXPIRED");
          return valid.equals("ok") && !before.containsAll(log.components());
        });
    assertThat(worker.leased().ask("run " + stale)).isEqualTo("REVOKED");
  }

  private void apply(Damage damage, byte[] oldTable, Path slot) throws IOException {
    int cells = (int) TableLayout.offset(REVOKED);
    switch (damage) {
      case CELLS_ZEROED -> write(table(), cells, new byte[64]);
      case CELLS_SHIFTED ->
          write(table(), cells, Arrays.copyOfRange(oldTable, cells + 4, cells + 68));
      case HEADER_ZEROED -> write(table(), 0, new byte[TableLayout.HEADER_BYTES]);
      case TABLE_ROLLED_BACK -> write(table(), 0, oldTable);
      case SLOT_ZEROED -> write(slot, 0, new byte[4096]);
    }
  }

  @Test
  void aTableIsPackedUnderAnOpenEffectAndStillShowsItsDamage() throws Exception {
    Worker worker = host.worker("w").leased();
    Ticket stale = log.ticket(REVOKED);
    log.revoke(REVOKED);
    assertThat(worker.ask("begin " + log.ticket(VALID))).isEqualTo("ok");
    long generation = host.agent().status().generation();
    long firstWord = TableLayout.firstWord(TableLayout.MAPPED_BYTES);

    log.allowPacking();
    await()
        .until(
            () -> Files.size(table()) == firstWord + 8L * Math.ceilDiv(GRANTS, PackedWords.CELLS));

    assertThat(host.agent().status().generation()).isEqualTo(generation);
    assertThat(worker.ask("run " + stale)).isEqualTo("REVOKED");
    assertThat(worker.ask("run " + log.ticket(VALID))).isEqualTo("ok");
    assertThat(worker.ask("end")).isEqualTo("ok");

    write(table(), firstWord + 8L * (REVOKED / PackedWords.CELLS), new byte[8]);
    await()
        .until(() -> {
          assertThat(worker.ask("run " + stale)).isIn("REVOKED", "LEASE_EXPIRED");
          return worker.ask("run " + log.ticket(VALID)).equals("ok");
        });
    assertThat(host.agent().status().generation()).isNotEqualTo(generation);
  }

  @Test
  void neitherTableNorSlotCanBeTruncated() throws Exception {
    Worker worker = host.worker("w").leased();
    for (Path memory : List.of(table(), slotOf(worker))) {
      try (RandomAccessFile file = new RandomAccessFile(memory.toFile(), "rw")) {
        assertThatThrownBy(() -> file.setLength(0)).isInstanceOf(IOException.class);
      }
    }
    assertThat(worker.ask("run " + log.ticket(VALID))).isEqualTo("ok");
  }

  /** Its count goes back with it, and its guard cannot notice. Only the file's length is left. */
  @Test
  void slotThatIsPutBackUnseenUnderAFrozenGuardCompletesNoReceipt() throws Exception {
    Worker worker = host.worker("w").leased();
    int component = log.component("w");
    Path slot = slotOf(worker);
    try (Agent next =
        Agent.takeOver(host.options(), () -> hideAnEffectWhileNoAgentLooks(worker, slot))) {
      long revoke = log.revoke(REVOKED);
      await()
          .until(() ->
              next.status().reportedThrough() == revoke && log.report().getThrough() == revoke);
      assertThat(log.receipt(component, revoke)).isEqualTo(FakeLog.Outcome.PENDING);
    }
  }

  private void hideAnEffectWhileNoAgentLooks(Worker worker, Path slot) {
    host.agent().halt();
    assertThatCode(
            () -> {
              byte[] copy = Files.readAllBytes(slot);
              assertThat(worker.ask("begin " + log.ticket(REVOKED))).isEqualTo("ok");
              worker.signal("STOP");
              write(slot, 0, copy);
              try (RandomAccessFile file = new RandomAccessFile(slot.toFile(), "rw")) {
                assertThatThrownBy(() -> file.setLength(copy.length))
                    .isInstanceOf(IOException.class);
              }
            })
        .doesNotThrowAnyException();
  }

  @Test
  void cellPutBackWhileNoAgentRanGetsNoNewLease() throws Exception {
    Worker worker = host.worker("w").leased();
    int cell = (int) TableLayout.offset(REVOKED);
    byte[] oldCell = Arrays.copyOfRange(Files.readAllBytes(table()), cell, cell + 4);
    Ticket stale = log.ticket(REVOKED);
    awaitOutcome(log.component("w"), log.revoke(REVOKED), FakeLog.Outcome.ACKNOWLEDGED);
    long generation = host.agent().status().generation();
    try (RandomAccessFile file = new RandomAccessFile(table().toFile(), "rw")) {
      host.agent().close();
      file.seek(cell);
      file.write(oldCell);
    }
    host.startAgent();

    assertThat(host.agent().status().generation()).isNotEqualTo(generation);
    await()
        .until(() -> {
          assertThat(worker.ask("run " + stale)).isIn("REVOKED", "LEASE_EXPIRED");
          return worker.ask("run " + log.ticket(VALID)).equals("ok");
        });
  }

  private Path table() throws IOException {
    String label = FdBundle.label(FdBundle.TABLE_LABEL, host.agent().status().generation());
    return Worker.memory(ProcessHandle.current(), label).getFirst();
  }

  private static Path slotOf(Worker worker) throws IOException {
    return Worker.memory(worker.process.toHandle(), FdBundle.SLOT_LABEL).getFirst();
  }

  private static void write(Path path, long offset, byte[] bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      file.write(bytes);
    }
  }
}
