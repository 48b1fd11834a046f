package io.fenceline.client;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the caller wants, which may take several exchanges with several nodes. */
interface Call {
  /** Each kind has a queue and a window of its own, and they are sent in this order. */
  enum Kind {
    /** A revoke that has yet to be accepted. Access goes on until it is. */
    REVOKE,
    /** An accepted revoke's wait for its receipt. */
    WAIT,
    GRANT,
    LOOKUP,
    OTHER
  }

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

  /** It may change as the call goes on. Any thread may ask. */
  Kind kind();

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

  /** Whether it is worth holding back for company, at a node that takes groups of grants. */
  default boolean gathers() {
    return false;
  }

  /** A try was refused for overload, and so has changed nothing. */
  default void turnedAway() {}

  /** Whether each of its attempts goes on the call stream. */
  default boolean isAlwaysALine() {
    return false;
  }

  /** Whether a revoke of it has been accepted, and so is not sent again. */
  default boolean isAccepted() {
    return kind() == Kind.WAIT;
  }
}
