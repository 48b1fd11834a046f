package io.fenceline.agent;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.CellValues;
import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** Measures a host's table. It takes the number of grants, and any of "packed" and "lifted". */
public final class EpochTableBench {
  private static final int CHECKS = 1 << 24;
  private static final TicketTags TAGS = new TicketTags(77, 1, 2, 0, 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final TableWriter writer;
  private final Table table;
  private long sinceNanos = System.nanoTime();

  private EpochTableBench(TableWriter writer) {
    this.writer = writer;
    table = writer.table();
  }

  public static void main(String[] args) throws IOException {
    try (SharedTable shared = SharedTable.open(Map.of(), false)) {
      new EpochTableBench(shared.writer).run(Integer.parseInt(args[0]), List.of(args));
    }
  }

  private void run(int grants, List<String> words) throws IOException {
    writer.setCluster(TAGS.cluster());
    writer.setTags(TAGS);
    if (words.contains("packed")) {
      writer.beginPacking();
    }
    writer.grow(grants, 1);
    lap("grow");
    revokeAQuarter(grants);
    lap("fill");
    if (words.contains("lifted")) {
      writer.raise(TableLayout.appCell(0), CellValues.freed(CellValues.held(0)));
    }
    writer.scrub(Integer.MAX_VALUE);
    lap("scrub");
    Ticket[] tickets =
        random
            .ints(Math.clamp(grants, 1 << 13, 1 << 22), 0, grants)
            .mapToObj(grant -> TAGS.issue(grant, 0, table.epoch(grant)))
            .toArray(Ticket[]::new);
    time("verdict", tickets.length, () -> countNotCurrent(tickets));
    time(
        "findRevoked",
        tickets.length,
        () -> table.findRevoked(Arrays.asList(tickets)).cardinality());
    Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssShmem"))
        .forEach(IO::println);
  }

  private void revokeAQuarter(int grants) throws IOException {
    int[] cells = new int[TableWriter.BATCH];
    for (int grant = 0, count; grant < grants; ) {
      for (count = 0; count < cells.length && grant < grants; grant += random.nextInt(1, 8)) {
        cells[count++] = grant;
      }
      writer.raise(cells, count, random.nextInt(1, 4));
    }
  }

  private int countNotCurrent(Ticket[] tickets) {
    int count = 0;
    for (Ticket ticket : tickets) {
      count += table.verdict(ticket) == Table.Verdict.CURRENT ? 0 : 1;
    }
    return count;
  }

  private void lap(String what) {
    IO.print("%s %.2f s, ".formatted(what, (System.nanoTime() - sinceNanos) / 1e9));
    sinceNanos = System.nanoTime();
  }

  private static void time(String what, int tickets, IntSupplier refused) {
    long bestNanos = Long.MAX_VALUE;
    for (int round = 0; round < CHECKS / tickets; round++) {
      long startNanos = System.nanoTime();
      if (refused.getAsInt() != 0) {
        throw new AssertionError("a current ticket was refused");
      }
      bestNanos = Math.min(bestNanos, System.nanoTime() - startNanos);
    }
    IO.print("%s %.1f ns, ".formatted(what, (double) bestNanos / tickets));
  }
}
