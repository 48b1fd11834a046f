package io.fenceline.agent;

import java.io.IOException;
import java.time.Duration;

/** A running agent. */
public interface Agent extends AutoCloseable {
  /** Returns at once; the agent connects in the background. */
  @SuppressWarnings("DoNotCallSuggester")
  static Agent start(AgentOptions options) throws IOException {
    throw new UnsupportedOperationException("not built yet");
  }

  AgentStatus status();

  boolean awaitServing(Duration timeout) throws InterruptedException;

  @Override
  void close();
}
