package io.fenceline.client;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps a store, and tells the log how far that has erased it. One thread owns it.
 *
 * <p>The position is fixed before the sweep begins. It is the lower of the last up to which every
 * receipt is complete, since a write that is still under way could land behind the sweep, and the
 * last in the purger's own table, which cannot recognise a later revoke.
 * verification/models/erasure.pml checks this.
 *
 * {@snippet :
 * StatedSweep sweep = new StatedSweep(client, "lake", guard::position, lake::erase);
 * Purger.start(guard, sweep::runIfDue);
 * }
 */
public final class StatedSweep {
  private static final int LONGEST_PAUSE_SECONDS = 30;

  /** A store gets this many tries within its time limit, at least. */
  private static final int SWEEPS_IN_A_LIMIT = 20;

  /** Deletes a store's revoked copies. */
  @FunctionalInterface
  public interface Eraser {
    /**
     * Says what may be left of the revokes through a position. A copy counts as kept if the guard
     * lacked that position when it was judged, or if its ticket is of another cluster.
     */
    Leftovers erase(long through) throws Exception;

    /**
     * A note of the store's present state, of up to 128 bytes, or null if it cannot tell a restore.
     */
    default @Nullable String mark() throws Exception {
      return null;
    }

    /** Whether the store may have lost deletions that it had when that mark was made. */
    default boolean wasRestoredSince(String mark) throws Exception {
      return false;
    }
  }

  private record Said(int generation, long through, Leftovers left) {}

  private final Stores stores;
  private final String store;
  private final LongSupplier tablePosition;
  private final Eraser eraser;
  private long dueNanos = System.nanoTime();
  private @Nullable Said last;

  /** The client's token must have the name of the store's owner. */
  public StatedSweep(
      FencelineClient client, String store, LongSupplier tablePosition, Eraser eraser) {
    this.stores = client.stores();
    this.store = store;
    this.tablePosition = tablePosition;
    this.eraser = eraser;
  }

  /** Runs at most every 30 s, or twenty times in the store's limit if that is more often. */
  public void runIfDue() throws Exception {
    if (System.nanoTime() - dueNanos >= 0) {
      run();
    }
  }

  /** Sweeps even if the log does not answer, and then throws. It states nothing twice. */
  public void run() throws Exception {
    SweepStart start;
    try {
      start = begin();
    } catch (ExecutionException e) {
      var unused = eraser.erase(0);
      throw e;
    }
    long through = Math.min(start.completeThrough(), tablePosition.getAsLong());
    String before = eraser.mark();
    Said said = new Said(start.generation(), through, eraser.erase(through));
    String after = eraser.mark();
    if ((before != null && eraser.wasRestoredSince(before)) || wasRestoredSince(start)) {
      stores.reset(store).get();
      throw new IllegalStateException("the store " + store + " was restored during its sweep");
    }
    if (!said.equals(last)) {
      stores.state(store, said.generation, said.through, said.left, after).get();
      last = said;
    }
    int pause = Math.min(LONGEST_PAUSE_SECONDS, start.eraseWithinSeconds() / SWEEPS_IN_A_LIMIT);
    dueNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(pause);
  }

  /** A restored store's statements are voided before its sweep, which may take hours. */
  private SweepStart begin() throws Exception {
    SweepStart start = stores.beginSweep(store).get();
    if (!wasRestoredSince(start)) {
      return start;
    }
    stores.reset(store).get();
    return stores.beginSweep(store).get();
  }

  private boolean wasRestoredSince(SweepStart start) throws Exception {
    for (String mark : start.marks()) {
      if (eraser.wasRestoredSince(mark)) {
        return true;
      }
    }
    return false;
  }
}
