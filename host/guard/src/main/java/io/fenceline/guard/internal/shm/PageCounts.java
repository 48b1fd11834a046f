package io.fenceline.guard.internal.shm;

import io.fenceline.guard.internal.linux.Memory;
import java.util.BitSet;

/**
 * Shows when a slot's later page has been put back from an older copy. Each such page counts the
 * effects that were written to it, and the first page, whose own count the kernel has, keeps the
 * low bits of those counts.
 *
 * <p>A page's count is in an entry that stays free, whose other words no agent reads. So guards and
 * agents that know nothing of this work with those that do. An agent of revision 0 reads no entries
 * in place of those, so under one, a guard that needs them too stops counting.
 */
public final class PageCounts {
  private static final int PAGE_BYTES = SlotLayout.FIRST_BYTES;
  private static final int LAST_PAGE = pageOf(SlotLayout.MAPPED_BYTES - 1);

  /** How many tickets may be open while the pages are counted for an agent of revision 0. */
  public static final int MAX_TICKETS = SlotLayout.MAX_OPEN_TICKETS - LAST_PAGE;

  private static final int COPY_BITS = 16;
  private static final long COPY_MASK = (1L << COPY_BITS) - 1;
  private static final int COPIES_A_WORD = 3;

  private final Memory memory;
  private final long id;
  private final long[] counts = new long[LAST_PAGE + 1];
  private boolean counting = true;

  /** The guard's side, in zeroed memory. */
  public PageCounts(Memory memory, long id) {
    this.memory = memory;
    this.id = id;
    CheckedWords.write(memory, SlotLayout.PAGES_COUNTED, id, 1);
  }

  /** Call it before so many tickets are open. Returns how many entries they may be spread over. */
  public int prepareFor(int tickets) {
    if (counting && tickets > MAX_TICKETS && read(memory, SlotLayout.AGENT_REVISION, id) < 1) {
      counting = false;
      CheckedWords.write(memory, SlotLayout.PAGES_COUNTED, id, 0);
    }
    return lastPageOf(tickets - 1) == 0
        ? tickets
        : Math.min(tickets + LAST_PAGE + 2, SlotLayout.MAX_ENTRIES);
  }

  /** Whether a count has that entry. */
  public boolean keeps(int index) {
    int page = pageOf(SlotLayout.entry(index));
    return counting && page > 0 && index == entryOf(page);
  }

  /**
   * Counts an effect whose entries have been written, and are not yet among those in use.
   *
   * @return false if a page has gone back, which later counts must not make up for
   */
  public boolean raise(int[] entries) {
    if (!counting || entries.length == 0 || lastPageOf(entries[entries.length - 1]) == 0) {
      return true;
    }
    BitSet pages = new BitSet();
    for (int index : entries) {
      pages.set(pageOf(SlotLayout.entry(index)), lastPageOf(index) + 1);
    }
    boolean sound = true;
    for (int page = pages.nextSetBit(1); page >= 0; page = pages.nextSetBit(page + 1)) {
      sound &= raise(page);
    }
    return sound;
  }

  private boolean raise(int page) {
    long before = counts[page]++;
    if (before == 0) {
      SlotLayout.clearEntry(memory, id, entryOf(page));
      CheckedWords.write(memory, countOffset(page), id, 0);
    }
    boolean sound = CheckedWords.replace(memory, countOffset(page), id, before, before + 1);
    long copies = 0;
    int first = page - place(page);
    for (int each = first; each < first + COPIES_A_WORD; each++) {
      copies |= (counts[each] & COPY_MASK) << (COPY_BITS * place(each));
    }
    CheckedWords.write(memory, copyOffset(page), id, copies);
    return sound;
  }

  /** The agent's side: whether a page with any of the first so many entries has gone back. */
  public static boolean anyLost(Memory memory, long id, int entriesUsed) {
    for (int page = lastPageOf(entriesUsed - 1); page > 0 && isCounted(memory, id); page--) {
      // The guard may have stopped counting meanwhile, and used the entry.
      if (isLost(memory, id, page) && isCounted(memory, id)) {
        return true;
      }
    }
    return false;
  }

  /** A count is ahead of its copy by no more than the effects that were shown between the two. */
  private static boolean isLost(Memory memory, long id, int page) {
    long shownBefore = read(memory, SlotLayout.SHOWN, id);
    long copies = read(memory, copyOffset(page), id);
    long count = read(memory, countOffset(page), id);
    long mostAhead = read(memory, SlotLayout.SHOWN, id) - shownBefore + 1;
    long ahead = (count - (copies >>> (COPY_BITS * place(page)))) & COPY_MASK;
    return copies < 0 || count < 0 || ahead > mostAhead;
  }

  private static boolean isCounted(Memory memory, long id) {
    return read(memory, SlotLayout.PAGES_COUNTED, id) == 1;
  }

  private static long read(Memory memory, long offset, long id) {
    return CheckedWords.read(memory, offset, id, CheckedWords.MAX_VALUE);
  }

  private static int pageOf(long offset) {
    return (int) (offset / PAGE_BYTES);
  }

  /** An entry may lie across two pages. */
  private static int lastPageOf(int index) {
    return pageOf(SlotLayout.entry(index + 1) - 1);
  }

  /** The first entry that starts in the page. */
  private static int entryOf(int page) {
    long bytes = SlotLayout.entry(1) - SlotLayout.entry(0);
    return (int) (((long) page * PAGE_BYTES - SlotLayout.entry(0) + bytes - 1) / bytes);
  }

  private static long countOffset(int page) {
    return SlotLayout.entry(entryOf(page)) + Long.BYTES;
  }

  private static long copyOffset(int page) {
    return SlotLayout.PAGE_COUNTS + (long) Long.BYTES * ((page - 1) / COPIES_A_WORD);
  }

  private static int place(int page) {
    return (page - 1) % COPIES_A_WORD;
  }
}
