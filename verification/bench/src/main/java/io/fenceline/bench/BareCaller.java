package io.fenceline.bench;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Profile;
import io.fenceline.guard.Gate;
import io.fenceline.harness.Trusting;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends each request once, to the node that last said that it leads. The product's client would
 * hold back and try again, and so could neither overload a log nor show its refusals.
 */
final class BareCaller implements AutoCloseable {
  static final String DONE = "done";
  static final String REFUSED = "refused";

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final Profile profile;
  private final HttpClient http;
  private volatile String leader;

  BareCaller(Profile profile) throws IOException, GeneralSecurityException {
    this.profile = profile;
    leader = profile.nodes().getFirst();
    profile.nodes().forEach(node -> Gate.declare("address:" + node));
    http = HttpClient.newBuilder().sslContext(Trusting.only(profile.authority())).build();
  }

  /** Asks every node whether it leads, without waiting. That also keeps the connections open. */
  void findLeader() {
    for (String node : profile.nodes()) {
      var _ =
          send(request(node, "/readyz"))
              .thenAccept(reply -> {
                if (reply.headers().allValues(ApiProtocol.LEADS).equals(List.of("true"))) {
                  leader = node;
                }
              });
    }
  }

  /** Yields {@link #DONE}, {@link #REFUSED} for overload with a retry hint, or the status. */
  CompletableFuture<String> post(String uri, byte[] body) {
    return send(request(leader, uri).POST(HttpRequest.BodyPublishers.ofByteArray(body)))
        .thenApply(reply ->
            switch (reply.statusCode()) {
              case 200 -> DONE;
              case 429 -> reply.headers().firstValue("retry-after").isPresent() ? REFUSED : "429";
              default -> Integer.toString(reply.statusCode());
            });
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpRequest.Builder request(String node, String uri) {
    return HttpRequest.newBuilder(URI.create("https://" + node + uri))
        .header("authorization", "Bearer " + profile.token())
        .timeout(PATIENCE);
  }

  private CompletableFuture<HttpResponse<Void>> send(HttpRequest.Builder request) {
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
  }
}
