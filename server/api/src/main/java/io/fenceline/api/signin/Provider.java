package io.fenceline.api.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import io.fenceline.api.OutsideHttp;
import io.fenceline.oidc.IssuerTokens;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Calls an issuer's server. It follows no redirect, and each call blocks for a few seconds at most.
 */
final class Provider implements ResourceRetriever, AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final OutsideHttp http;

  /** Takes the PEM certificates to trust, or null for the JDK's. */
  Provider(@Nullable String authority) {
    http = new OutsideHttp(authority, IssuerTokens.MAX_KEY_SET_BYTES, PATIENCE);
  }

  @Override
  public Resource retrieveResource(URL url) throws IOException {
    return new Resource(get(URI.create(url.toString())).toString(), null);
  }

  JsonNode get(URI address) throws IOException {
    return read(address, http.get(address), false);
  }

  /** The reply may be an error of OAuth's, which has the member {@code error}. */
  JsonNode post(URI address, Map<String, String> form) throws IOException {
    String body =
        form.entrySet().stream()
            .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue(), UTF_8))
            .collect(joining("&"));
    var headers = Map.of("content-type", "application/x-www-form-urlencoded");
    return read(address, http.post(address, headers, body), true);
  }

  private static JsonNode read(URI address, Future<OutsideHttp.Reply> sent, boolean mayBeRefused)
      throws IOException {
    OutsideHttp.Reply reply;
    try {
      reply = sent.get();
    } catch (ExecutionException e) {
      throw new IOException(address + " gave no answer: " + Throwables.getRootCause(e), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
    int status = reply.status();
    if (status != 200 && !(mayBeRefused && status / 100 == 4)) {
      throw new IOException(address + " answered with the status " + status);
    }
    JsonNode answer;
    try {
      answer = JSON.readTree(reply.body());
    } catch (IOException e) {
      throw new IOException(address + " did not answer with JSON", e);
    }
    if (status != 200 && !answer.has("error")) {
      throw new IOException(address + " answered with the status " + status);
    }
    return answer;
  }

  @Override
  public void close() {
    http.close();
  }
}
