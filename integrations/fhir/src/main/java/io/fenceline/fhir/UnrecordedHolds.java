package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The holds of an open write for which the patient's record has no room. They name the write and no
 * {@link Pause}, so only a run that knows what became of that write closes them.
 */
record UnrecordedHolds(FencelineClient client) {
  private static final String WHY = Pause.Kind.UNCOMMITTED.why;
  private static final Pattern REASON = Pattern.compile(WHY + " \\[Write (\\S+) (\\S+)]");

  static Optional<OpenWrite.Name> writeOf(Hold hold) {
    Matcher parts = REASON.matcher(hold.reason());
    return hold.caseReference().equals(Hold.IN_DOUBT) && parts.matches()
        ? Optional.of(new OpenWrite.Name(parts.group(1), parts.group(2)))
        : Optional.empty();
  }

  List<Hold> of(String patient, Predicate<OpenWrite.Name> writes) {
    try {
      return await(client.holdsOf(patient)).stream()
          .filter(hold -> writeOf(hold).filter(writes).isPresent())
          .toList();
    } catch (FencelineException failure) {
      if (HoldsRequired.areOff(failure)) {
        return List.of();
      }
      throw failure;
    }
  }

  /**
   * Holds the grants that the plan would revoke, in place of those revokes. A grant that the log
   * will not hold is revoked after the commit like the others.
   *
   * @return false if one has a newer ticket than the plan knew
   */
  boolean placeFor(OpenWrite.Name write, Plan plan) {
    List<Target> grants = plan.held.liveGrants().stream().filter(plan::ends).toList();
    plan.revokes.clear();
    String reason = "%s [Write %s %s]".formatted(WHY, write.id(), write.database());
    boolean isCurrent = true;
    for (Target grant : grants) {
      int epoch = plan.held.state(grant).epoch();
      String parts =
          String.join("\0", write.id(), grant.patient(), grant.app(), grant.scope(), "" + epoch);
      String key = UUID.nameUUIDFromBytes(parts.getBytes(UTF_8)).toString();
      try {
        var unused = await(client.beginHoldIn(grant, epoch, Hold.IN_DOUBT, reason, key));
      } catch (FencelineException failure) {
        if (failure.problem().is(Problem.Kind.NOT_DONE)) {
          isCurrent = false;
        } else if (!failure.problem().is(Problem.Kind.INVALID) && !HoldsRequired.areOff(failure)) {
          throw failure;
        }
      }
    }
    return isCurrent;
  }

  /**
   * For a write that has committed. The plan gains a revoke of each grant that the write holds and
   * no permit gives, since the write had won over it, however late it is applied.
   *
   * @return the holds to lift once those revokes are made
   */
  List<Long> settleIn(OpenWrite.Name write, Plan plan) {
    if (plan.change.wereWeighed() || !plan.held.showsAHold()) {
      return List.of();
    }
    List<Hold> holds = of(plan.change.patient(), write::equals);
    holds.stream()
        .map(Hold::target)
        .filter(grant -> plan.held.liveGrants().contains(grant))
        .filter(grant -> !plan.wanted.containsKey(grant) && !plan.ends(grant))
        .forEach(grant -> plan.revokes.put(grant, 1));
    return holds.stream().map(Hold::id).toList();
  }
}
