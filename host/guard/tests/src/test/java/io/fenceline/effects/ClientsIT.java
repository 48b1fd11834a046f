package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.harness.Child;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.resource.EpollProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import okhttp3.Call;
import okhttp3.Callback;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.apache.hc.client5.http.async.methods.SimpleRequestBuilder;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.impl.async.HttpAsyncClients;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3BaseClientBuilder;
import software.amazon.awssdk.services.s3.S3Client;

/** Which use of each common client is safe, as docs/guard.md lists them. */
@Tag("java17")
class ClientsIT extends OnCluster {
  private static final Duration WAIT = Duration.ofSeconds(3);

  private static SSLContext tls;
  private static X509TrustManager trust;

  private final List<AutoCloseable> clients = new ArrayList<>();
  private Partner partner;

  private interface Sender {
    void send(String data) throws Exception;
  }

  /** These write on the caller's thread, or the guard follows their requests. */
  private enum Held {
    OKHTTP,
    OKHTTP_TLS,
    APACHE_CLASSIC,
    JDK,
    JDK_TLS,
    JDK_ASYNC,
    URL_CONNECTION,
    S3,
    JEDIS
  }

  /** These write on threads that serve every patient. */
  private enum Unheld {
    OKHTTP_ENQUEUE,
    APACHE_ASYNC,
    S3_ASYNC,
    LETTUCE
  }

