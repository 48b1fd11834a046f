package io.fenceline.log.affected;

import io.fenceline.history.History;
import io.fenceline.history.Query;
import io.fenceline.log.ledger.GrantSampler.Sample;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.ListStatement.Counted;
import io.fenceline.receipt.ListStatement.Kind;
import io.fenceline.receipt.ListStatement.Place;
import io.fenceline.receipt.ListStatement.Subject;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Works out the rows of a list from one place on, by receipt and then by patient. They depend only
 * on the receipts, so every node finds the same ones, however far it has got with later entries.
 */
final class PageMaker {
  private static final Target ANY = new Target("", "", "");

  private final History history;
  private final Samples samples;
  private final Consumer<AffectedGrant> rows;
  private final BooleanSupplier enough;
  private Counted counted;

  /** It asks whether it has {@code enough} after each patient, so a page always gets further. */
  PageMaker(
      History history,
      Samples samples,
      Counted before,
      Consumer<AffectedGrant> rows,
      BooleanSupplier enough) {
    this.history = history;
    this.samples = samples;
    this.counted = before;
    this.rows = rows;
    this.enough = enough;
  }

  /** How many grants a receipt says that it ended or stopped. Release 0.1.0 did not count. */
  static @Nullable Integer count(Revoke receipt) {
    HoldStep hold = receipt.hold();
    if (hold != null && hold.action() == HoldStep.Action.HOLD) {
      return hold.covered();
    }
    return receipt.known() ? receipt.ended() : Integer.valueOf(0);
  }

  Counted counted() {
    return counted;
  }

  /**
   * Returns where the list goes on, or null at its end.
   *
   * @param until it stops there at the latest
   */
  @Nullable Place run(Subject of, Place from, @Nullable Place until) {
    long last =
        until == null
            ? of.through()
            : Math.min(of.through(), until.receipt() - (until.patient().isEmpty() ? 1 : 0));
    for (Long after = from.receipt() - 1; after != null && after < last; ) {
      List<Revoke> receipts = new ArrayList<>();
      int limit = of.kind() == Kind.CASE ? Query.MAX_LIMIT : 1;
      Query query = new Query(ANY, of.caseReference(), null, null, after, limit);
      after =
          history.revokes(
              of.kind() == Kind.HOLD ? query.includingHolds() : query, of.through(), receipts::add);
      receipts.removeIf(receipt -> receipt.id() > last);
      Place stopped = run(receipts, from, until);
      if (stopped != null) {
        return stopped.receipt() > of.through() ? null : stopped;
      }
      if (after != null && after < last && enough.getAsBoolean()) {
        return new Place(after + 1, "");
      }
    }
    return until == null ? null : new Place(last + 1, "");
  }

  /** Returns where it stopped, or null if it went through them all. */
  private @Nullable Place run(List<Revoke> receipts, Place from, @Nullable Place until) {
    Deque<Sample> ahead = new ArrayDeque<>();
    for (int i = 0; i < receipts.size(); i++) {
      Revoke receipt = receipts.get(i);
      Target target = EarlierEpochs.canonical(receipt.target());
      if (needsRow(receipt)) {
        if (ahead.isEmpty()) {
          ahead.addAll(samples.ofFirst(rowsNeeded(receipts.subList(i, receipts.size()))));
        }
        new EarlierEpochs(history, receipt).rowsOf(ahead.remove()).forEach(rows);
      } else if (isItsOwnList(receipt)) {
        rows.accept(
            new AffectedGrant(receipt.id(), target.patient(), target.app(), target.scope(), false));
      } else if (!isEmpty(receipt)) {
        String after = receipt.id() == from.receipt() ? from.patient() : "";
        String through = until != null && until.receipt() == receipt.id() ? until.patient() : null;
        String stopped =
            walk(target.app(), after, through, new EarlierEpochs(history, receipt)::rowsOf);
        if (stopped != null) {
          return new Place(receipt.id(), stopped);
        }
      }
      counted = counted.plus(count(receipt));
      if (enough.getAsBoolean()) {
        return new Place(receipt.id() + 1, "");
      }
    }
    return null;
  }

  /** Goes through an app's patients. Returns the last that it dealt with, or null at their end. */
  @Nullable String walk(
      String app,
      String after,
      @Nullable String through,
      Function<Sample, List<AffectedGrant>> rowsOf) {
    Samples.Walk walk = samples.walk(app, through);
    for (String last = after; ; ) {
      Samples.Stretch stretch = walk.after(last);
      for (Sample sample : stretch.samples()) {
        rowsOf.apply(sample).forEach(rows);
        if (enough.getAsBoolean()) {
          return sample.patient();
        }
      }
      if (stretch.last() == null) {
        return through;
      }
      last = stretch.last();
      if (enough.getAsBoolean()) {
        return last;
      }
    }
  }

  private static boolean isEmpty(Revoke receipt) {
    return Integer.valueOf(0).equals(count(receipt));
  }

  private static boolean isItsOwnList(Revoke receipt) {
    return !receipt.target().scope().isEmpty() && Integer.valueOf(1).equals(count(receipt));
  }

  private static boolean needsRow(Revoke receipt) {
    return !receipt.target().patient().isEmpty() && !isEmpty(receipt) && !isItsOwnList(receipt);
  }

  private static List<io.fenceline.protocol.pb.Target> rowsNeeded(List<Revoke> receipts) {
    return receipts.stream()
        .filter(PageMaker::needsRow)
        .map(receipt -> EarlierEpochs.canonical(receipt.target()))
        .map(target ->
            io.fenceline.protocol.pb.Target.newBuilder()
                .setPatient(target.patient())
                .setApp(target.app())
                .setScope(target.scope())
                .build())
        .toList();
  }
}
