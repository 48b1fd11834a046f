package io.fenceline.client;

/**
 * What a sweep of a store could not erase.
 *
 * @param kept how many copies are revoked and still there, or could not be judged
 * @param exceptions the parts of the store that it did not sweep, in up to 128 bytes, or empty. It
 *     goes into proofs, so it must name no patient.
 */
public record Leftovers(long kept, String exceptions) {
  public static final Leftovers NONE = new Leftovers(0, "");
}
