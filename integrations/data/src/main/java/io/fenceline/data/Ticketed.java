package io.fenceline.data;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import io.fenceline.guard.spi.Integration;
import io.fenceline.guard.spi.TaskOwner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value with the tickets of every grant that it came from. It dies with any one of them.
 *
 * <p>Holding one permits nothing. Give it to a guarded table, cache, queue or export, which checks
 * as it acts, or {@link #use} it. What is derived from it inherits its tickets.
 *
 * <p>Deriving is checked too, by the source's guard or by one that is open. Without a lease it
 * throws {@link UncheckedRefused}. For revoked data the function is not run, and the result has no
 * value: destinations leave it out as revoked, so the rest of a batch goes on.
 *
 * @param <T> the value's type
 */
public final class Ticketed<T> {
  private final List<Ticket> tickets;

  /**
   * Those of the tickets that only let an app read, and say nothing of where the data came from.
   */
  private final List<Ticket> readers;

  private final @Nullable T value;

  /** Null if any open guard of the tickets' cluster will do. */
  private final @Nullable Guard guard;

  /** Why there is no value, if there is none. */
  private final @Nullable Refused emptiedBy;

  private Ticketed(
      List<Ticket> tickets,
      List<Ticket> readers,
      @Nullable T value,
      @Nullable Guard guard,
      @Nullable Refused emptiedBy) {
    if (tickets.isEmpty()) {
      throw new IllegalArgumentException("guarded data needs at least one ticket");
    }
    this.tickets = List.copyOf(tickets);
    this.readers = readers;
    this.value = value;
    this.guard = guard;
    this.emptiedBy = emptiedBy;
  }

  /** For data entering the system, with the ticket that was held when it was obtained. */
  public static <T> Ticketed<T> of(Ticket ticket, T value) {
    return of(List.of(ticket), value);
  }

  /** For stored data, with the tickets that were stored with it. */
  public static <T> Ticketed<T> of(List<Ticket> tickets, T value) {
    return new Ticketed<>(tickets, List.of(), value, null, null);
  }

  /** Derives one value from several. The function must have no side effect. */
  public static <T, R> Ticketed<R> combine(List<Ticketed<T>> inputs, Function<List<T>, R> derive) {
    Guard guard = null;
    Refused emptiedBy = null;
    for (Ticketed<T> input : inputs) {
      guard = guard == null ? input.guard : guard;
      emptiedBy = emptiedBy == null ? input.emptiedBy : emptiedBy;
    }
    return new Ticketed<>(Tickets.of(inputs), readersOf(inputs), null, guard, emptiedBy)
        .derive(() -> derive.apply(inputs.stream().map(Ticketed::uncheckedValue).toList()));
  }

  /**
   * Derives one value from each group of inputs that share a key, leaving out the inputs that are
   * found revoked. No function may have a side effect.
   */
  public static <T, R> List<Ticketed<R>> combineBy(
      List<Ticketed<T>> inputs, Function<? super T, ?> key, Function<List<T>, R> derive) {
    Map<Object, List<Ticketed<T>>> groups = new LinkedHashMap<>();
    for (Ticketed<T> input : inputs) {
      if (input.refusal() == null) {
        Object name = key.apply(input.uncheckedValue());
        groups.computeIfAbsent(name, absent -> new ArrayList<>()).add(input);
      }
    }
    return groups.values().stream().map(group -> combine(group, derive)).toList();
  }

  /** {@link #map} for each of the inputs. */
  public static <T, R> List<Ticketed<R>> mapAll(
      List<Ticketed<T>> inputs, Function<? super T, R> derive) {
    return inputs.stream().map(input -> input.<R>map(derive)).toList();
  }

  /** Derives a value from this one. The function must have no side effect. */
  public <R> Ticketed<R> map(Function<? super T, R> derive) {
    return derive(() -> derive.apply(uncheckedValue()));
  }

  /** The same value for a reader, such as an app: it now also dies with the reader's own grant. */
  public Ticketed<T> and(Ticket reader) {
    if (tickets.contains(reader)) {
      return withReaders(readers.stream().filter(other -> !other.equals(reader)).toList());
    }
    List<Ticket> both = new ArrayList<>(tickets.size() + 1);
    both.addAll(tickets);
    both.add(reader);
    return new Ticketed<>(both, readers, value, guard, emptiedBy);
  }

  /**
   * Says which of its tickets only let an app read. The value still stops with them, but a row that
   * is stored from it outlives them, unless {@link #and} names them.
   */
  public Ticketed<T> withReaders(List<Ticket> marked) {
    List<Ticket> own = marked.stream().filter(tickets::contains).toList();
    return new Ticketed<>(tickets, own, value, guard, emptiedBy);
  }

  /** Stands for a value that could not be had, because of that revoke. */
  public static <T> Ticketed<T> revoked(Refused why) {
    return new Ticketed<>(
        List.of(Objects.requireNonNull(why.ticket())), List.of(), null, null, why);
  }

  /** For a source of data: has this guard check whatever is derived from the value. */
  public Ticketed<T> checkedBy(Guard checker) {
    return new Ticketed<>(tickets, readers, value, Objects.requireNonNull(checker), emptiedBy);
  }

  /** Hands the value over as a direct effect, which must be over when {@code effect} returns. */
  public <X extends Exception> void use(Guard checker, Guard.HandOver<? super T, X> effect)
      throws Refused, X {
    checker.<X>run(
        tickets,
        EffectOptions.DEFAULT,
        permit -> {
          TaskOwner owner = TaskOwner.of(permit);
          if (owner != null) {
            owner.dataHandedOver(ticketsToStore());
          }
          effect.accept(uncheckedValue());
        });
  }

  /** Whether it can be dropped already. False permits nothing. */
  public boolean isKnownRevoked(Guard checker) {
    return isEmptied() || !checker.findRevoked(tickets).isEmpty();
  }

  public List<Ticket> tickets() {
    return tickets;
  }

  /** Those of its tickets that {@link #withReaders} has named. */
  public List<Ticket> readers() {
    return readers;
  }

  /** The tickets for a stored row. It gets a reader's only if the value has no other source. */
  public List<Ticket> ticketsToStore() {
    return readers.containsAll(tickets) ? tickets : ticketsOfData();
  }

  /**
   * For a destination that makes the check itself. Anywhere else, this bypasses revocation.
   *
   * @throws UncheckedRefused if the value was never derived, because its input was revoked
   */
  @SuppressWarnings("NullAway") // It is null only if it was emptied, or if T allows null.
  public T uncheckedValue() {
    if (emptiedBy != null) {
      throw emptiedBy.unchecked();
    }
    return value;
  }

  /** Leaves the value out, so that it is safe to log. */
  @Override
  public String toString() {
    return "Ticketed" + tickets;
  }

  boolean isEmptied() {
    return emptiedBy != null;
  }

  private List<Ticket> ticketsOfData() {
    return readers.isEmpty()
        ? tickets
        : tickets.stream().filter(ticket -> !readers.contains(ticket)).toList();
  }

  /** A ticket under which any input's data came is no longer just a reader's. */
  private static <T> List<Ticket> readersOf(List<Ticketed<T>> inputs) {
    Set<Ticket> marked = new LinkedHashSet<>();
    inputs.forEach(input -> marked.addAll(input.readers));
    if (!marked.isEmpty()) {
      inputs.forEach(input -> input.ticketsOfData().forEach(marked::remove));
    }
    return List.copyOf(marked);
  }

  private <R> Ticketed<R> derive(Supplier<R> function) {
    Refused revoked = refusal();
    return new Ticketed<>(
        tickets, readers, revoked == null ? function.get() : null, guard, revoked);
  }

  /** The revoke that forbids a look at the value, or null if one is allowed now. */
  private @Nullable Refused refusal() {
    try {
      Guard checker = guard != null ? guard : Integration.guardFor(tickets.get(0));
      if (checker != null && emptiedBy == null) {
        checker.check(tickets);
      }
      return emptiedBy;
    } catch (Refused refused) {
      if (refused.reason() == Refused.Reason.REVOKED) {
        return refused;
      }
      throw refused.unchecked();
    }
  }
}
