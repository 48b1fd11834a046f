package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.unavailable;

import io.fenceline.api.NodeKeys;
import io.fenceline.api.http.ApiCall;
import io.fenceline.log.Service;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Signatures;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import io.vertx.core.Future;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers the signatures of a majority of the log's members, when a proof is asked for. */
public final class Cosigning {
  private static final Logger LOG = LoggerFactory.getLogger(Cosigning.class);

  private final Service service;
  private final Signer signer;
  private final Verifier verifier;

  public Cosigning(Service service, NodeKeys keys) {
    this.service = service;
    this.signer = keys.signer();
    this.verifier = Verifier.parse(keys.publicKey());
  }

  Signer signer() {
    return signer;
  }

  /** Adds the others' signatures to this node's. A key from 0.1.0 makes a proof by itself. */
  Future<Checkpoint.Signed> byMajority(ApiCall call, Checkpoint.Signed own) {
    return signer.isFromBeforeQuorums()
        ? Future.succeededFuture(own)
        : call.await(new Round(own).start());
  }

  private final class Round {
    final CompletableFuture<Checkpoint.Signed> result = new CompletableFuture<>();
    private Checkpoint.Signed gathered;
    private int signed = 1;
    private int quorum = signer.quorum();
    private int members;
    private int unanswered;

    Round(Checkpoint.Signed own) {
      this.gathered = own;
    }

    synchronized CompletableFuture<Checkpoint.Signed> start() {
      var answers = service.askPeersToSign(gathered.unverified());
      members = answers.size() + 1;
      unanswered = answers.size();
      settle();
      for (CompletableFuture<Checkpoint.Signed> answer : answers) {
        var _ = answer.whenComplete((theirs, _) -> answered(theirs));
      }
      return result;
    }

    private synchronized void answered(Checkpoint.@Nullable Signed theirs) {
      unanswered--;
      if (theirs != null && !result.isDone()) {
        try {
          Checkpoint.Signed joined = gathered.with(theirs);
          Signatures found = verifier.signatures(joined);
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
