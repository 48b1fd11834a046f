package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ApiProtocol;
import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.Credential;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every name has two addresses, and the server listens only at the second. */
class OutsideHttpTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Vertx VERTX = Vertx.vertx();
  private static Cluster cluster;
  private static String authority;
  private static int port;

  @BeforeAll
  static void serve(@TempDir Path directory) throws IOException {
    cluster = new Cluster(directory, 1);
    authority = Files.readString(cluster.files.authorityFile());
    Path keys = cluster.files.config("n1").keys();
    var credential =
        new PemKeyCertOptions()
            .setCertPath(keys.resolve(Credential.CERTIFICATE_FILE).toString())
            .setKeyPath(keys.resolve(Credential.KEY_FILE).toString());
    port = FreePorts.one();
    VERTX
        .createHttpServer(new HttpServerOptions().setSsl(true).setKeyCertOptions(credential))
        .requestHandler(OutsideHttpTest::answer)
        .listen(port, "127.0.0.1")
        .await();
  }

  private static void answer(HttpServerRequest request) {
    switch (request.path()) {
      case "/long" -> request.response().end("x".repeat(101));
      case "/endless" -> request.response().setChunked(true).write("x");
      case "/moved" -> request.response().setStatusCode(307).putHeader("location", "/").end();
      default ->
          request
              .body()
              .onSuccess(body ->
                  request
                      .response()
                      .end(request.authority().host() + " " + request.uri() + " " + body));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    VERTX.close().await();
    cluster.close();
  }

  @Test
  void itDialsTheAddressThatAnswersAndStillAsksForTheName() throws Exception {
    try (OutsideHttp http = client(PATIENCE)) {
      assertThat(http.post(at("/events?a=%20"), Map.of(), "sent").get())
          .isEqualTo(new OutsideHttp.Reply(200, ApiProtocol.SERVER_NAME + " /events?a=%20 sent"));
      assertThatThrownBy(() -> http.get(URI.create("https://other.test:" + port)).get())
          .hasCauseInstanceOf(SSLHandshakeException.class);
    }
  }

  @Test
  void itFollowsNoRedirectAndTakesNoAnswerThatIsTooLongOrNeverEnds() throws Exception {
    try (OutsideHttp http = client(PATIENCE);
        OutsideHttp hasty = client(Duration.ofSeconds(1))) {
      assertThat(http.get(at("/moved")).get().status()).isEqualTo(307);
      assertThatThrownBy(() -> http.get(at("/long")).get()).hasMessageContaining("100 bytes");
      assertThatThrownBy(() -> hasty.get(at("/endless")).get())
          .hasCauseInstanceOf(TimeoutException.class);
      assertThat(http.get(at("/")).get().status()).isEqualTo(200);
    }
  }

  private static OutsideHttp client(Duration patience) {
    return new OutsideHttp(
        name ->
            new InetAddress[] {
              InetAddress.getByAddress(name, new byte[] {127, 0, 0, 9}),
              InetAddress.getByAddress(name, new byte[] {127, 0, 0, 1})
            },
        authority,
        100,
        patience);
  }

  private static URI at(String path) {
    return URI.create("https://" + ApiProtocol.SERVER_NAME + ":" + port + path);
  }
}
