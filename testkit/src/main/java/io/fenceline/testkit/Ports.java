package io.fenceline.testkit;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds loopback ports for servers that must know theirs before they start. */
public final class Ports {
  /** Below the ephemeral range, so that no outgoing connection takes one during a restart. */
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(10_000, 31_000));

  private Ports() {}

  /** A port that is free now, and that this JVM has not been given before. */
  public static int free() throws IOException {
    while (true) {
      try (var probe =
          new ServerSocket(NEXT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
        return probe.getLocalPort();
      } catch (BindException taken) {
        // Try the next.
      }
    }
  }
}
