package io.fenceline.harness;

import java.util.Random;

/** A one-way delay. As under TCP, a lost packet is sent again late, and the rest waits for it. */
public record Latency(int leastMillis, int mostMillis, double lossShare) {
  public static final Latency NONE = new Latency(0, 0, 0);

  public int drawMillis(Random random) {
    int resendMillis = random.nextDouble() < lossShare ? 200 + 2 * mostMillis : 0;
    return random.nextInt(leastMillis, mostMillis + 1) + resendMillis;
  }
}
