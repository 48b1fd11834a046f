package io.fenceline.receipt;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A C2SP signed note. Signatures by other keys, such as a witness's, are passed over. */
record Note(String text, List<Signature> signatures) {
  /** One signature line. Its bytes are the key's id and then the signature itself. */
  record Signature(String keyName, String keyId, String base64) {}

  /** The standard asks for a limit, of at least 16. */
  private static final int MAX_SIGNATURES = 100;

  private static final String DASH = "\u2014 ";
  private static final Pattern SIGNATURE_LINE =
      Pattern.compile(DASH + "([^+\\s]+) (\\S+)", Pattern.UNICODE_CHARACTER_CLASS);
  private static final int ID_BYTES = 4;
  private static final int SIGNED_BYTES = ID_BYTES + 64;

  static String sign(String text, SigningKey key) {
    byte[] signed =
        ByteBuffer.allocate(SIGNED_BYTES)
            .put(HexFormat.of().parseHex(key.publicKey().id()))
            .put(key.sign(Encodings.utf8(text)))
            .array();
    return text + "\n" + DASH + key.publicKey().name() + " " + Encodings.base64(signed) + "\n";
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
    List<Signature> own =
        signatures.stream()
            .filter(each -> each.keyName().equals(key.name()) && each.keyId().equals(key.id()))
            .toList();
    return !own.isEmpty() && own.stream().allMatch(each -> holds(each, key));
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
