package io.fenceline.client;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the caller wants, which may take several exchanges with several nodes. */
interface Call {
  /**
   * One try. Tries may overlap, and answer in any order.
   *
   * @param reader takes the JSON of the successful reply, or of each line of it
   */
  record Attempt(Exchange exchange, Consumer<byte[]> reader) {}

  /** What to send now. It is asked again after a reply that left the call unfinished. */
  Attempt next();

  boolean finished();

  /** What it keeps in memory to send. Any thread may ask. */
  int bodyBytes();

  /** Whether it is a revoke that has yet to be accepted, which has a queue and a window apart. */
  default boolean isUrgent() {
    return false;
  }

  void fail(RuntimeException cause);

  /** Fails it because no answer came, with what the caller should know then. */
  default void giveUp(String why) {
    fail(Problem.Kind.UNAVAILABLE.because(why + "; it is safe to ask again"));
  }

  /**
   * Smaller calls that go on in its place, or none if it goes on, or fails, as it is.
   *
   * @param refusal why it would fail; null if it would be sent again
   */
  default List<Call> parts(@Nullable Problem refusal) {
    return List.of();
  }

  /** One call that does this one's work and then the other's, or null if there is none. */
  default @Nullable Call with(Call next) {
    return null;
  }

  /** Whether each of its attempts goes on the call stream. */
  default boolean isAlwaysALine() {
    return false;
  }

  /** Whether a revoke of it has been accepted, and so is not sent again. */
  default boolean isAccepted() {
    return onlyWaits();
  }

  /** Whether it only waits for a receipt by now, which takes nothing of a node's window. */
  default boolean onlyWaits() {
    return false;
  }
}
