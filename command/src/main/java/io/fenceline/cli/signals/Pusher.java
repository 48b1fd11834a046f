package io.fenceline.cli.signals;

import io.fenceline.api.OutsideHttp;
import io.fenceline.client.UsersFiles;
import java.io.IOException;
import java.net.URI;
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
  private final OutsideHttp http;
  private final URI address;
  private final Map<String, String> headers = new HashMap<>();

  /** A receiver that is away is probed with one event, since each costs a signature and a dial. */
  private int window = 1;

  Pusher(Outbox outbox, Receiver.Push push) throws IOException {
    this.outbox = outbox;
    address = push.url();
    headers.put("Content-Type", "application/secevent+jwt");
    headers.put("Accept", "application/json");
    if (push.authorization() != null) {
      String value =
          UsersFiles.read(push.authorization()).strip().replaceFirst("(?i)^authorization: *", "");
      Receiver.require(
          value.matches("[ -~]+"),
          push.authorization() + " must hold one line, such as 'Bearer' and a token");
      headers.put("Authorization", value);
    }
    String authority = push.authority() == null ? null : UsersFiles.read(push.authority());
    Receiver.require(
        authority == null || authority.contains("-----BEGIN CERTIFICATE-----"),
        push.authority() + " must hold PEM certificates");
    http = new OutsideHttp(authority, MAX_REPLY_BYTES, PATIENCE);
  }

  void step() throws InterruptedException {
    Map<String, Future<OutsideHttp.Reply>> calls = new LinkedHashMap<>();
    outbox
        .next(window, Duration.ofMinutes(1))
        .tokens()
        .forEach((jti, token) -> calls.put(jti, http.post(address, headers, token)));
    List<String> acknowledged = new ArrayList<>();
    Map<String, String> failed = new HashMap<>();
    for (var call : calls.entrySet()) {
      try {
        OutsideHttp.Reply reply = call.getValue().get();
        // A 200 may be a proxy's page for signing in.
        if (reply.status() == 202) {
          acknowledged.add(call.getKey());
        } else {
          failed.put(
              call.getKey(),
              "it answered %d, and not 202 (%s)"
                  .formatted(reply.status(), ErrorCodes.in(reply.body())));
        }
      } catch (ExecutionException e) {
        failed.put(
            call.getKey(),
            e.getCause() instanceof TimeoutException
                ? "no answer within " + PATIENCE.toSeconds() + " s"
                : String.valueOf(e.getCause()));
      }
    }
    window = acknowledged.isEmpty() ? 1 : Math.min(2 * window, AT_ONCE);
    outbox.settle(acknowledged, failed);
  }
}
