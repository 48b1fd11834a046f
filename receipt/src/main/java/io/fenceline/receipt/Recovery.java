package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.time.Instant;

/**
 * The recovery that founded a receipt's cluster again, after its log had lost its majority.
 *
 * @param id that of the receipt which held every recovered grant
 * @param from the start of the gap, in which revokes and hosts may have come that the log has lost
 * @param until the time by which the lost log was off, on the operator's word alone
 */
@Json
public record Recovery(long id, @Time Instant from, @Time Instant until) {
  public Recovery {
    requireNonNull(from, "from is missing");
    requireNonNull(until, "until is missing");
  }

  /** What a reader of such a receipt must know. */
  String describe() {
    return "This log was recovered after it lost its majority (recovery %d). It knows nothing of the time from %s to %s, so its registry may lack hosts that joined then. They have stopped only if the lost log was off by the end of that time, as the operator stated."
        .formatted(id, Wording.time(from), Wording.time(until));
  }
}
