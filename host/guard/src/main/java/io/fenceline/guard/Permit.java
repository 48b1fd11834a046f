package io.fenceline.guard;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.core.NestedPermit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An open effect. While it is open, the receipt of any revoke of its tickets waits for it. Any
 * thread may use or close it.
 *
 * <p>A sink, such as a file or a transaction, finds the permit that it is used in with {@link
 * #current}, and calls {@link #join} for the time in which something can land.
 */
public interface Permit extends AutoCloseable {
  /**
   * The permit of this thread's innermost {@code run}, {@code call} or {@link #makeCurrent}, or the
   * one that it has {@linkplain Guard#begin begun} for itself if that is newer, or null. It may be
   * a {@link UnitOfWork}, which holds nothing open, and stays current when a permit is begun in it.
   */
  static @Nullable Permit current() {
    return NestedPermit.current();
  }

  /**
   * Tells the watcher of each permit that becomes current on this thread, until the scope is closed
   * by any thread. It is for a sink that an effect can use without calling it, as an ORM's
   * transaction.
   */
  static Scope watch(Consumer<Permit> watcher) {
    return NestedPermit.addWatcher(watcher);
  }

  /**
   * Leaves the thread with no current permit, and {@linkplain Gate#exempt exempt} from the gate,
   * until the scope is closed. Use it inside an effect to start a thread or a process that serves
   * everyone, and carries none of the effect's data.
   */
  static Scope outside() {
    Scope noPermit = NestedPermit.outside();
    Scope exempt = Gate.exempt();
    return () -> {
      exempt.close();
      noPermit.close();
    };
  }

  /** The guard that it came from. */
  Guard guard();

  /** Its own tickets and those of the permits that it is nested in. They outlast its closing. */
  List<Ticket> tickets();

  /** Those of its tickets that a {@link UnitOfWork} has named as only a reader's. */
  default List<Ticket> readers() {
    return List.of();
  }

  /**
   * Checks {@link #tickets} again, and opens a separate permit under them, which stays open until
   * the caller closes it. This permit may have closed long ago.
   *
   * @param options what holds the new permit's deadline, and how it is aborted
   */
  default Permit join(EffectOptions options) throws Refused {
    return guard().begin(tickets(), options);
  }

  /**
   * Makes this the thread's {@linkplain #current current} permit, nested in the one that was, until
   * the same thread closes the scope. That does not close the permit.
   */
  Scope makeCurrent();

  /**
   * Adds a gentle way to abort, such as cancelling a statement, for as long as the scope is open.
   * The hook runs at most once, on another thread, when this permit or one that it is nested in is
   * or has been aborted. Meanwhile the effect's thread is interrupted only as a last resort.
   */
  Scope onAbort(Runnable hook);

  /**
   * Adds a step that runs on the effect's thread once it has returned normally, and before the
   * permit closes, such as a flush.
   *
   * @return false if the step will never run, as no {@code run} or {@code call} is in charge
   */
  boolean onFinish(Finisher step);

  /**
   * The time until the deadline. Renewals move a direct permit's deadline on while its tickets are
   * current; any other permit's is fixed.
   */
  Duration remaining();

  /**
   * Call this between the chunks of a long effect.
   *
   * @throws Refused if the effect, or one that it is nested in, should stop: a ticket is revoked,
   *     or the deadline is near
   * @throws IllegalStateException if the permit is closed
   */
  void check() throws Refused;

  /** Why the guard has aborted the effect, or null if it has not. */
  @Nullable Refused abortedBy();

  /**
   * Says that the effect may still land after {@link #close}, as when a commit got no answer. It
   * then stays open until its deadline, even if the process exits, but no longer ends the process.
   */
  void outcomeUnknown();

  /**
   * Says that this process does no more for the effect. Closing again does nothing.
   *
   * @throws java.io.UncheckedIOException if the permit covered a thread, and some of what that
   *     wrote could not be passed on. The permit is closed all the same.
   */
  @Override
  void close();

  /** Undoes a call when it is closed. */
  interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  /** The last part of an effect. */
  @FunctionalInterface
  interface Finisher {
    void finish() throws IOException, Refused;
  }
}
