package io.fenceline.keycloak;

/**
 * Tells what somebody has decided from what Keycloak does on the way to something else. Only a
 * decision revokes, and anything else holds. Keycloak tells a store of neither, and may call it in
 * a session that shows nothing of the request, so only the callers on the stack can say.
 */
final class Origin {
  private Origin() {}

  /** An import deletes each user, client or realm that it overwrites. */
  static boolean isImport() {
    return isWithin("org.keycloak.partialimport.") || isWithin("org.keycloak.exportimport.");
  }

  /**
   * Whether an administrator is editing this user. What a mapper copies from a directory or from an
   * identity provider is no more right than that mapper's settings.
   */
  static boolean isEditOfUser() {
    return isWithin("org.keycloak.services.resources.admin.UserResource")
        && !isWithin("org.keycloak.storage.UserStorageManager");
  }

  private static boolean isWithin(String prefix) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().startsWith(prefix)));
  }
}
