package io.fenceline.spring;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;

/** What an application under test tells its test. */
public final class Markers {
  private Markers() {}

  /** Prints the line even from work that is revoked or has no lease. */
  public static void print(String line) {
    try (Permit.Scope forTheTest = Gate.exempt()) {
      System.out.println(line);
    }
  }
}
