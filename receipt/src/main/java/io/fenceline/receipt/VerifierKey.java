package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** An Ed25519 public key with a name, written as a C2SP verifier key: {@code name+id+key}. */
public final class VerifierKey {
  static final byte ED25519 = 1;
  private static final byte ED25519_COSIGNATURE = 4;
  static final int KEY_BYTES = 32;

  private static final Pattern NAME = Pattern.compile("[\\x21-\\x7e&&[^+]]{1,128}");
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");

  private final String name;
  private final byte type;
  private final byte[] key;

  VerifierKey(String name, byte[] key) {
    this(name, ED25519, key);
  }

  private VerifierKey(String name, byte type, byte[] key) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a key's name is 1 to 128 ASCII characters, with no space and no plus sign");
    }
    this.name = name;
    this.type = type;
    this.key = key;
  }

  /** Reads what {@link #toString} wrote, or throws {@link IllegalArgumentException}. */
  public static VerifierKey parse(String text) {
    return parse(text, ED25519);
  }

  /** The same for a witness's key, whose type says that it makes cosignatures. */
  public static VerifierKey parseWitness(String text) {
    return parse(text, ED25519_COSIGNATURE);
  }

  /** This key as a witness publishes it. */
  public VerifierKey asWitness() {
    return new VerifierKey(name, ED25519_COSIGNATURE, key);
  }

  private static VerifierKey parse(String text, byte type) {
    String[] parts = text.replaceFirst("^\ufeff", "").strip().split("\\+", 3);
    if (parts.length != 3 || parts[0].equals("PRIVATE")) {
      throw new IllegalArgumentException("not a public key: expected name+id+key");
    }
    VerifierKey parsed = new VerifierKey(parts[0], type, untag(parts[2], type));
    if (!parsed.id().equals(parts[1])) {
      throw new IllegalArgumentException("the public key is damaged: its id does not match");
    }
    return parsed;
  }

  public String name() {
    return name;
  }

  /** Eight hexadecimal digits that tell keys of one name apart. */
  public String id() {
    MessageDigest sha = Sha256.start();
    sha.update((name + "\n").getBytes(UTF_8));
    sha.update(type);
    return HexFormat.of().formatHex(sha.digest(key), 0, 4);
  }

  boolean verifies(byte[] message, byte[] signature) {
    byte[] encoded =
        ByteBuffer.allocate(X509_PREFIX.length + KEY_BYTES).put(X509_PREFIX).put(key).array();
    try {
      Signature ed25519 = Signature.getInstance("Ed25519");
      ed25519.initVerify(
          KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
      ed25519.update(message);
      return signature.length == 2 * KEY_BYTES && ed25519.verify(signature);
    } catch (GeneralSecurityException e) {
      return false; // The key or the signature is no point on the curve.
    }
  }

  static String tag(byte[] key, byte type) {
    return Encodings.base64(ByteBuffer.allocate(1 + KEY_BYTES).put(type).put(key).array());
  }

  static byte[] untag(String text, byte type) {
    byte[] tagged = Encodings.fromBase64(text, 1 + KEY_BYTES, "the key");
    if (tagged[0] != type) {
      throw new IllegalArgumentException(
          "the key is not an Ed25519 key"
              + (type == ED25519 ? " that signs notes" : " of a witness"));
    }
    return Arrays.copyOfRange(tagged, 1, tagged.length);
  }

  @Override
  public String toString() {
    return name + "+" + id() + "+" + tag(key, type);
  }
}