  @BeforeAll
  static void makeCertificate(@TempDir Path home) throws Exception {
    Path file = home.resolve("keys.p12");
    String options =
        "-genkeypair -keyalg EC -storepass secret -dname CN=localhost -ext SAN=dns:localhost";
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(List.of(options.split(" ")));
    command.addAll(List.of("-keystore", file.toString()));
    Child.start(home.resolve("log"), command).finish();
    char[] password = "secret".toCharArray();
    KeyStore store = KeyStore.getInstance(file.toFile(), password);
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, password);
    var trusted = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trusted.init(store);
    trust = (X509TrustManager) trusted.getTrustManagers()[0];
    tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), trusted.getTrustManagers(), null);
  }

  @BeforeEach
  void startPartner() throws IOException {
    partner = new Partner(tls);
  }

  @AfterEach
  void stopPartner() throws Exception {
    closeClients();
    partner.close();
  }

  private void closeClients() throws Exception {
    while (!clients.isEmpty()) {
      clients.remove(0).close();
    }
  }

  private <T extends AutoCloseable> T own(T client) {
    clients.add(client);
    return client;
  }

  @ParameterizedTest
  @EnumSource
  void sendsUnderCurrentTicketsAndUnderNoOthers(Held client) throws Exception {
    long refusals = Gate.refusals();
    Sender sender;
    try (Permit.Scope noData = Gate.exempt()) {
      // Jedis connects at once, to learn the server's protocol.
      sender = open(client);
    }
    guard.<Exception>run(ticket, permit -> sender.send("effect"));
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      sender.send("unit");
      revoke();
      assertThatThrownBy(() -> sender.send("late")).isNotNull();
    }
    guard.<Exception>run(othersTicket, permit -> sender.send("other"));
    try (Permit.Scope noData = Gate.exempt()) {
      sender.send("exempt");
    }
    closeClients();
    assertThat(Gate.refusals()).as("false refusals").isEqualTo(refusals);

    assertThatThrownBy(() -> open(client).send("bare")).isNotNull();
    assertThat(Gate.refusals()).isGreaterThan(refusals);
    assertThat(partner.received())
        .containsSubsequence("effect", "unit", "other", "exempt")
        .doesNotContain("late", "bare");
  }

  @ParameterizedTest
  @EnumSource
  void isRefusedEvenInAnEffectUntilItsDestinationIsDeclared(Unheld client) throws Exception {
    List<String> before = Gate.refusedDestinations();
    Sender sender = open(client);
    assertThatThrownBy(() -> guard.<Exception>run(ticket, permit -> sender.send("secret")))
        .isNotNull();
    closeClients();

    List<String> refused = new ArrayList<>(Gate.refusedDestinations());
    refused.removeAll(before);
    assertThat(refused).singleElement().asString().startsWith("address:localhost:");
    Gate.declare(refused.get(0));
    open(client).send("declared");
    assertThat(partner.received()).contains("declared").doesNotContain("secret");
  }

  @Test
  void lettuceIsOnTheNativeTransportHere() {
    assertThat(EpollProvider.isAvailable()).isTrue();
  }

  @Test
  void handOffMakesAQueueOfOkHttpCallsSafe() throws Exception {
    Sender sender = open(Held.OKHTTP);
    var queued =
        guard.call(
            List.of(ticket),
            EffectOptions.DEFAULT,
            permit ->
                HandOff.callable(() -> {
                  sender.send("queued");
                  return true;
                }));
    assertThat(queued.call()).isTrue();
    revoke();
    assertThatThrownBy(queued::call).satisfies(OnCluster::assertRevoked);
    assertThat(partner.received()).isEqualTo("queued");
  }

  private Sender open(Held client) {
    return switch (client) {
      case OKHTTP, OKHTTP_TLS -> {
        OkHttpClient http = okHttp();
        yield data -> http.newCall(post(data, client == Held.OKHTTP_TLS)).execute().close();
      }
      case APACHE_CLASSIC -> {
        var http = own(HttpClients.createDefault());
        yield data -> {
          var post = new HttpPost(partner.uri(false));
          post.setEntity(new StringEntity(data));
          http.execute(post, response -> response.getCode());
        };
      }
      case JDK, JDK_TLS, JDK_ASYNC -> {
        HttpClient http = HttpClient.newBuilder().sslContext(tls).build();
        yield data -> {
          var request =
              HttpRequest.newBuilder(partner.uri(client == Held.JDK_TLS))
                  .POST(HttpRequest.BodyPublishers.ofString(data))
                  .build();
          if (client == Held.JDK_ASYNC) {
            http.sendAsync(request, BodyHandlers.discarding()).get();
          } else {
            http.send(request, BodyHandlers.discarding());
          }
        };
      }
      case URL_CONNECTION ->
          data -> {
            var connection = (HttpURLConnection) partner.uri(false).toURL().openConnection();
            connection.setDoOutput(true);
            connection.getOutputStream().write(data.getBytes(UTF_8));
            connection.getInputStream().close();
          };
      case S3 -> {
        S3Client s3 = own(toPartner(S3Client.builder()).build());
        yield data ->
            s3.putObject(
                put -> put.bucket("bucket").key("key"),
                software.amazon.awssdk.core.sync.RequestBody.fromString(data));
      }
      case JEDIS -> {
        var pool = own(redis.clients.jedis.RedisClient.create("localhost", partner.redisPort()));
        yield data -> pool.set("key", data);
      }
    };
  }

  private Sender open(Unheld client) {
    return switch (client) {
      case OKHTTP_ENQUEUE -> {
        OkHttpClient http = okHttp();
        yield data -> await(enqueue(http.newCall(post(data, false))));
      }
      case APACHE_ASYNC -> {
        var http = own(HttpAsyncClients.createDefault());
        http.start();
        yield data ->
            await(
                http.execute(
                    SimpleRequestBuilder.post(partner.uri(false))
                        .setBody(data, ContentType.TEXT_PLAIN)
                        .build(),
                    null));
      }
      case S3_ASYNC -> {
        S3AsyncClient s3 = own(toPartner(S3AsyncClient.builder()).build());
        yield data ->
            await(
                s3.putObject(
                    put -> put.bucket("bucket").key("key"), AsyncRequestBody.fromString(data)));
      }
      case LETTUCE -> {
        RedisURI uri = RedisURI.create("localhost", partner.redisPort());
        uri.setTimeout(WAIT);
        RedisClient lettuce = own(RedisClient.create(uri));
        yield data -> lettuce.connect().sync().set("key", data);
      }
    };
  }

  private static void await(Future<?> answer) throws Exception {
    answer.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  private OkHttpClient okHttp() {
    OkHttpClient http =
        new OkHttpClient.Builder()
            .protocols(List.of(Protocol.HTTP_1_1))
            .sslSocketFactory(tls.getSocketFactory(), trust)
            .readTimeout(WAIT)
            .build();
    own(http.connectionPool()::evictAll);
    own(http.dispatcher().executorService()::shutdown);
    return http;
  }

  private Request post(String data, boolean overTls) {
    return new Request.Builder()
        .url(partner.uri(overTls).toString())
        .post(RequestBody.create(data.getBytes(UTF_8)))
        .build();
  }

  private static CompletableFuture<Integer> enqueue(Call call) {
    CompletableFuture<Integer> status = new CompletableFuture<>();
    call.enqueue(
        new Callback() {
          @Override
          public void onFailure(Call unused, IOException failure) {
            status.completeExceptionally(failure);
          }

          @Override
          public void onResponse(Call unused, Response response) {
            response.close();
            status.complete(response.code());
          }
        });
    return status;
  }

  /** With all that the SDK would otherwise look for elsewhere. */
  private <B extends S3BaseClientBuilder<B, ?>> B toPartner(B builder) {
    return builder
        .endpointOverride(partner.uri(false))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .defaultsMode(DefaultsMode.STANDARD)
        .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("a", "b")))
        .overrideConfiguration(
            settings -> settings.defaultProfileFile(ProfileFile.aggregator().build()));
  }
}
