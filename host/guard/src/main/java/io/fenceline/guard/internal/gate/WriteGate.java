package io.fenceline.guard.internal.gate;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.GiverLink;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.internal.core.OpenEffect;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides one write. It passes inside a direct effect, in an exempt scope, or to an output that
 * needs nothing. A declared or standard output needs only a check of the thread's tickets. Any
 * other write gets a permit of its own under those tickets, and is refused if there are none.
 */
public final class WriteGate {
  /** One write cannot be cut short, and an interrupt would close a channel that others share. */
  private static final EffectOptions ONE_WRITE = EffectOptions.DEFAULT.withAbort(() -> {});

  /** A unit of work may have more tickets than a guard can have open. */
  private static final int MAX_TICKETS_SHOWN = 1_024;

  private enum Mode {
    OFF,
    OBSERVING,
    ENFORCING
  }

  private static volatile Mode mode = Mode.OFF;

  /** Opens what holds one write under those tickets. */
  public interface Holder {
    Permit.Scope hold(Guard guard, List<Ticket> tickets) throws Refused, IOException;
  }

  /** The write had no permit at all, as opposed to one that was refused. */
  public static final class NoPermitException extends IOException {
    private static final long serialVersionUID = 1;

    private NoPermitException(String message) {
      super(message);
    }
  }

  private WriteGate() {}

  /** It never goes back to observing, since a guard's receipts have claimed more. */
  public static synchronized void turnOn(boolean observing) {
    mode = observing && mode != Mode.ENFORCING ? Mode.OBSERVING : Mode.ENFORCING;
  }

  /** For the test kit alone. A component's gate must stay, as the data in its memory does. */
  public static synchronized void turnOff() {
    mode = Mode.OFF;
  }

  public static boolean isOn() {
    return mode != Mode.OFF;
  }

  public static boolean isEnforcing() {
    return mode == Mode.ENFORCING;
  }

  /** Whether what would be refused is only reported. */
  public static boolean isObserving() {
    return mode == Mode.OBSERVING;
  }

  /** Whether this thread's writes pass, wherever they go. */
  public static boolean passesThread() {
    if (mode == Mode.OFF) {
      return true;
    }
    OpenEffect effect = OpenEffect.inProgress();
    return (effect != null && effect.isDirect() && hasAllTickets(effect)) || Exemptions.isExempt();
  }

  /** A unit of work inside or around the effect, or a permit begun in that, may have more. */
  private static boolean hasAllTickets(OpenEffect effect) {
    Permit current = Permit.current();
    if (current == null || (current.equals(effect) && effect.gainedTickets().isEmpty())) {
      return true;
    }
    Permit begun = NestedPermit.begunInside();
    Set<Ticket> held = effect.heldTickets();
    return held.containsAll(neededUnder(current))
        && (begun == null || held.containsAll(neededUnder(begun)));
  }

  /** A direct effect names the tickets of the data that it starts with. */
  private static List<Ticket> neededUnder(Permit permit) {
    return permit instanceof OpenEffect effect && effect.isDirect() && effect.isInProgressHere()
        ? union(effect.heldTickets(), effect.gainedTickets())
        : permit.tickets();
  }

