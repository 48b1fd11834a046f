package io.fenceline.client;

import java.util.function.Consumer;

/** What the caller wants, which may take several exchanges with several nodes. */
interface Call {
  /**
   * One try. Tries may overlap, and answer in any order.
   *
   * @param reader takes the successful reply, or each line of it
   */
  record Attempt(Exchange exchange, Consumer<Document> reader) {}

  /** What to send now. It is asked again after a reply that left the call unfinished. */
  Attempt next();

  boolean finished();

  /** What it keeps in memory to send. Any thread may ask. */
  int bodyBytes();

  /** Whether it goes ahead of other calls that wait for room at a node. */
  default boolean isUrgent() {
    return false;
  }

  void fail(RuntimeException cause);

  /** What the caller should know if no answer comes. */
  default String ifUnanswered() {
    return "it is safe to ask again";
  }
}
