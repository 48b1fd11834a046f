package io.fenceline.log;

import io.fenceline.log.affected.AffectedLists;
import io.fenceline.log.affected.LedgerAccess;
import io.fenceline.log.ledger.GrantSampler;
import io.fenceline.receipt.SigningKey;
import io.fenceline.receipt.Verifier;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Lists from a ledger that the test's own thread applies entries to.
 *
 * @param beforeEachQuestion may apply entries, as the core does between a list's steps
 */
record DirectLists(WorkingState state, Runnable beforeEachQuestion) implements LedgerAccess {
  private static final SigningKey KEY = SigningKey.generate("test");

  AffectedLists.Draft ofReceipt(long id) {
    state.history().held(state.ledger().event()).join();
    return new AffectedLists(
            () -> this, state.history(), KEY.newSigner("n1", 1), new Verifier(KEY.publicKey()))
        .ofReceipt(state.history().compact(id).orElseThrow(), null, AffectedLists.MOST_ROWS);
  }

  @Override
  public <T> CompletableFuture<T> ask(Function<GrantSampler, T> question) {
    beforeEachQuestion.run();
    return CompletableFuture.completedFuture(read(question));
  }

  @Override
  public <T> T read(Function<GrantSampler, T> reading) {
    return reading.apply(state.ledger().sampler());
  }

  @Override
  public CompletableFuture<Long> written() {
    state.written().join();
    return CompletableFuture.completedFuture(read(GrantSampler::commits));
  }

  @Override
  public Sifted sift(byte[] from, byte[] to, Predicate<byte[]> wanted) {
    return state.whileOpen(state.ledger(), store -> store.sift(from, to, wanted)).orElseThrow();
  }
}
