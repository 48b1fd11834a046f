package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.util.JRaftSignalHandler;

/**
 * Keeps the Raft library from taking over SIGUSR2, which the JVM uses to sample threads, and on
 * which the library would write files into the working directory. It has no switch for that, but it
 * installs nothing if one of its handlers cannot be made.
 */
public final class NoSignalHandler implements JRaftSignalHandler {
  /** Always fails. */
  public NoSignalHandler() {
    throw new UnsupportedOperationException("SIGUSR2 is left to the JVM, on purpose");
  }

  @Override
  public void handle(String signal) {
    throw new AssertionError("there is no instance");
  }
}
