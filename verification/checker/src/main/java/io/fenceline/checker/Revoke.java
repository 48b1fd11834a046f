package io.fenceline.checker;

import io.fenceline.checker.Line.Completed;
import io.fenceline.checker.Line.RevokeSent;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** All that the client saw of one revoke request. What it never saw is {@link Stamp#NEVER}. */
final class Revoke {
  final RevokeSent request;
  final Stamp due;

  /** When the client heard of the acceptance, which is no earlier than the acceptance itself. */
  Stamp accepted = Stamp.NEVER;

  long position;
  int epoch;
  boolean changedNothing;

  Stamp completed = Stamp.NEVER;
  Stamp lastStale = Stamp.NEVER;
  @Nullable Completed receipt;
  Stamp called = Stamp.NEVER;
  Line.@Nullable RollCall rollCall;

  /** When the last effect ended that was open on one of its grants as it went in; else 0. */
  long openUntilMicros;

  Revoke(RevokeSent request, Stamp due) {
    this.request = request;
    this.due = due;
  }

  /** Milliseconds from the due time; infinite if that moment never came. */
  double millisTo(Stamp moment) {
    return moment.happened() ? (moment.micros() - due.micros()) / 1e3 : Double.POSITIVE_INFINITY;
  }

  /** The number of the grant, the patient or the app. */
  int target() {
    return switch (request.scope()) {
      case GRANT -> request.grant();
      case PATIENT -> request.patient();
      case APP -> request.app();
    };
  }

  @Override
  public String toString() {
    String scope = request.scope().name().toLowerCase(Locale.ROOT);
    return "revoke %d (%s %d, receipt %d)".formatted(request.request(), scope, target(), position);
  }
}
