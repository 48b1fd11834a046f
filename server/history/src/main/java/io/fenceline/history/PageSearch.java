package io.fenceline.history;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Fills one page. Each step moves past an era, a zone, an index record or a chunk. */
final class PageSearch {
  private static final int MAX_STEPS = 10_000;
  private static final int MAX_SLOW_STEPS = 32;

  /** One term's place in the index. */
  private final class Term {
    private final int term;
    private final Deque<Long> chunks = new ArrayDeque<>();

    /** {@link #chunks} has every chunk with the term up to this position. */
    private long known;

    /** What {@link #next} last said. */
    private long place;

    Term(int term) {
      this.term = term;
    }

    /** The last position of the term's next chunk, or else how far there is known to be none. */
    long next(Era era) {
      if (known <= done) {
        // A term's first read is free, or thousands of terms would leave the page no step.
        steps -= place == 0 ? 1 : 0;
        known = done;
        chunks.clear();
        // A term's records lie side by side, so reading several in a row decompresses a block once.
        while (known < era.revokes().last() && chunks.size() < query.limit()) {
          readRecord(era);
        }
      }
      while (!chunks.isEmpty() && chunks.element() <= done) {
        chunks.remove();
      }
      return chunks.isEmpty() ? known : Math.min(known, chunks.element());
    }

    private void readRecord(Era era) {
      steps++;
      long last = era.revokes().last();
      Optional<Cursor.Entry> stored =
          view.records.ceiling(Postings.key(era.number(), term, known + 1));
      if (stored.isPresent()) {
        chunks.addAll(Postings.find(term, stored.get().unpacker()));
      } else if (last == view.head.position()) {
        chunks.addAll(view.head.postings().find(term));
      }
      known = Math.min(last, stored.map(entry -> entry.number).orElse(last));
    }

    boolean isIn(long chunk) {
      return !chunks.isEmpty() && chunks.element() == chunk;
    }
  }

  private final HistoryView view;
  private final BiConsumer<Chunk, Revoke> finds;
  private final int slowStepsBefore;
  private final Query query;

  /** In order of their places, and at one place, first those that have a chunk there. */
  private final Queue<Term> terms =
      new PriorityQueue<>(
          Comparator.<Term>comparingLong(term -> term.place)
              .thenComparing(term -> !term.isIn(term.place)));

  private int found;

  /** Every position up to here has been dealt with. */
  private long done;

  private int steps;
  private int checkedEra;

  PageSearch(HistoryView view, Query query, BiConsumer<Chunk, Revoke> finds) {
    this(view, query, Postings.termsFor(query), finds);
  }

  /** Finds only those matches that are filed under these terms, or share a chunk with one. */
  private PageSearch(HistoryView view, Query query, int[] under, BiConsumer<Chunk, Revoke> finds) {
    this.view = view;
    this.finds = finds;
    this.slowStepsBefore = view.slowSteps();
    this.query = query;
    Arrays.stream(under).mapToObj(Term::new).forEach(terms::add);
    this.done = query.after();
  }

  static Page page(HistoryView view, Query query, long through) {
    ReceiptBuilder receipts = new ReceiptBuilder(view);
    List<Receipt> found = new ArrayList<>();
    Long next;
    try {
      next =
          new PageSearch(view, query, (_, revoke) -> found.add(receipts.compact(revoke)))
              .runThrough(Math.min(through, view.head.position()));
    } catch (HistoryException e) {
      if (found.isEmpty()) {
        throw e;
      }
      // What comes before an unreadable part is still served, and the next page names that part.
      next = found.getLast().id();
    }
    return new Page(List.copyOf(found), next);
  }

  static OptionalLong confirmationAfter(HistoryView view, long recovery, long after, long through) {
    Query query = new Query(Query.EVERYONE, null, null, after, 1).includingHolds();
    List<Revoke> found = new ArrayList<>();
    PageSearch search =
        new PageSearch(
            view,
            query,
            Postings.termsOf(Query.EVERYONE),
            (_, step) -> {
              if (step.target().equals(Query.EVERYONE)) {
                found.add(step);
              }
            });
    search.runUntil(Math.min(through, view.head.position()), () -> !found.isEmpty());
    // Whatever else names nobody belongs to a later recovery.
    return found.stream()
        .filter(step -> step.hold() != null && step.hold().closes() == recovery)
        .mapToLong(Revoke::id)
        .findFirst();
  }

  /** Hands over a page's finds, and returns what to search after next, or null at the end. */
  @Nullable Long run() {
    return runThrough(view.head.position());
  }

  /** The same for the history up to a position. It must be the end of a request. */
  @Nullable Long runThrough(long end) {
    for (;
        done < end
            && found < query.limit()
            && steps < MAX_STEPS
            && view.slowSteps() - slowStepsBefore < MAX_SLOW_STEPS;
        steps++) {
      step(view.head.eraOfPosition(done + 1), end);
    }
    return done < end ? Long.valueOf(done) : null;
  }

  /** Hands over every find up to a position, and reads each term's records once. */
  void runToEnd(long end) {
    runUntil(end, () -> false);
  }

  private void runUntil(long end, BooleanSupplier enough) {
    while (done < end && !enough.getAsBoolean()) {
      found = 0;
      step(view.head.eraOfPosition(done + 1), end);
    }
  }

  private void step(Era era, long end) {
    PositionSpan revokes = era.revokes();
    if (!revokes.mayMatch(query) || isRuledOut(era)) {
      done = revokes.last();
      return;
    }
    // Where part of the index is lost, every chunk is read.
    boolean indexed = !terms.isEmpty() && !view.head.mayLackIndex(era.number());
    long candidate = indexed ? nextCandidate(era) : done + 1;
    if (candidate > end || (indexed && !terms.element().isIn(candidate))) {
      done = candidate;
      return;
    }
    PositionSpan zone =
        query.from() == null && query.until() == null ? revokes : zone(era, candidate);
    if (zone.mayMatch(query)) {
      examine(view.chunkFrom(candidate));
    } else {
      done = zone.last();
    }
  }

  private boolean isRuledOut(Era era) {
    boolean entering = era.number() != checkedEra;
    checkedEra = era.number();
    return entering
        && (view.records.lacksCase(era, query.caseReference())
            || view.records.lacksAll(era, terms.stream().mapToInt(each -> each.term).toArray()));
  }

  /** Moves on only the terms that the search has passed, since there may be thousands. */
  private long nextCandidate(Era era) {
    while (terms.element().place <= done) {
      Term passed = terms.remove();
      passed.place = passed.next(era);
      terms.add(passed);
    }
    return terms.element().place;
  }

  private PositionSpan zone(Era era, long position) {
    PositionSpan unstored = view.head.zone();
    if (position >= unstored.first()) {
      return unstored;
    }
    Key key = Key.of(era.number(), Key.Kind.ZONE, position);
    return PositionSpan.unpack(
        view.records.ceiling(key).orElseThrow(() -> RecordLookup.lacks(key)).unpacker());
  }

  private void examine(Chunk chunk) {
    for (Revoke revoke : chunk.revokes()) {
      if (revoke.id() > done && found < query.limit()) {
        done = revoke.id();
        if (query.matches(revoke)) {
          found++;
          finds.accept(chunk, revoke);
        }
      }
    }
  }
}
