package io.fenceline.data;

/**
 * What a statement of a store's erasure needs of that store. The client's {@code StatedSweep} asks
 * the same three questions.
 */
public interface Erasure {
  /**
   * What may be left of the revokes.
   *
   * @param kept the copies that are revoked and still there, or that could not be judged
   * @param exceptions names the parts that were not purged, or is empty
   */
  record Left(long kept, String exceptions) {}

  /** Deletes the revoked copies, and says what may be left of the revokes through a position. */
  Left erase(long through) throws Exception;

  /** A note of the store's present state, for {@link #wasRestoredSince}. */
  String mark() throws Exception;

  /** Whether the store may have lost deletions that it had when that mark was made. */
  boolean wasRestoredSince(String mark) throws Exception;
}
