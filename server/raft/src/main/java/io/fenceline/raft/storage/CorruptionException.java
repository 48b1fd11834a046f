package io.fenceline.raft.storage;

import java.io.IOException;

/** Stored data is not what was written. Any other failure of a disk is a plain IOException. */
public final class CorruptionException extends IOException {
  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }
}
