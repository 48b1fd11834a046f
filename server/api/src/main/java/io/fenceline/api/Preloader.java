package io.fenceline.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.client.ApiProtocol;
import io.fenceline.receipt.Receipt;
import io.netty.handler.ssl.OpenSsl;
import io.vertx.core.Vertx;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.NamedParameterSpec;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.slf4j.LoggerFactory;

/**
 * Has other cores set up JSON, TLS and Vert.x while the arguments are parsed. The results are
 * thrown away, as is any failure, which the command meets again if it matters.
 */
public final class Preloader {
  private Preloader() {}

  /** For a command that makes one call. */
  public static void begin() {
    start(() -> ApiProtocol.decode("null".getBytes(US_ASCII), Receipt.class));
    start(() -> keyPair("EC", new ECGenParameterSpec("secp256r1")));
    start(() -> keyPair("XDH", NamedParameterSpec.X25519));
    start(Preloader::tlsEngine);
    start(() -> Vertx.vertx().close());
  }

  public static void beginForLogNode() {
    start(() -> keyPair("EC", new ECGenParameterSpec("secp256r1")));
    start(() -> ApiProtocol.decode("null".getBytes(US_ASCII), Receipt.class));
    start(() -> keyPair("Ed25519", NamedParameterSpec.ED25519));
    start(() -> {
      // The libraries log as they load, and what is logged during the logger's set-up is lost.
      var _ = LoggerFactory.getILoggerFactory();
      start(OpenSsl::isAvailable);
      start(Preloader::tlsEngine);
      return Vertx.vertx().close();
    });
  }

  private static KeyPair keyPair(String algorithm, AlgorithmParameterSpec curve)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(curve);
    return generator.generateKeyPair();
  }

  private static SSLEngine tlsEngine() throws GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(new KeyManager[0], new TrustManager[0], null);
    return tls.createSSLEngine();
  }

  private static void start(Callable<?> task) {
    Thread.ofPlatform().daemon().name("preload").start(new FutureTask<>(task));
  }
}
