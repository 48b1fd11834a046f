package io.fenceline.raft;

import java.io.IOException;

/** Stored data is not what was written. Any other failure of a disk is a plain IOException. */
final class DamageException extends IOException {
  DamageException(String message) {
    super(message);
  }

  DamageException(String message, Throwable cause) {
    super(message, cause);
  }
}
