package io.fenceline.guard.internal.shm;

import java.io.IOException;

/** Backs the bytes that a table or a slot is about to grow into. */
@FunctionalInterface
public interface Storage {
  void allocate(long offset, long bytes) throws IOException;

  /** Gives up whole pages that hold only zeroes. */
  default void release(long offset, long bytes) {}
}
