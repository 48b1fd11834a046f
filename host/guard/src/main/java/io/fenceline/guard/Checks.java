package io.fenceline.guard;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.core.OpenEffect;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of {@link Guard}'s default methods that an interface cannot keep to itself. */
final class Checks {
  /** An effect that is over as soon as it is checked, so it needs no timer and no receiver. */
  static final EffectOptions MOMENT =
      EffectOptions.receiverEnforced(Duration.ofMillis(1)).withReceiverClock().withAbort(() -> {});

  private static final int TICKETS_AT_ONCE = 128;

  private Checks() {}

  static void check(Guard guard, List<Ticket> tickets) throws Refused {
    if (tickets.isEmpty()) {
      guard.requireLease();
    }
    for (int from = 0; from < tickets.size(); from += TICKETS_AT_ONCE) {
      int to = Math.min(tickets.size(), from + TICKETS_AT_ONCE);
      guard.begin(tickets.subList(from, to), MOMENT).close();
    }
  }

  static <T extends @Nullable Object, X extends Exception> T callAndClose(
      Guard guard, Permit permit, EffectOptions options, Guard.Call<T, X> effect)
      throws Refused, X {
    try (permit) {
      try {
        return guard.<T, X>perform(permit, effect);
      } catch (Exception | Error failure) {
        if (options.enforcement() != Enforcement.KERNEL_TIMER) {
          permit.outcomeUnknown();
        }
        throw failure;
      }
    }
  }

  /** The refusal that an effect's failure comes down to, or null. */
  static @Nullable Refused refusalBehind(Throwable failure, Permit permit) {
    Refused abort = permit.abortedBy();
    Refused refused = null;
    if (abort != null && failure instanceof Exception) {
      refused = abort.explaining(failure);
    } else if (failure instanceof Refused
        || failure instanceof UncheckedRefused
        || failure instanceof IOException
        || failure instanceof UncheckedIOException) {
      refused = Refused.find(failure);
    }
    if (permit instanceof OpenEffect open) {
      if (refused != null) {
        open.failed(refused);
      }
      if (abort == null && !open.doubtedTickets().isEmpty()) {
        requireOwn(Refused.find(failure), open);
      }
    }
    return refused;
  }

  /** A caller that was told of a revoke would drop its job, which may be a valid patient's. */
  private static void requireOwn(@Nullable Refused why, OpenEffect effect) {
    Ticket revoked = why == null ? null : why.ticket();
    if (revoked != null && effect.doubtedTickets().contains(revoked)) {
      throw new IllegalStateException(
          "refused an effect's output, which may hold the value of an earlier guard.call whose"
              + " ticket has been revoked. If it holds none, give each patient a Work.begin, or"
              + " make the earlier effect with guard.run");
    }
  }
}
