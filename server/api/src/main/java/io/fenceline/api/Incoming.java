package io.fenceline.api;

import io.fenceline.client.ReceiptPacer;
import io.vertx.core.Future;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/** How a call came and how it is answered: as an HTTP request, or as a line of a call stream. */
interface Incoming {
  String path();

  Optional<String> header(String name);

  ApiConnection connection();

  /** About how much memory it takes while it is open, without its body. */
  int overheadBytes();

  /**
   * Reads the body, within the limits of its kind.
   *
   * @param reserve hears of bytes before they are kept, and may throw a refusal
   */
  Future<byte[]> body(Traffic traffic, IntConsumer reserve);

  void setReplyHeader(String name, String value);

  /** Says that a revoke is accepted, if the caller wants to hear of that before the reply. */
  void announce(Object acceptance);

  /** Runs work on receipts in such a way that acceptances overtake a backlog of it. */
  default Executor receiptTurns() {
    return ReceiptPacer.of(connection().loop());
  }
}
