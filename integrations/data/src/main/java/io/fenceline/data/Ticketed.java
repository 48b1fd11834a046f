package io.fenceline.data;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A value with the tickets of every grant that it came from. It dies with any one of them.
 *
 * <p>Holding one permits nothing. Give it to a guarded table, cache, queue or export, which checks
 * as it acts, or {@link #use} it. What is derived from it inherits its tickets.
 *
 * @param <T> the value's type
 */
public final class Ticketed<T> {
  private final List<Ticket> tickets;
  private final T value;

  private Ticketed(List<Ticket> tickets, T value) {
    if (tickets.isEmpty()) {
      throw new IllegalArgumentException("guarded data needs at least one ticket");
    }
    this.tickets = List.copyOf(tickets);
    this.value = value;
  }

  /** For data entering the system, with the ticket that was held when it was obtained. */
  public static <T> Ticketed<T> of(Ticket ticket, T value) {
    return new Ticketed<>(List.of(ticket), value);
  }

  /** For stored data, with the tickets that were stored with it. */
  public static <T> Ticketed<T> of(List<Ticket> tickets, T value) {
    return new Ticketed<>(tickets, value);
  }

  /** Derives one value from several. The function must have no side effect. */
  public static <T, R> Ticketed<R> combine(List<Ticketed<T>> inputs, Function<List<T>, R> derive) {
    return new Ticketed<>(
        Tickets.of(inputs), derive.apply(inputs.stream().map(input -> input.value).toList()));
  }

  /**
   * Derives one value from each group of inputs that share a key. No function may have a side
   * effect.
   */
  public static <T, R> List<Ticketed<R>> combineBy(
      List<Ticketed<T>> inputs, Function<? super T, ?> key, Function<List<T>, R> derive) {
    Map<Object, List<Ticketed<T>>> groups = new LinkedHashMap<>();
    for (Ticketed<T> input : inputs) {
      groups.computeIfAbsent(key.apply(input.value), _ -> new ArrayList<>()).add(input);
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
    return new Ticketed<>(tickets, derive.apply(value));
  }

  /** Hands the value over as a direct effect, which must be over when {@code effect} returns. */
  public <X extends Exception> void use(Guard guard, Guard.HandOver<? super T, X> effect)
      throws Refused, X {
    guard.<X>run(tickets, EffectOptions.DEFAULT, permit -> effect.accept(value));
  }

  /** Whether it can be dropped already. False permits nothing. */
  public boolean isKnownRevoked(Guard guard) {
    return !guard.findRevoked(tickets).isEmpty();
  }

  public List<Ticket> tickets() {
    return tickets;
  }

  /** For a destination that makes the check itself. Anywhere else, this bypasses revocation. */
  public T uncheckedValue() {
    return value;
  }

  /** Leaves the value out, so that it is safe to log. */
  @Override
  public String toString() {
    return "Ticketed" + tickets;
  }
}
