package io.fenceline.api.http;

import io.fenceline.client.ReceiptPacer;
import io.vertx.core.Future;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/** How a call came and how it is answered: as an HTTP request, or as a line of a call stream. */
public interface CallTransport {
  String path();

  Optional<String> header(String name);

  ApiConnection connection();

  /** Whether it came by HTTP/2. */
  boolean isMultiplexed();

  /** About how much memory it takes while it is open, without its body. */
  int overheadBytes();

  /**
   * Reads the body, within the limits of its kind.
   *
   * @param reserve hears of bytes before they are kept, and may throw a refusal
   */
  Future<byte[]> body(RequestKind kind, IntConsumer reserve);

  void setReplyHeader(String name, String value);

  /** Sends a line of the given kind before the reply, if the caller takes such lines. */
  void sendAhead(String kind, Object value);

  /** Runs work on receipts in such a way that acceptances overtake a backlog of it. */
  default Executor receiptTurns() {
    return ReceiptPacer.of(connection().loop());
  }
}
