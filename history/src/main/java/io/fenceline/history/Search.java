package io.fenceline.history;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;

/** Fills one page. Each step moves past an era, a zone or a chunk, or part of one. */
final class Search {
  private static final int MAX_STEPS = 10_000;
  private static final int MAX_SLOW_STEPS = 32;

  private final Reading reading;
  private final Receipts receipts;
  private final Query query;
  private final List<Receipt> found = new ArrayList<>();

  /** Every position up to here has been dealt with. */
  private long done;

  Search(Reading reading, Query query) {
    this.reading = reading;
    this.receipts = new Receipts(reading);
    this.query = query;
    this.done = query.after();
  }

  Page page() {
    long end = reading.head.position();
    for (int steps = 0;
        done < end
            && found.size() < query.limit()
            && steps < MAX_STEPS
            && reading.slowSteps() < MAX_SLOW_STEPS;
        steps++) {
      step(reading.head.eraOfPosition(done + 1));
    }
    return new Page(List.copyOf(found), done < end ? Long.valueOf(done) : null);
  }

  private void step(Era era) {
    Span revokes = era.revokes();
    long candidate = revokes.mayMatch(query) ? candidate(era) : Long.MAX_VALUE;
    if (candidate > revokes.last()) {
      done = revokes.last();
      return;
    }
    Span zone = query.from() == null && query.until() == null ? revokes : zone(era, candidate);
    if (zone.mayMatch(query)) {
      examine(reading.chunkFrom(candidate));
    } else {
      done = zone.last();
    }
  }

  /** A position in the era's next chunk that may match, or one beyond the era. */
  private long candidate(Era era) {
    Target target = query.target();
    if (!target.patient().isEmpty()) {
      long ofPatient = indexed(era, Key.Kind.BY_PATIENT, target.patient());
      return query.namesGrants()
          ? Math.min(ofPatient, indexed(era, Key.Kind.BY_WHOLE_APP, target.app()))
          : ofPatient;
    }
    return target.app().isEmpty() ? done + 1 : indexed(era, Key.Kind.BY_APP, target.app());
  }

  private long indexed(Era era, Key.Kind index, String term) {
    return reading
        .shelves
        .ceiling(Key.indexing(era.number(), index, term, done + 1))
        .map(entry -> entry.number)
        .orElse(Long.MAX_VALUE);
  }

  private Span zone(Era era, long position) {
    Span unstored = reading.head.zone();
    if (position >= unstored.first()) {
      return unstored;
    }
    Key key = Key.of(era.number(), Key.Kind.ZONE, position);
    return Span.unpack(
        reading.shelves.ceiling(key).orElseThrow(() -> Shelves.lacks(key)).unpacker());
  }

  private void examine(Chunk chunk) {
    for (Revoke revoke : chunk.revokes()) {
      if (revoke.id() > done && found.size() < query.limit()) {
        done = revoke.id();
        if (query.matches(revoke)) {
          found.add(receipts.compact(revoke));
        }
      }
    }
  }
}
