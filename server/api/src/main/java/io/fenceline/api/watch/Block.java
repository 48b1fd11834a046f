package io.fenceline.api.watch;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceline.api.Apps;
import io.fenceline.base.Texts;
import io.fenceline.history.Changes;
import io.fenceline.history.Changes.Entry;
import io.fenceline.history.History;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Up to {@link #POSITIONS} positions, decoded once for all readers and sorted by app. An app's
 * reader thus pays for its own events, and for one look into each block. A block ends early once it
 * has {@link #FULL_BYTES}, since one position can name 10,000 apps.
 */
final class Block {
  static final int POSITIONS = 1_024;

  /** Usual positions take less than half of this. */
  static final int FULL_BYTES = 1 << 20;

  /** It holds the positions after this one. */
  final long after;

  private final long last;
  private final List<Entry> all = new ArrayList<>();

  /** What concerns every app is under the empty name. */
  private final ListMultimap<String, Entry> byApp = ArrayListMultimap.create();

  private long through;
  private long bytes;

  Block(long after) {
    this.after = after;
    through = after;
    last = (numberAfter(after) + 1) * POSITIONS;
  }

  /** Names the block that holds the next position. */
  static long numberAfter(long position) {
    return position / POSITIONS;
  }

  /** Whether it holds the position after this one, or has room to read on to it. */
  boolean canReachPast(long done) {
    return after <= done && (done < through || bytes < FULL_BYTES);
  }

  long bytes() {
    return bytes;
  }

  /** Reads on unless it reaches past {@code done}, or is full. Returns how far it reaches. */
  long reachPast(long done, History history) {
    while (through <= done && bytes < FULL_BYTES) {
      Changes more = history.changes(through, last);
      if (more.through() == through) {
        throw new IllegalStateException("the history ends before a position that it had");
      }
      more.entries().forEach(this::add);
      through = more.through();
    }
    return through;
  }

  /** The entries after a position that concern these apps, in order. */
  Collection<Entry> entriesFor(Apps apps, long done) {
    if (!apps.isConfined()) {
      return tail(all, done);
    }
    NavigableMap<Long, Entry> found = new TreeMap<>();
    tail(byApp.get(""), done).forEach(entry -> found.put(entry.revoke().id(), entry));
    for (String app : apps.names()) {
      tail(byApp.get(app), done).forEach(entry -> found.put(entry.revoke().id(), entry));
    }
    return found.values();
  }

  private static List<Entry> tail(List<Entry> entries, long done) {
    int from = entries.size();
    while (from > 0 && entries.get(from - 1).revoke().id() > done) {
      from--;
    }
    return entries.subList(from, entries.size());
  }

  private void add(Entry entry) {
    all.add(entry);
    bytes += entry.bytes();
    String app = entry.revoke().target().app();
    if (!app.isEmpty() || Audience.concernsAll(entry)) {
      byApp.put(Texts.canonical(app), entry);
    }
    entry.apps().forEach(touched -> byApp.put(touched, entry));
  }
}
