package io.fenceline.receipt;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.interfaces.EdECPrivateKey;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.List;

/**
 * An Ed25519 key pair. A cluster's own key signs no checkpoint: it endorses the {@link Signer}s
 * that do, so it can be kept off the log nodes, and they can be rotated.
 */
public final class SigningKey {
  private static final String PREFIX = "PRIVATE+KEY+";

  private final byte[] seed;
  private final VerifierKey publicKey;

  SigningKey(byte[] seed, VerifierKey publicKey) {
    this.seed = seed;
    this.publicKey = publicKey;
  }

  public static SigningKey generate(String name) {
    try {
      KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
      byte[] x509 = pair.getPublic().getEncoded();
      return new SigningKey(
          ((EdECPrivateKey) pair.getPrivate()).getBytes().orElseThrow(),
          new VerifierKey(
              name, Arrays.copyOfRange(x509, x509.length - VerifierKey.KEY_BYTES, x509.length)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has Ed25519", e);
    }
  }

  /** Reads what {@link #secretText} wrote, or throws {@link IllegalArgumentException}. */
  public static SigningKey parse(String text) {
    List<String> lines = text.lines().toList();
    if (lines.size() != 2) {
      throw new IllegalArgumentException("not a private key: expected two lines");
    }
    VerifierKey publicKey = VerifierKey.parse(lines.get(1));
    if (!lines.get(0).startsWith(prefix(publicKey))) {
      throw new IllegalArgumentException("not a private key: expected " + prefix(publicKey));
    }
    SigningKey key =
        new SigningKey(
            VerifierKey.untag(
                lines.get(0).substring(prefix(publicKey).length()), VerifierKey.ED25519),
            publicKey);
    if (!publicKey.verifies(new byte[0], key.sign(new byte[0]))) {
      throw new IllegalArgumentException(
          "the private key is damaged: it does not fit its public key");
    }
    return key;
  }

  /** The private key and then the public key, a line each. Keep it secret. */
  public String secretText() {
    return prefix(publicKey) + VerifierKey.tag(seed, VerifierKey.ED25519) + "\n" + publicKey + "\n";
  }

  public VerifierKey publicKey() {
    return publicKey;
  }

  /**
   * Makes and endorses a new signing key for one log node. To rotate, give the node another one.
   *
   * @param quorum how many nodes must sign a checkpoint, from 1 to 99
   */
  public Signer newSigner(String node, int quorum) {
    SigningKey key = generate(publicKey.name());
    return new Signer(key, new Endorsement(key.publicKey, node, quorum).sign(this));
  }

  byte[] sign(byte[] message) {
    try {
      Signature ed25519 = Signature.getInstance("Ed25519");
      ed25519.initSign(
          KeyFactory.getInstance("Ed25519")
              .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed)));
      ed25519.update(message);
      return ed25519.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has Ed25519", e);
    }
  }

  private static String prefix(VerifierKey key) {
    return PREFIX + key.name() + "+" + key.id() + "+";
  }
}
