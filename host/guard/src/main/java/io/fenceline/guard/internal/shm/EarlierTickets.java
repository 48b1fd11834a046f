package io.fenceline.guard.internal.shm;

import io.fenceline.base.CarriedCells;
import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.Table.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The tickets of the logs that a cluster was recovered from: their keys in the table's header, and
 * the verdict on them. {@link CarriedCells} has the rule.
 */
public final class EarlierTickets {
  private static final int WORDS_OF_A_KEY = 7;

  private EarlierTickets() {}

  /** Writes their count, and then each. The tags' check covers them. */
  public static void write(Memory memory, List<TicketTags.Earlier> keys) {
    CheckedWords.put(memory, TableLayout.EARLIER_KEYS, keys.size());
    for (int i = 0; i < keys.size(); i++) {
      long[] words = words(keys.get(i));
      for (int word = 0; word < WORDS_OF_A_KEY; word++) {
        CheckedWords.put(memory, offset(i, word), words[word]);
      }
    }
  }

  static List<TicketTags.Earlier> read(Memory memory) {
    long count = CheckedWords.get(memory, TableLayout.EARLIER_KEYS);
    List<TicketTags.Earlier> keys = new ArrayList<>();
    while (keys.size() < Math.min(count, CarriedCells.MAX_RECOVERIES)) {
      long[] w = new long[WORDS_OF_A_KEY];
      Arrays.setAll(w, word -> CheckedWords.get(memory, offset(keys.size(), word)));
      keys.add(
          new TicketTags.Earlier(
              new TicketTags(w[0], w[1], w[2], (int) w[3], 0), (int) w[4], (int) w[5], w[6]));
    }
    return List.copyOf(keys);
  }

  static long mixInto(long check, List<TicketTags.Earlier> keys) {
    return keys.stream()
        .map(EarlierTickets::words)
        .flatMapToLong(Arrays::stream)
        .reduce(check, CheckedWords::hash);
  }

  private static long[] words(TicketTags.Earlier key) {
    TicketTags tags = key.tags();
    return new long[] {
      tags.cluster(),
      tags.key0(),
      tags.key1(),
      tags.untaggedBelow(),
      key.grants(),
      key.apps(),
      key.position()
    };
  }

  private static long offset(int key, int word) {
    return TableLayout.EARLIER_KEYS + Long.BYTES * (1L + (long) key * WORDS_OF_A_KEY + word);
  }

  /** Judges a ticket that does not have the table's own cluster. */
  static Verdict verdict(Table table, Memory memory, Ticket ticket) {
    TicketTags known = table.tags();
    if (known == null) {
      // The keys are written before the cluster's id.
      return CheckedWords.get(memory, TableLayout.EARLIER_KEYS) == 0
          ? Verdict.FOREIGN
          : Verdict.AHEAD;
    }
    List<TicketTags.Earlier> keys = known.earlier();
    for (int generation = 0; generation < keys.size(); generation++) {
      TicketTags.Earlier key = keys.get(generation);
      if (ticket.isOf(key.tags().cluster())
          && ticket.grant() < key.grants()
          && ticket.app() < key.apps()
          && key.tags().fits(ticket)) {
        boolean loaded = table.position() > keys.get(keys.size() - 1).position();
        return loaded ? verdict(table, ticket, known, generation) : Verdict.AHEAD;
      }
    }
    return Verdict.FOREIGN;
  }

  /**
   * Cells that are still carried after the counts were compared had those counts at the recovery.
   */
  private static Verdict verdict(Table table, Ticket ticket, TicketTags known, int generation) {
    Verdict counted = table.verdict(ticket.grant(), ticket.app(), ticket.stamp());
    if (counted == Verdict.CURRENT || counted == Verdict.HELD) {
      int ofApp = table.epoch(TableLayout.appCell(ticket.app()));
      if (known.generationOfCells(table.epoch(ticket.grant()), ofApp) <= generation) {
        return counted;
      }
      // A revoke may have come between the two readings.
      counted = table.verdict(ticket.grant(), ticket.app(), ticket.stamp());
    }
    return counted == Verdict.REVOKED || counted == Verdict.DAMAGED ? counted : Verdict.FOREIGN;
  }
}
