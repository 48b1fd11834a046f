package io.fenceline.cli.signals;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.client.UsersFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** Delivery by push (RFC 8935), to the one address that the admin registered. */
final class Pusher {
  private static final int AT_ONCE = 16;
  private static final int MAX_REPLY_BYTES = 64 << 10;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Outbox outbox;
  private final HttpClient http;
  private final HttpRequest.Builder request;

  /** A receiver that is away is probed with one event, since each costs a signature and a dial. */
  private int window = 1;

  Pusher(Outbox outbox, Receiver.Push push) throws IOException {
    this.outbox = outbox;
    request =
        HttpRequest.newBuilder(push.url())
            .header("Content-Type", "application/secevent+jwt")
            .header("Accept", "application/json");
    if (push.authorization() != null) {
      String value =
          UsersFiles.read(push.authorization()).strip().replaceFirst("(?i)^authorization: *", "");
      Receiver.require(
          value.matches("[ -~]+"),
          push.authorization() + " must hold one line, such as 'Bearer' and a token");
      request.header("Authorization", value);
    }
    HttpClient.Builder client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(PATIENCE)
            .followRedirects(HttpClient.Redirect.NEVER);
    if (push.authority() != null) {
      client.sslContext(Pem.trusting(push.authority()));
    }
    http = client.build();
  }

  void step() throws InterruptedException {
    Map<String, Future<HttpResponse<String>>> calls = new LinkedHashMap<>();
    outbox
        .next(window, Duration.ofMinutes(1))
        .tokens()
        .forEach((jti, token) ->
            calls.put(
                jti,
                http.sendAsync(
                    request.copy().POST(BodyPublishers.ofString(token)).build(),
                    BodyHandlers.limiting(BodyHandlers.ofString(), MAX_REPLY_BYTES))));
    // A request's own timeout would end at the headers, and let a body drip for ever.
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    List<String> acknowledged = new ArrayList<>();
    Map<String, String> failed = new HashMap<>();
    for (var call : calls.entrySet()) {
      try {
        HttpResponse<String> reply = call.getValue().get(deadline - System.nanoTime(), NANOSECONDS);
        // A 200 may be a proxy's page for signing in.
        if (reply.statusCode() == 202) {
          acknowledged.add(call.getKey());
        } else {
          failed.put(
              call.getKey(),
              "it answered %d, and not 202 (%s)"
                  .formatted(reply.statusCode(), ErrorCodes.in(reply.body())));
        }
      } catch (ExecutionException e) {
        failed.put(call.getKey(), String.valueOf(e.getCause()));
      } catch (TimeoutException _) {
        call.getValue().cancel(true);
        failed.put(call.getKey(), "no answer within " + PATIENCE.toSeconds() + " s");
      }
    }
    window = acknowledged.isEmpty() ? 1 : Math.min(2 * window, AT_ONCE);
    outbox.settle(acknowledged, failed);
  }
}