  private static List<Ticket> union(Collection<Ticket> first, Collection<Ticket> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  /**
   * For a thread that does not {@linkplain #passesThread pass}.
   *
   * @return what to close when the write is over, or null if nothing holds it
   * @throws NoPermitException if the thread has no tickets
   */
  public static Permit.@Nullable Scope admit(Output output, Holder holder) throws IOException {
    if (output.isFree()) {
      if (output.need() == Output.Need.CHECK) {
        requireCurrent(output);
      }
      return null;
    }
    Permit current = Permit.current();
    List<Ticket> tickets = tickets();
    if (current == null || tickets.isEmpty()) {
      refuse(output);
      return null;
    }
    if (output.leadsToService()) {
      GiverLink.callingService();
    }
    if (isHeldByReceiver(current, output)) {
      return isEnforcing() ? () -> {} : null;
    }
    if (!isEnforcing()) {
      observe(output, current.guard(), tickets);
      return null;
    }
    try (Permit.Scope own = Permit.outside()) {
      return holder.hold(current.guard(), tickets);
    } catch (Refused | IllegalStateException | IllegalArgumentException why) {
      if (output.refuse()) {
        throw stopped(output, why);
      }
      return null;
    }
  }

  private static IOException stopped(Output output, Exception why) {
    Refusals.recordWithTickets(output.destination(), why, true);
    if (why instanceof Refused refused) {
      NestedPermit.reportIfPassing(refused);
    }
    return new IOException(why.getMessage(), why);
  }

  /**
   * What a buffer or a logger passes on was checked as it went in. To refuse it here would garble
   * other writers' bytes, or stop the log for good.
   */
  private static void requireCurrent(Output output) throws IOException {
    Exception why = objection();
    if (why == null
        || Callers.isPassingOn(output.isStandard())
        || Callers.isLogging()
        || !output.refuse()) {
      return;
    }
    if (isEnforcing()) {
      throw stopped(output, why);
    }
    Refusals.recordWithTickets(output.destination(), why, false);
  }

  /**
   * Why this thread's work may put nothing out any more. Null if it has no tickets, if they are
   * current, or if their receipts wait for it.
   */
  static @Nullable Exception objection() {
    HeldLine.Author work = unawaitedWork();
    return work == null ? null : failedCheck(work.guard(), work.tickets());
  }

  /** This thread's work, if it has tickets whose receipts do not wait for it. */
  static HeldLine.@Nullable Author unawaitedWork() {
    Permit current = Permit.current();
    if (current == null || passesThread()) {
      return null;
    }
    List<Ticket> tickets = tickets();
    boolean awaited =
        current instanceof OpenEffect effect
            && !effect.remaining().isZero()
            && effect.heldTickets().containsAll(tickets);
    return tickets.isEmpty() || awaited ? null : new HeldLine.Author(current.guard(), tickets);
  }

  static @Nullable Exception failedCheck(Guard guard, List<Ticket> tickets) {
    try (Permit.Scope own = Permit.outside()) {
      guard.check(tickets);
      return null;
    } catch (Refused | IllegalStateException | IllegalArgumentException why) {
      return why;
    }
  }

  /** Reports a write whose permit would have been refused. It holds nothing, and never throws. */
  private static void observe(Output output, Guard guard, List<Ticket> tickets) {
    Exception why = failedCheck(guard, tickets);
    if (why != null && output.refuse()) {
      Refusals.recordWithTickets(output.destination(), why, false);
    }
  }

  /** Refuses a use of an output that no permit could hold, or reports it if the gate observes. */
  public static <X extends Exception> void refuseUse(Destination destination, X why) throws X {
    if (isOn()) {
      Refusals.recordWithTickets(destination, why, isEnforcing());
    }
    if (isEnforcing()) {
      throw why;
    }
  }

  /** Those of the current permit, and of one that the thread has begun inside a unit of work. */
  public static List<Ticket> tickets() {
    Permit current = Permit.current();
    Permit begun = NestedPermit.begun();
    if (current == null || begun == null) {
      return current == null ? List.of() : neededUnder(current);
    }
    return union(neededUnder(current), neededUnder(begun));
  }

  /** Whether the thread has no tickets, and has said that it writes no patient data. */
  public static boolean isExemptAlone() {
    return Exemptions.isExempt() && tickets().isEmpty();
  }

  /**
   * The tickets that a sink's write needs.
   *
   * @throws IllegalStateException if the thread has none
   */
  public static List<Ticket> ticketsOfSink(String sink) {
    List<Ticket> tickets =
        Permit.current() instanceof OpenEffect effect ? effect.tickets() : tickets();
    if (tickets.isEmpty()) {
      throw new IllegalStateException(
          sink + " was used outside guard.run, so no ticket covers its data");
    }
    return tickets;
  }

  /** An effect that is not direct leaves its deadline to whoever gets its bytes. */
  private static boolean isHeldByReceiver(Permit current, Output output) {
    return current instanceof OpenEffect effect
        && effect.equals(OpenEffect.inProgress())
        && !effect.isDirect()
        && effect.gainedTickets().isEmpty()
        && output.destination() instanceof Destination.Address
        && !current.remaining().isZero();
  }

  /** Refuses a write for which no permit counts, unless the gate only observes. */
  public static void refuse(Output output) throws NoPermitException {
    if (isOn() && !output.isAnotherCopys() && output.refuse()) {
      Refusals.record(output.destination(), isEnforcing());
      if (isEnforcing()) {
        throw new NoPermitException(
            "the guard refused a write to %s, which had no permit. Write inside guard.run, give a task on another thread a HandOff, or declare the destination"
                .formatted(output.destination().declaration()));
      }
    }
  }

  /** Refuses any write to an output that was once written with no permit. */
  public static IOException poisoned(Output output) {
    Refusals.record(output.destination(), true);
    return new IOException(
        "the guard refused an earlier write to %s, which had no permit. Its bytes may be in a buffer, so open the output again"
            .formatted(output.destination().declaration()));
  }

  /** A {@link Holder} for a write that has landed when it returns. */
  public static Permit.Scope briefly(Guard guard, List<Ticket> tickets) throws Refused {
    return beginBriefly(guard, tickets)::close;
  }

  public static Permit beginBriefly(Guard guard, List<Ticket> tickets) throws Refused {
    return beginBriefly(guard, tickets, MAX_TICKETS_SHOWN);
  }

  static Permit beginBriefly(Guard guard, List<Ticket> tickets, int mostShown) throws Refused {
    if (tickets.size() <= mostShown) {
      return guard.begin(tickets, ONE_WRITE);
    }
    Permit permit = guard.beginForAll(ONE_WRITE);
    try {
      guard.check(tickets);
      return permit;
    } catch (Refused | RuntimeException e) {
      permit.close();
      throw e;
    }
  }
}
