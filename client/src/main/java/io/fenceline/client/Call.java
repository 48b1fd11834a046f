package io.fenceline.client;

/** What the caller wants, which may take several exchanges with several nodes. */
interface Call {
  /** What to send now. It is asked again after a reply that left the call unfinished. */
  Exchange next();

  /** Takes a successful reply, or one line of it. */
  void received(byte[] document);

  boolean finished();

  void fail(RuntimeException cause);

  /** What the caller should know if no answer comes. */
  default String ifUnanswered() {
    return "it is safe to ask again";
  }
}
