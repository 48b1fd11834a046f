package io.fenceline.guard.internal.gate;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A line of a log or of standard output that this thread is writing under a permit of its own, or
 * for which that was refused. Hooked methods call each other, so each of them enters and leaves.
 * One line may set off others' that a handler has kept, each of which then has its own permit.
 */
public final class HeldLine {
  private static final ThreadLocal<@Nullable HeldLine> CURRENT = new ThreadLocal<>();

  /** Beyond it, a line's permit stands for every grant, so any revoke ends a stuck printer. */
  private static final int MAX_TICKETS_SHOWN = Guard.MAX_OPEN_TICKETS / 2;

  private static final EffectOptions WAITING =
      EffectOptions.receiverEnforced(Duration.ofSeconds(2)).withReceiverClock().withAbort(() -> {});

  /** The work that logged a line. */
  public record Author(Guard guard, List<Ticket> tickets) {}

  private final @Nullable HeldLine outer = CURRENT.get();
  private final Author author;
  private final boolean wasQueued;
  private @Nullable Permit permit;
  private @Nullable Exception objection;
  private int innerCalls;

  private HeldLine(Author author, boolean wasQueued) {
    this.author = author;
    this.wasQueued = wasQueued;
    try (Permit.Scope own = Permit.outside()) {
      permit = WriteGate.beginBriefly(author.guard(), author.tickets(), MAX_TICKETS_SHOWN);
    } catch (Refused why) {
      objection = why;
    } catch (IllegalStateException | IllegalArgumentException noDirectEffects) {
      permit = beginWait(author);
      objection = WriteGate.failedCheck(author.guard(), author.tickets());
    }
  }

  /** With no kill timer, receipts can only wait a while for a line that is stuck. */
  private static @Nullable Permit beginWait(Author author) {
    try (Permit.Scope own = Permit.outside()) {
      return author.guard().begin(author.tickets(), WAITING);
    } catch (Refused | IllegalStateException | IllegalArgumentException leftToTheCheck) {
      return null;
    }
  }

  /** For a line of this thread's own work. */
  public static void enter() {
    Author work =
        CURRENT.get() == null && WriteGate.isEnforcing() ? WriteGate.unawaitedWork() : null;
    if (work == null) {
      pass();
    } else {
      CURRENT.set(new HeldLine(work, false));
    }
  }

  /** For an event that has passed as its author logged it. */
  public static void enterQueued(Author author) {
    HeldLine current = CURRENT.get();
    if (current != null && current.objection == null && author.equals(current.author)) {
      pass();
    } else {
      CURRENT.set(new HeldLine(author, true));
    }
  }

  /** Enters for a call that needs no permit. */
  public static void pass() {
    HeldLine current = CURRENT.get();
    if (current != null) {
      current.innerCalls++;
    }
  }

  /** Whether the innermost call has a queued event, of which this thread's stack says nothing. */
  static boolean isAtQueuedEvent() {
    HeldLine current = CURRENT.get();
    return current != null && current.wasQueued && current.innerCalls == 0;
  }

  /** Enters for a write of this thread's work, unless it needs no permit. Then it returns null. */
  public static Permit.@Nullable Scope enterIfNeeded() {
    if (!WriteGate.isEnforcing() || WriteGate.unawaitedWork() == null) {
      return null;
    }
    enter();
    return HeldLine::leave;
  }

  public static boolean isUnderWay() {
    return CURRENT.get() != null;
  }

  public static void leave() {
    HeldLine current = CURRENT.get();
    if (current != null && current.innerCalls-- == 0) {
      CURRENT.set(current.outer);
      if (current.permit != null) {
        current.permit.close();
      }
    }
  }

  /** That of the line which this thread is writing, if it has passed or an effect holds it. */
  public static @Nullable Author author() {
    HeldLine current = CURRENT.get();
    if (current != null) {
      return current.objection == null ? current.author : null;
    }
    Permit effect = Permit.current();
    List<Ticket> tickets =
        effect == null || Exemptions.isExempt() || !WriteGate.isEnforcing()
            ? List.of()
            : WriteGate.tickets();
    return effect == null || tickets.isEmpty() ? null : new Author(effect.guard(), tickets);
  }

  /** Why this thread's line may not be written, or null. */
  static @Nullable Exception objection() {
    HeldLine current = CURRENT.get();
    return current == null || (Exemptions.isExempt() && !isAtQueuedEvent())
        ? WriteGate.objection()
        : current.objection;
  }
}
