package io.fenceline.guard;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An open effect. While it is open, the receipt of any revoke of its tickets waits for it. Any
 * thread may use or close it.
 */
public interface Permit extends AutoCloseable {
  /**
   * The time until the deadline. Renewals move a direct permit's deadline on while its tickets are
   * current; a receiver-enforced permit's is fixed.
   */
  Duration remaining();

  /**
   * Call this between the chunks of a long effect.
   *
   * @throws Refused if the effect should stop: a ticket is revoked, or the deadline is near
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

  /** Says that this process does no more for the effect. Closing again does nothing. */
  @Override
  void close();
}
