package io.fenceline.guard.sink;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.io.IOException;

/** What the sinks share. */
final class Sinks {
  private Sinks() {}

  static Permit currentPermit(String sink) {
    Permit permit = Permit.current();
    if (permit == null) {
      throw new IllegalStateException(
          sink + " was used outside guard.run, so no ticket covers its data");
    }
    return permit;
  }

  /** A refusal for the methods of a stream. {@code Guard.call} unwraps it. */
  static IOException asIo(Refused refused) {
    return new IOException(refused.getMessage(), refused);
  }
}
