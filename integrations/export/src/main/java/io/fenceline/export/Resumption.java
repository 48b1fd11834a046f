package io.fenceline.export;

import io.fenceline.data.Ticketed;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader wants an export to go on. It names the last record that it has by its hash: a
 * position would pass over valid records once revoked ones before them had been purged.
 */
final class Resumption {
  static final String HEADER = "fenceline-resume-after";

  /** Its message is for the reader. */
  static final class Impossible extends IOException {
    Impossible(String message) {
      super(message);
    }
  }

  private byte @Nullable [] sought;

  /** The header's value, or null to start at the beginning. */
  Resumption(@Nullable String hash) {
    sought = hash == null || !isValid(hash) ? null : HexFormat.of().parseHex(hash);
  }

  static boolean isValid(String hash) {
    return hash.matches("\\p{XDigit}{64}");
  }

  boolean isSeeking() {
    return sought != null;
  }

  /** The index after the record that was sought, or the size if it is not among these. */
  int seek(List<Ticketed<byte[]>> records) {
    MessageDigest digest = sha256();
    for (int i = 0; i < records.size(); i++) {
      if (Arrays.equals(sought, digest.digest(records.get(i).uncheckedValue()))) {
        sought = null;
        return i + 1;
      }
    }
    return records.size();
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
