package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.RecoveryStatement;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;

/**
 * The operator's signature on a recovery. Each recovery makes a new authority, whose key no log
 * node has, so a host's credential accepts exactly one recovery, and no node can make up another.
 */
public final class RecoverySignature {
  private RecoverySignature() {}

  /** Whether the authority has signed this recovery of the cluster. */
  public static boolean isValid(
      RecoveryStatement recovery, long cluster, X509Certificate authority) {
    try {
      Signature signature = Signature.getInstance(Pem.SIGNATURE);
      signature.initVerify(authority.getPublicKey());
      signature.update(text(recovery, cluster));
      return signature.verify(recovery.getSignature().toByteArray());
    } catch (GeneralSecurityException malformed) {
      return false;
    }
  }

  static ByteString sign(RecoveryStatement recovery, long cluster, PrivateKey key) {
    try {
      Signature signature = Signature.getInstance(Pem.SIGNATURE);
      signature.initSign(key);
      signature.update(text(recovery, cluster));
      return ByteString.copyFrom(signature.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign the recovery", e);
    }
  }

  /** It names the cluster by the id that it had before any recovery. */
  private static byte[] text(RecoveryStatement recovery, long cluster) {
    return ("fenceline recovery 1 "
            + (int) cluster
            + " "
            + recovery.getFromMicros()
            + " "
            + recovery.getUntilMicros())
        .getBytes(UTF_8);
  }
}
