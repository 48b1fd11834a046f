package io.fenceline.cli.signals;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.time.Instant;
import java.util.Map;

/** Makes Security Event Tokens (RFC 8417). RS256 is the one algorithm that all receivers take. */
final class Signer {
  private final String issuer;
  private final RSAKey key;
  private final RSASSASigner rsa;

  Signer(String issuer, String keyText) throws ParseException, JOSEException {
    this.issuer = issuer;
    key = RSAKey.parse(keyText);
    rsa = new RSASSASigner(key);
  }

  static String newKey() {
    try {
      return new RSAKeyGenerator(2048)
          .keyUse(KeyUse.SIGNATURE)
          .algorithm(JWSAlgorithm.RS256)
          .keyIDFromThumbprint(true)
          .generate()
          .toJSONString();
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
  }

  Map<String, Object> publicKeys() {
    return new JWKSet(key.toPublicJWK()).toJSONObject();
  }

  String sign(String jti, String audience, Signal signal) {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256)
                .type(new JOSEObjectType("secevent+jwt"))
                .keyID(key.getKeyID())
                .build(),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience(audience)
                .jwtID(jti)
                .claim("iat", Instant.now().getEpochSecond())
                .claim("txn", signal.txn())
                .claim("sub_id", signal.subject())
                .claim("events", Map.of(signal.type(), signal.details()))
                .build());
    try {
      token.sign(rsa);
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    return token.serialize();
  }
}
