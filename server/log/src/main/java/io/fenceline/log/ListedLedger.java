package io.fenceline.log;

import io.fenceline.log.affected.LedgerAccess;
import io.fenceline.log.affected.ListRefused;
import io.fenceline.log.ledger.GrantSampler;
import io.fenceline.log.ledger.Ledger;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** A node's ledger as one page of a list uses it. */
record ListedLedger(WorkingState state, CoreHost host, Ledger ledger) implements LedgerAccess {
  @Override
  public <T> CompletableFuture<T> ask(Function<GrantSampler, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    boolean taken =
        host.offer(
            _ -> {
              if (state.ledger().equals(ledger) && ledger.canAnswerReads()) {
                answer.complete(question.apply(ledger.sampler()));
              } else {
                answer.completeExceptionally(replaced());
              }
            },
            () -> answer.completeExceptionally(replaced()),
            0);
    return taken ? answer : CompletableFuture.failedFuture(replaced());
  }

  @Override
  public <T> T read(Function<GrantSampler, T> reading) {
    return state
        .whileOpen(ledger, _ -> reading.apply(ledger.sampler()))
        .orElseThrow(ListedLedger::replaced);
  }

  @Override
  public CompletableFuture<Long> written() {
    record Writing(long commits, CompletableFuture<Void> done) {}
    return ask(sampler -> new Writing(sampler.commits(), state.written()))
        .thenCompose(writing -> writing.done().thenApply(_ -> writing.commits()));
  }

  @Override
  public Sifted sift(byte[] from, byte[] to, Predicate<byte[]> wanted) {
    return state
        .whileOpen(ledger, store -> store.sift(from, to, wanted))
        .orElseThrow(ListedLedger::replaced);
  }

  private static ListRefused replaced() {
    return ListRefused.unavailable("this node cannot list just now; try another");
  }
}
