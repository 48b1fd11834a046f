package io.fenceline.api.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import io.fenceline.oidc.IssuerTokens;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls an issuer's server. It follows no redirect, and each call blocks for a few seconds at most.
 */
final class Provider implements ResourceRetriever, AutoCloseable {
  private static final int CALL_SECONDS = 5;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http;

  /** Takes the PEM certificates to trust, or null for the JDK's. */
  Provider(@Nullable String authority) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = (authority == null ? builder : builder.sslContext(trusting(authority))).build();
  }

  private static SSLContext trusting(String pem) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
        store.setCertificateEntry("" + store.size(), each);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("'authority' must hold PEM certificates", e);
    }
  }

  @Override
  public Resource retrieveResource(URL url) throws IOException {
    return new Resource(get(URI.create(url.toString())).toString(), null);
  }

  JsonNode get(URI address) throws IOException {
    return send(HttpRequest.newBuilder(address).build(), false);
  }

  /** The reply may be an error of OAuth's, which has the member {@code error}. */
  JsonNode post(URI address, Map<String, String> form) throws IOException {
    String body =
        form.entrySet().stream()
            .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue(), UTF_8))
            .collect(joining("&"));
    return send(
        HttpRequest.newBuilder(address)
            .header("content-type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        true);
  }

  private JsonNode send(HttpRequest request, boolean mayBeRefused) throws IOException {
    var sent =
        http.sendAsync(
            request,
            BodyHandlers.limiting(BodyHandlers.ofByteArray(), IssuerTokens.MAX_KEY_SET_BYTES));
    HttpResponse<byte[]> reply;
    try {
      reply = sent.get(CALL_SECONDS, SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      sent.cancel(true);
      throw new IOException(request.uri() + " gave no answer: " + Throwables.getRootCause(e), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
    int status = reply.statusCode();
    if (status != 200 && !(mayBeRefused && status / 100 == 4)) {
      throw new IOException(request.uri() + " answered with the status " + status);
    }
    JsonNode answer;
    try {
      answer = JSON.readTree(reply.body());
    } catch (IOException e) {
      throw new IOException(request.uri() + " did not answer with JSON", e);
    }
    if (status != 200 && !answer.has("error")) {
      throw new IOException(request.uri() + " answered with the status " + status);
    }
    return answer;
  }

  @Override
  public void close() {
    http.shutdown();
  }
}
