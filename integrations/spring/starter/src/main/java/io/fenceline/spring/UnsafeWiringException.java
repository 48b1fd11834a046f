package io.fenceline.spring;

/** The application is put together in a way that would let revoked data out. */
public final class UnsafeWiringException extends IllegalStateException {
  UnsafeWiringException(String cause, String remedy) {
    super("Fenceline cannot guard this application: " + cause + ". " + remedy);
  }
}
