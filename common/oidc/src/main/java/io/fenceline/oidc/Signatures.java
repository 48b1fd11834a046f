package io.fenceline.oidc;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.jwk.AsymmetricJWK;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jwt.SignedJWT;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Checks a token's signature against an issuer's public keys. */
final class Signatures {
  /** What comes before such a key in X.509, by RFC 8410. */
  private static final Map<Curve, String> EDWARDS_HEADS =
      Map.of(Curve.Ed25519, "302a300506032b6570032100", Curve.Ed448, "3043300506032b6571033a00");

  private Signatures() {}

  /** The keys that may have signed it. Only algorithms with public keys have any. */
  static List<JWK> candidates(JWSHeader header, JWKSet keys) {
    JWSAlgorithm algorithm = header.getAlgorithm();
    if (!JWSAlgorithm.Family.SIGNATURE.contains(algorithm)) {
      return List.of();
    }
    JWKMatcher matcher =
        new JWKMatcher.Builder()
            .keyType(
                JWSAlgorithm.Family.ED.contains(algorithm)
                    ? KeyType.OKP
                    : KeyType.forAlgorithm(algorithm))
            .keyID(header.getKeyID())
            .keyUses(KeyUse.SIGNATURE, null)
            .algorithms(algorithm, null)
            .build();
    return keys.filter(matcher).getKeys();
  }

  static boolean isSignedBy(SignedJWT token, JWK key) {
    try {
      return key instanceof OctetKeyPair edwards
          ? isSignedBy(token, edwards)
          : new DefaultJWSVerifierFactory()
              .createJWSVerifier(token.getHeader(), ((AsymmetricJWK) key).toPublicKey())
              .verify(token.getHeader(), token.getSigningInput(), token.getSignature());
    } catch (JOSEException | GeneralSecurityException unfitForThisKey) {
      return false;
    }
  }

  /** The library leaves these to another library, and the JDK has them. */
  private static boolean isSignedBy(SignedJWT token, OctetKeyPair key)
      throws GeneralSecurityException {
    String head = EDWARDS_HEADS.get(key.getCurve());
    if (head == null || token.getHeader().getCriticalParams() != null) {
      return false;
    }
    byte[] encoded = HexFormat.of().parseHex(head + HexFormat.of().formatHex(key.getDecodedX()));
    Signature check = Signature.getInstance("EdDSA");
    check.initVerify(
        KeyFactory.getInstance("EdDSA").generatePublic(new X509EncodedKeySpec(encoded)));
    check.update(token.getSigningInput());
    return check.verify(token.getSignature().decode());
  }
}
