package io.fenceline.receipt;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A C2SP signed note. Signatures by other keys, such as a witness's, are passed over. */
record Note(String text, List<Signature> signatures) {
  /** One signature line. Its bytes are the key's id and then the signature itself. */
  record Signature(String keyName, String keyId, String base64) {
    String line() {
      return DASH + keyName + " " + base64 + "\n";
    }

    /** Whether it has the length of a witness's Ed25519 cosignature. */
    boolean isCosignature() {
      return Encodings.fromBase64(base64, "a signature").length == COSIGNED_BYTES;
    }
  }

  /** The standard asks for a limit, of at least 16. */
  private static final int MAX_SIGNATURES = 100;

  private static final String DASH = "\u2014 ";
  private static final Pattern SIGNATURE_LINE =
      Pattern.compile(DASH + "([^+\\s]+) (\\S+)", Pattern.UNICODE_CHARACTER_CLASS);
  private static final int ID_BYTES = 4;
  private static final int SIGNED_BYTES = ID_BYTES + 64;
  private static final int COSIGNED_BYTES = SIGNED_BYTES + Long.BYTES;

  static String sign(String text, SigningKey key) {
    return text + "\n" + line(key.publicKey(), new byte[0], key.sign(Encodings.utf8(text)));
  }

  /** A witness's signature line, as C2SP tlog-cosignature has it for Ed25519. */
  static String cosignature(String text, SigningKey key, Instant time) {
    long seconds = time.getEpochSecond();
    return line(
        key.publicKey().asWitness(),
        ByteBuffer.allocate(Long.BYTES).putLong(seconds).array(),
        key.sign(timestamped(text, seconds)));
  }

  private static String line(VerifierKey key, byte[] time, byte[] signature) {
    byte[] signed =
        ByteBuffer.allocate(SIGNED_BYTES + time.length)
            .put(HexFormat.of().parseHex(key.id()))
            .put(time)
            .put(signature)
            .array();
    return new Signature(key.name(), key.id(), Encodings.base64(signed)).line();
  }

  private static byte[] timestamped(String text, long seconds) {
    return Encodings.utf8("cosignature/v1\ntime " + seconds + "\n" + text);
  }

  static Note parse(String note) {
    int end = note.lastIndexOf("\n\n") + 1;
    if (end == 0 || !note.endsWith("\n") || note.chars().anyMatch(c -> c < ' ' && c != '\n')) {
      throw new IllegalArgumentException("a signed note must be text, a blank line and signatures");
    }
    List<String> lines = note.substring(end + 1).lines().limit(MAX_SIGNATURES + 1).toList();
    if (lines.isEmpty() || lines.size() > MAX_SIGNATURES) {
      throw new IllegalArgumentException(
          "a signed note has 1 to " + MAX_SIGNATURES + " signatures");
    }
    return new Note(note.substring(0, end), lines.stream().map(Note::signature).toList());
  }

  /** True if the key has signed, and no signature in its name and with its id is false. */
  boolean isSignedBy(VerifierKey key) {
    return names(key) && linesOf(key).stream().allMatch(each -> holds(each, key));
  }

  /** Whether a line claims to be this key's. */
  boolean names(VerifierKey key) {
    return !linesOf(key).isEmpty();
  }

  /** When the witness cosigned, if it has, and no line in its name and with its id is false. */
  Optional<Instant> cosignedAt(VerifierKey witness) {
    Optional<Instant> time = Optional.empty();
    for (Signature each : linesOf(witness)) {
      byte[] signed = Encodings.fromBase64(each.base64(), COSIGNED_BYTES, "a cosignature");
      long seconds = ByteBuffer.wrap(signed).getLong(ID_BYTES);
      byte[] signature = Arrays.copyOfRange(signed, ID_BYTES + Long.BYTES, COSIGNED_BYTES);
      if (seconds <= 0
          || seconds > Instant.MAX.getEpochSecond()
          || !witness.verifies(timestamped(text, seconds), signature)) {
        return Optional.empty();
      }
      time = Optional.of(Instant.ofEpochSecond(seconds));
    }
    return time;
  }

  private List<Signature> linesOf(VerifierKey key) {
    String id = key.id();
    return signatures.stream()
        .filter(each -> each.keyName().equals(key.name()) && each.keyId().equals(id))
        .toList();
  }

  private boolean holds(Signature signature, VerifierKey key) {
    byte[] signed = Encodings.fromBase64(signature.base64(), SIGNED_BYTES, "a signature");
    return key.verifies(Encodings.utf8(text), Arrays.copyOfRange(signed, ID_BYTES, SIGNED_BYTES));
  }

  private static Signature signature(String text) {
    Matcher line = SIGNATURE_LINE.matcher(text);
    byte[] signed =
        line.matches() ? Encodings.fromBase64(line.group(2), "a signature") : new byte[0];
    if (signed.length <= ID_BYTES) {
      throw new IllegalArgumentException("a signature line must be a dash, a name and a signature");
    }
    return new Signature(
        line.group(1), HexFormat.of().formatHex(signed, 0, ID_BYTES), line.group(2));
  }
}
