package io.fenceline.export;

import java.util.concurrent.Semaphore;

/** A part of the heap, which the bytes that clients and services send must fit into. */
public final class Room {
  /** Each connection may have this much uncounted, so that large loads shut no small call out. */
  private static final int FREE_BYTES = 64 << 10;

  private final Semaphore kibibytes;

  /** Takes that fraction of the heap, as one in so many. */
  public Room(int oneIn) {
    kibibytes = new Semaphore(Math.toIntExact((Runtime.getRuntime().maxMemory() / oneIn) >> 10));
  }

  public Share share() {
    return new Share();
  }

  /** What one request or response has of it. */
  public final class Share implements AutoCloseable {
    private int held;
    private boolean wasRefused;

    private Share() {}

    /** False if there is no room for that many bytes. It then keeps what it had. */
    public synchronized boolean resize(long bytes) {
      int wanted = Math.toIntExact(Math.max(0, bytes - FREE_BYTES) >> 10);
      if (wanted < held) {
        kibibytes.release(held - wanted);
      } else if (wanted > held && !kibibytes.tryAcquire(wanted - held)) {
        wasRefused = true;
        return false;
      }
      held = wanted;
      return true;
    }

    synchronized boolean wasRefused() {
      return wasRefused;
    }

    @Override
    public void close() {
      resize(0);
    }
  }
}
