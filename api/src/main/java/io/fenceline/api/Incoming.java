package io.fenceline.api;

import io.fenceline.receipt.Receipt;
import io.vertx.core.Future;
import java.util.Optional;

/** How a call came and how it is answered: as an HTTP request, or as a line of a call stream. */
interface Incoming {
  String path();

  Optional<String> header(String name);

  /** Reads the body, within the limits of its kind. */
  Future<byte[]> body(Traffic traffic);

  void setReplyHeader(String name, String value);

  /** Says that a revoke is accepted, if the caller wants to hear of that before the reply. */
  void announce(Object acceptance);

  /** The receipt, less whatever has been sent ahead of it. */
  Receipt abridge(Receipt receipt);
}
