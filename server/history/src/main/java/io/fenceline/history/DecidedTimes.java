package io.fenceline.history;

import io.fenceline.protocol.DecidedTime;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Revoke;
import java.time.Instant;
import java.util.Optional;

/**
 * The {@link DecidedTime} of each request whose receipts' time a clock has put ahead. It is in no
 * leaf. A revoke without one has its late edge, which is as true, so a lost record is no error.
 */
final class DecidedTimes {
  private DecidedTimes() {}

  /** The record to store for a request, if it needs one. */
  static Optional<byte[]> pack(Revoked request) {
    long micros = DecidedTime.latestMicros(request.getAccepted());
    return micros < request.getAccepted().getLatestMicros()
        ? Optional.of(new Packer().number(request.getFirst()).number(micros).finish())
        : Optional.empty();
  }

  static Instant of(HistoryView view, Revoke revoke) {
    Key key = Key.of(view.head.eraOfPosition(revoke.id()).number(), Key.Kind.DECIDED, revoke.id());
    return view.records
        .remaining(key)
        .map(Cursor.Entry::unpacker)
        .filter(in -> in.number() <= revoke.id())
        .map(in -> Moment.instant(in.number()))
        .orElse(revoke.accepted().latest());
  }
}
