package io.fenceline.fhir;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import java.util.List;

/** Without holds, a reader of Consents could only guess at a revoke, or leave a grant live. */
public final class HoldsRequired {
  static final String REMEDY =
      "the log takes no holds, which Consents need; upgrade every log node, agent and guard, and"
          + " run 'fenceline hold fleet-upgraded'. Until then, end access with 'fenceline revoke'";

  private static final int WAIT_SECONDS = 5;

  private HoldsRequired() {}

  /**
   * Only the log's own answer refuses. A server must start during an outage, to send the
   * withdrawals that it owes.
   *
   * @throws IllegalStateException if the log says that it takes no holds
   */
  public static void check(FencelineClient client) {
    try {
      var unused =
          FencelineClient.await(
              client
                  .holdsOf("(any patient)")
                  .copy()
                  .completeOnTimeout(List.of(), WAIT_SECONDS, SECONDS));
    } catch (FencelineException failure) {
      if (areOff(failure)) {
        throw new IllegalStateException(REMEDY, failure);
      }
    }
  }

  /** A node of release 0.4.0 does not know the question. */
  static boolean areOff(FencelineException failure) {
    return failure.problem().is(Problem.Kind.HOLDS_OFF)
        || failure.problem().is(Problem.Kind.NOT_FOUND);
  }
}
