package io.fenceline.guard.internal.shm;

import java.io.IOException;

/** A table or a slot does not hold what was written to it. */
public final class DamagedFileException extends IOException {
  public DamagedFileException(String message) {
    super(message);
  }
}
