package io.fenceline.data;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Acts on a batch of items so that one revoked item does not fail the others. */
public final class Batches {
  /** The most items in one attempt. */
  public static final int MAX_ITEMS = 500;

  /** Keeps an attempt's permit well within the guard's limit, unless one item alone has more. */
  private static final int MAX_TICKETS = 2_000;

  private Batches() {}

  /** Acts on all the items under one permit, or throws having acted on none. */
  @FunctionalInterface
  public interface Attempt<T, X extends Exception> {
    void perform(List<Ticketed<T>> items) throws Refused, X;
  }

  /**
   * Attempts the items that are not revoked, in order and at most {@link #MAX_ITEMS} at a time. An
   * attempt that meets a new revoke is repeated without the items that it covers.
   *
   * @return the indexes of the items that were left out as revoked
   * @throws Refused if the lease expired; earlier attempts stand
   */
  public static <T, X extends Exception> BitSet skippingRevoked(
      Guard guard, List<Ticketed<T>> items, Attempt<T, X> attempt) throws Refused, X {
    BitSet skipped = new BitSet();
    for (int from = 0; from < items.size(); ) {
      int first = from;
      from = endOfPart(items, from);
      attemptPart(guard, items.subList(first, from), attempt).stream()
          .forEach(index -> skipped.set(first + index));
    }
    return skipped;
  }

  private static int endOfPart(List<? extends Ticketed<?>> items, int from) {
    int last = Math.min(items.size(), from + MAX_ITEMS);
    int tickets = 0;
    for (int end = from; end < last; end++) {
      tickets += items.get(end).tickets().size();
      if (tickets > MAX_TICKETS && end > from) {
        return end;
      }
    }
    return last;
  }

  /**
   * The items whose tickets are current at this moment, to be handed to code in this process.
   *
   * @throws Refused if the lease expired
   */
  public static <T> List<Ticketed<T>> current(Guard guard, List<Ticketed<T>> items) throws Refused {
    guard.requireLease();
    Attempt<T, RuntimeException> check = part -> guard.check(Tickets.of(part));
    return without(items, skippingRevoked(guard, items, check));
  }

  /** The indexes of the items that are known to be revoked. The others are permitted nothing. */
  public static BitSet findRevoked(Guard guard, List<? extends Ticketed<?>> items) {
    BitSet revoked = find(items, guard::findRevoked);
    for (int i = 0; i < items.size(); i++) {
      if (items.get(i).isEmptied()) {
        revoked.set(i);
      }
    }
    return revoked;
  }

  /** The indexes of the items that are known to be on hold, and not to be revoked. Keep those. */
  public static BitSet findHeld(Guard guard, List<? extends Ticketed<?>> items) {
    BitSet held = find(items, guard::findHeld);
    if (!held.isEmpty()) {
      held.andNot(findRevoked(guard, items));
    }
    return held;
  }

  /** The indexes of the items of which the search finds a ticket. */
  private static BitSet find(
      List<? extends Ticketed<?>> items, Function<List<Ticket>, BitSet> search) {
    List<Ticket> tickets = new ArrayList<>(items.size());
    for (Ticketed<?> item : items) {
      List<Ticket> own = item.tickets();
      for (int i = 0; i < own.size(); i++) {
        tickets.add(own.get(i));
      }
    }
    BitSet foundTickets = search.apply(tickets);
    BitSet found = new BitSet();
    int first = 0;
    for (int i = 0; first < foundTickets.length(); i++) {
      int end = first + items.get(i).tickets().size();
      found.set(i, foundTickets.nextSetBit(first) < end);
      first = end;
    }
    return found;
  }

  /** The items whose indexes are not in the set. */
  public static <T> List<T> without(List<T> items, BitSet indexes) {
    if (indexes.isEmpty()) {
      return new ArrayList<>(items);
    }
    List<T> rest = new ArrayList<>(items.size());
    for (int i = indexes.nextClearBit(0); i < items.size(); i = indexes.nextClearBit(i + 1)) {
      rest.add(items.get(i));
    }
    return rest;
  }

  private static <T, X extends Exception> BitSet attemptPart(
      Guard guard, List<Ticketed<T>> items, Attempt<T, X> attempt) throws Refused, X {
    BitSet revoked = findRevoked(guard, items);
    while (revoked.cardinality() < items.size()) {
      try {
        attempt.perform(without(items, revoked));
        break;
      } catch (Refused refused) {
        BitSet revokedNow = findRevoked(guard, items);
        revokedNow.or(revoked);
        if (refused.reason() != Refused.Reason.REVOKED || revokedNow.equals(revoked)) {
          throw refused;
        }
        revoked = revokedNow;
      }
    }
    return revoked;
  }
}
