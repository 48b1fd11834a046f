package io.fenceline.drill.driver;

import io.fenceline.checker.Line;
import io.fenceline.client.Accepted;
import io.fenceline.receipt.Receipt;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One revoke, and what has been heard of it. Times are on the driver's real clock. */
final class Request {
  final Line.RevokeSent sent;

  /** A grant that it covers, whose epoch is read back in the end. */
  final int witness;

  @Nullable Accepted accepted;
  long acceptedAt;
  long completedAt;

  /** From its complete receipt; 0 until then. */
  int epoch;

  long registryVersion;

  /** Whether its receipt lists any component as an exception. */
  boolean showsFenced;

  /** A complete receipt that does not name every fenced component, until those are known. */
  @Nullable Receipt unresolved;

  Request(Line.RevokeSent sent, int witness) {
    this.sent = sent;
    this.witness = witness;
  }

  /** Only once it is accepted. */
  long position() {
    return Objects.requireNonNull(accepted).first();
  }

  int number() {
    return sent.request();
  }
}
