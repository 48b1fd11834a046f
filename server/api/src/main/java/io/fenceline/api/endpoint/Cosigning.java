package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.unavailable;

import io.fenceline.api.NodeKeys;
import io.fenceline.api.http.ApiCall;
import io.fenceline.history.History;
import io.fenceline.log.Service;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Signatures;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.Tally;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import io.vertx.core.Future;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers the signatures of a majority of the log's members, when a proof is asked for. */
public final class Cosigning {
  private static final Logger LOG = LoggerFactory.getLogger(Cosigning.class);

  private final Service service;
  private final Signer signer;
  private final Verifier verifier;

  private final History history;
  private final Executor thread;

  /** The round of {@link #checkpoint} that has not begun yet. */
  private @Nullable CompletableFuture<Checkpoint.Signed> next;

  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

  public Cosigning(Service service, NodeKeys keys, History history, Executor thread) {
    this.history = history;
    this.thread = thread;
    this.service = service;
    this.signer = keys.signer();
    this.verifier = Verifier.parse(keys.publicKey());
  }

  Signer signer() {
    return signer;
  }

  /**
   * A majority's checkpoint of all that this node's history holds now. Signatures cost more than
   * the rest of a proof, so one round runs at a time, and all who ask meanwhile share the next.
   */
  synchronized Future<Checkpoint.Signed> checkpoint(ApiCall call) {
    if (next == null) {
      next = last.handleAsync((_, _) -> begin(), thread).thenCompose(this::gather);
      last = next;
    }
    return call.await(next);
  }

  private Checkpoint.Signed begin() {
    synchronized (this) {
      next = null;
    }
    return history.checkpoint(signer);
  }

  /** Adds the others' signatures to this node's. */
  Future<Checkpoint.Signed> byMajority(ApiCall call, Checkpoint.Signed own) {
    return call.await(gather(own));
  }

  private CompletableFuture<Checkpoint.Signed> gather(Checkpoint.Signed own) {
    return new Round<>(own, Checkpoint.Signed::with, verifier::signatures)
        .run(() -> service.askPeersToSign(own.unverified()));
  }

  /** Signs the tally of the manifest that was logged as this event, and has the others check it. */
  Future<Tally.Signed> byMajority(ApiCall call, Tally tally, long event) {
    return call.await(
        new Round<>(signer.sign(tally), Tally.Signed::with, verifier::signatures)
            .run(() -> service.askPeersToSign(tally, event)));
  }

  /** Signs the statement of a list, and has the others work out its last page too. */
  Future<ListStatement.Signed> byMajority(
      ApiCall call, ListStatement list, ListStatement.@Nullable Signed before) {
    return call.await(
        new Round<>(signer.sign(list), ListStatement.Signed::with, verifier::signatures)
            .run(() -> service.askPeersToSign(list, before)));
  }

  private interface Check<T> {
    Signatures of(T signed) throws VerificationException;
  }

  private final class Round<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final BinaryOperator<T> join;
    private final Check<T> check;
    private T gathered;
    private int signed = 1;
    private int quorum = signer.quorum();
    private int members;
    private int unanswered;

    Round(T own, BinaryOperator<T> join, Check<T> check) {
      this.gathered = own;
      this.join = join;
      this.check = check;
    }

    /** A key from 0.1.0 makes a proof by itself. */
    synchronized CompletableFuture<T> run(Supplier<List<CompletableFuture<T>>> ask) {
      if (signer.isFromBeforeQuorums()) {
        return CompletableFuture.completedFuture(gathered);
      }
      List<CompletableFuture<T>> answers = ask.get();
      members = answers.size() + 1;
      unanswered = answers.size();
      settle();
      for (CompletableFuture<T> answer : answers) {
        var _ = answer.whenComplete((theirs, _) -> answered(theirs));
      }
      return result;
    }

    private synchronized void answered(@Nullable T theirs) {
      unanswered--;
      if (theirs != null && !result.isDone()) {
        try {
          T joined = join.apply(gathered, theirs);
          Signatures found = check.of(joined);
          gathered = joined;
          signed = found.nodes().size();
          quorum = found.quorum();
        } catch (VerificationException | IllegalArgumentException e) {
          LOG.warn("another node's signature is of no use: {}", e.getMessage());
        }
      }
      settle();
    }

    private void settle() {
      int needed = Math.max(quorum, members / 2 + 1);
      if (signed >= needed) {
        result.complete(gathered);
      } else if (unanswered == 0) {
        String advice = quorum > members ? "run 'fenceline key rotate'" : "try again";
        result.completeExceptionally(
            unavailable(
                "a proof needs the signatures of %d log nodes, and %d of %d gave theirs; %s"
                    .formatted(needed, signed, members, advice)));
      }
    }
  }
}
