package io.fenceline.receipt;

import org.jspecify.annotations.Nullable;

/** The proof does not hold. The message says why, and is safe to print on a terminal. */
public final class VerificationException extends Exception {
  public VerificationException(String reason, @Nullable Throwable cause) {
    super(Printable.of(reason), cause);
  }
}
