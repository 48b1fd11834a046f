package io.fenceline.checker;

import io.fenceline.checker.Line.Scope;
import java.util.Locale;

/** The grant, the patient or the app that a revoke or a hold names. */
record Target(Scope scope, int number) {
  static Target of(Scope scope, int grant, int patient, int app) {
    return new Target(
        scope,
        switch (scope) {
          case GRANT -> grant;
          case PATIENT -> patient;
          case APP -> app;
        });
  }

  @Override
  public String toString() {
    return scope.name().toLowerCase(Locale.ROOT) + " " + number;
  }
}
