package io.fenceline.log.affected;

import io.fenceline.log.ledger.GrantSampler;
import io.fenceline.log.ledger.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One ledger, for a thread that is not its own. Every call fails with {@link ListRefused} once a
 * snapshot has replaced that ledger.
 */
public interface LedgerAccess {
  /**
   * The wanted rows of a stretch of keys.
   *
   * @param last the last key that was looked at, or null if no key is left
   */
  @SuppressWarnings("ArrayRecordComponent") // Handed over, never compared.
  record Sifted(List<Store.Put> rows, byte @Nullable [] last) {}

  /** Asks on the ledger's thread, as a caller's request that other work overtakes. */
  <T> CompletableFuture<T> ask(Function<GrantSampler, T> question);

  /** Runs on this thread, and keeps the store open meanwhile. */
  <T> T read(Function<GrantSampler, T> reading);

  /** Yields a count of commits, once {@link #sift} finds all of those. */
  CompletableFuture<Long> written();

  /** Looks at the first keys of a range, for some milliseconds. Runs on this thread. */
  Sifted sift(byte[] from, byte[] to, Predicate<byte[]> wanted);
}
