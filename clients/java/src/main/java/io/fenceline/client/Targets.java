package io.fenceline.client;

import io.fenceline.receipt.Target;

/** Makes targets. An empty part is refused, as it would widen a grant to a patient or an app. */
public final class Targets {
  private Targets() {}

  public static Target grant(String patient, String app, String scope) {
    return new Target(given("patient", patient), given("app", app), given("scope", scope));
  }

  /** Every grant of a patient. */
  public static Target patient(String patient) {
    return new Target(given("patient", patient), "", "");
  }

  /** Every grant of a patient to one app, whatever its scope: the patient disconnects the app. */
  public static Target patientAndApp(String patient, String app) {
    return new Target(given("patient", patient), given("app", app), "");
  }

  /** Every grant to an app. */
  public static Target app(String app) {
    return new Target("", given("app", app), "");
  }

  private static String given(String name, String part) {
    if (part.isEmpty()) {
      throw new IllegalArgumentException("the " + name + " is empty");
    }
    return part;
  }
}
