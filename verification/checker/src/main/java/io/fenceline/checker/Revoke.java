package io.fenceline.checker;

import io.fenceline.checker.Line.Completed;
import io.fenceline.checker.Line.RevokeSent;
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
    return due.millisTo(moment);
  }

  Target target() {
    return Target.of(request.scope(), request.grant(), request.patient(), request.app());
  }

  @Override
  public String toString() {
    return "revoke %d (%s, receipt %d)".formatted(request.request(), target(), position);
  }
}
