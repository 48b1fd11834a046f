package io.fenceline.drill.driver;

import io.fenceline.checker.IdSet;
import io.fenceline.checker.Line;
import io.fenceline.drill.workload.Names;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Outcome;
import io.fenceline.receipt.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Turns receipts into lines of the history. */
final class Receipts {
  /** The components that a receipt shows as fenced, by cause. */
  record Fenced(IdSet barred, IdSet exited, IdSet released, IdSet leaseExpired, int repeats) {
    static final Fenced NONE = new Fenced(IdSet.EMPTY, IdSet.EMPTY, IdSet.EMPTY, IdSet.EMPTY, 0);

    static Fenced among(List<Component> components) {
      return components.isEmpty()
          ? NONE
          : new Fenced(
              numbers(components, c -> c.cause() == Cause.BARRED),
              numbers(components, c -> c.cause() == Cause.EXITED),
              numbers(components, c -> c.cause() == Cause.RELEASED),
              numbers(components, c -> c.cause() == Cause.LEASE_EXPIRED),
              repeats(components));
    }

    private static int repeats(List<Component> components) {
      List<String> fenced =
          components.stream()
              .filter(c -> c.cause() != null && c.cause() != Cause.BLOCKED_AT_HOST)
              .map(c -> c.name() + " " + c.cause())
              .toList();
      return fenced.size() - Set.copyOf(fenced).size();
    }
  }

  private Receipts() {}

  static Line completed(Request request, Receipt receipt, Fenced fenced) {
    return new Line.Completed(
        request.completedAt,
        request.number(),
        Moment.micros(receipt.requested().earliest()),
        Moment.micros(receipt.accepted().latest()),
        Moment.micros(receipt.lastStale()),
        receipt.registryVersion(),
        receipt.counts().total(),
        receipt.counts().acknowledged(),
        fenced.barred(),
        fenced.exited(),
        fenced.released(),
        fenced.leaseExpired(),
        fenced.repeats(),
        receipt.counts().blocked());
  }

  static Line inFull(long at, Request request, Receipt receipt, String problem) {
    List<Component> all = componentsOf(receipt);
    IdSet blocked = numbers(all, c -> c.cause() == Cause.BLOCKED_AT_HOST);
    IdSet otherwise = numbers(all, c -> c.cause() != null && c.cause() != Cause.BLOCKED_AT_HOST);
    return new Line.FullReceipt(
        at,
        request.number(),
        numbers(all, c -> c.outcome() == Outcome.ACKNOWLEDGED),
        numbers(all, c -> c.outcome() == Outcome.FENCED),
        numbers(all, c -> c.outcome() == Outcome.PENDING),
        problem,
        blocked,
        IdSet.of(blocked.stream().filter(otherwise::contains)));
  }

  static Line missing(long at, Request request) {
    return new Line.FullReceipt(
        at,
        request.number(),
        IdSet.EMPTY,
        IdSet.EMPTY,
        IdSet.EMPTY,
        "the log no longer has it",
        IdSet.EMPTY,
        IdSet.EMPTY);
  }

  static List<Component> componentsOf(Receipt full) {
    return Objects.requireNonNullElse(full.components(), List.of());
  }

  private static IdSet numbers(List<Component> components, Predicate<Component> wanted) {
    return IdSet.of(
        components.stream().filter(wanted).mapToInt(c -> Names.componentNumber(c.name())));
  }
}
