package io.fenceline.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.net.URI;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IssuerTokensTest {
  private static final URI KEYS = URI.create("https://issuer.test/keys");
  private static final JWTClaimsSet CLAIMS =
      new JWTClaimsSet.Builder()
          .issuer("issuer")
          .audience("us")
          .subject("ada")
          .claim("exp", 4_000_000_000L)
          .build();

  private JWK published;
  private boolean isDown;
  private int fetches;
  private long nanos;
  private ECKey key;
  private IssuerTokens tokens;

  private final ResourceRetriever web =
      _ -> {
        fetches++;
        if (isDown) {
          throw new IOException("it is down");
        }
        return new Resource(new JWKSet(published).toString(false), null);
      };

  @BeforeEach
  void trust() throws Exception {
    rotate();
    tokens = new IssuerTokens(KEYS, "issuer", "us", web, InstantSource.system());
  }

  private void rotate() throws JOSEException {
    key = new ECKeyGenerator(Curve.P_256).generate();
    published = key.toPublicJWK();
  }

  private String signed(JWSHeader.Builder header) throws JOSEException {
    SignedJWT token = new SignedJWT(header.build(), CLAIMS);
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  private static JWSHeader.Builder header() {
    return new JWSHeader.Builder(JWSAlgorithm.ES256);
  }

  private void assertTaken(String token) throws Exception {
    assertThat(tokens.verify(token).getSubject()).isEqualTo("ada");
  }

  private void assertRefused(String token) {
    assertThatThrownBy(() -> tokens.verify(token)).isInstanceOf(IssuerTokens.Invalid.class);
  }

  @Test
  void aNewKeyNeedsNoNewId() throws Exception {
    String former = signed(header());
    assertTaken(former);
    rotate();

    assertTaken(signed(header()));
    assertRefused(former);
  }

  @Test
  void aNewKeyWithNoIdIsNotCalledFalseWhileTheKeysCannotBeFetchedAgain() throws Exception {
    String retired = signed(header());
    rotate();
    // On a slow machine, the pause between fetches may end in between.
    for (int tries = 0; tries < 100; tries++) {
      assertRefused(retired);
      rotate();
      String valid = signed(header());
      Throwable refusal = catchThrowable(() -> tokens.verify(valid));
      if (refusal != null) {
        assertThat(refusal).isInstanceOf(IssuerTokens.NoSuchKeyYet.class);
        Thread.sleep(1_100);
        assertTaken(valid);
        return;
      }
    }
    throw new AssertionError("the fetches were never used up");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JWT", "at+jwt", "application/at+jwt", "application/JWT"})
  void eachSpellingOfItsTypeIsTaken(String type) throws Exception {
    assertTaken(signed(header().type(new JOSEObjectType(type))));
    assertRefused(signed(header().type(new JOSEObjectType("logout+jwt"))));
  }

  @Test
  void aThumbprintThatTheKeysLackDoesNotMatter() throws Exception {
    assertTaken(signed(header().x509CertSHA256Thumbprint(Base64URL.encode("print"))));
  }

  @Test
  void anEdwardsKeySigns() throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    byte[] encoded = pair.getPublic().getEncoded();
    byte[] point = Arrays.copyOfRange(encoded, encoded.length - 32, encoded.length);
    published = new OctetKeyPair.Builder(Curve.Ed25519, Base64URL.encode(point)).build();
    byte[] input = new SignedJWT(new JWSHeader(JWSAlgorithm.EdDSA), CLAIMS).getSigningInput();
    Signature signer = Signature.getInstance("Ed25519");
    signer.initSign(pair.getPrivate());
    signer.update(input);
    byte[] signature = signer.sign();

    assertTaken(new String(input, UTF_8) + "." + Base64URL.encode(signature));
    signature[0] ^= 1;
    assertRefused(new String(input, UTF_8) + "." + Base64URL.encode(signature));
  }

  @Test
  void aSharedSecretInTheKeySetSignsNothing() throws Exception {
    published = new OctetSequenceKey.Builder(new byte[32]).build();
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), CLAIMS);
    token.sign(new MACSigner(new byte[32]));

    assertRefused(token.serialize());
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "[]", "{}", "{\"alg\":null}", "{\"alg\":\"none\"}"})
  void aMalformedTokenIsOnlyInvalid(String part) {
    assertRefused(Base64URL.encode(part) + ".e30.AAAA");
    assertRefused(header().build().toBase64URL() + "." + Base64URL.encode(part) + ".AAAA");
  }

  @Test
  void theCopyAgesByTheMonotonicClockAndOutlastsAnOutageOfUnderFiftyMinutes() throws Exception {
    IssuerKeys keys = new IssuerKeys(KEYS.toURL(), web, () -> nanos);
    IssuerKeys.Copy first = keys.current();
    rotate();
    pass(4);
    assertThat(keys.current()).isSameAs(first);
    pass(1);
    IssuerKeys.Copy second = keys.current();
    assertThat(second.keys().getKeys()).containsExactly(published);

    isDown = true;
    pass(49);
    assertThat(keys.current()).isSameAs(keys.current()).isSameAs(second);
    assertThat(fetches).isEqualTo(3);
    pass(1);
    assertThatThrownBy(keys::current).isInstanceOf(IOException.class);
  }

  @Test
  void noTokensCauseOverTwoFetchesASecond() throws Exception {
    IssuerKeys keys = new IssuerKeys(KEYS.toURL(), web, () -> nanos);
    for (; nanos < Duration.ofSeconds(3).toNanos(); nanos += 1_000_000) {
      var _ = keys.newerThan(keys.current());
    }

    assertThat(fetches).isEqualTo(6);
  }

  private void pass(int minutes) {
    nanos += Duration.ofMinutes(minutes).toNanos();
  }
}
