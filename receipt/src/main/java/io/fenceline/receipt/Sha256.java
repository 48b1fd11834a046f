package io.fenceline.receipt;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The one hash function of receipts. */
public final class Sha256 {
  public static final int BYTES = 32;

  /** For a hash that one method begins and ends. Making a digest costs as much as using it. */
  static final ThreadLocal<MessageDigest> OF_THREAD = ThreadLocal.withInitial(Sha256::start);

  private Sha256() {}

  public static MessageDigest start() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
