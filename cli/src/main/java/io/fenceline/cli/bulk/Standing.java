package io.fenceline.cli.bulk;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GrantState;
import io.fenceline.client.Problem;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Whether a target is granted now. */
public enum Standing {
  GRANTED,
  REVOKED,
  NEVER_GRANTED,
  /** It is a whole patient or app, or the token may not look grants up. */
  CANNOT_TELL;

  /** The standing of each target, as far as the token may know it. */
  public static CompletableFuture<List<Standing>> of(FencelineClient client, List<Target> targets) {
    return lookUp(client, targets)
        .exceptionallyCompose(failure ->
            failure.getCause() instanceof FencelineException refusal
                    && refusal.problem().is(Problem.Kind.FORBIDDEN)
                ? completedFuture(Collections.nCopies(targets.size(), CANNOT_TELL))
                : failedFuture(failure));
  }

  /** As {@link #of}, but fails if the token may not look grants up. */
  static CompletableFuture<List<Standing>> lookUp(FencelineClient client, List<Target> targets) {
    List<Target> grants = targets.stream().filter(Standing::isGrant).toList();
    CompletableFuture<List<GrantState>> states =
        grants.isEmpty() ? completedFuture(List.of()) : client.lookUpBatch(grants);
    return states.thenApply(found -> match(targets, found.iterator()));
  }

  private static List<Standing> match(List<Target> targets, Iterator<GrantState> states) {
    List<Standing> standings = new ArrayList<>(targets.size());
    for (Target target : targets) {
      standings.add(isGrant(target) ? from(states.next()) : CANNOT_TELL);
    }
    return standings;
  }

  private static Standing from(GrantState state) {
    if (state.ticket() != null) {
      return GRANTED;
    }
    return state.epoch() == 0 ? NEVER_GRANTED : REVOKED;
  }

  private static boolean isGrant(Target target) {
    return !target.scope().isEmpty();
  }
}
