package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Search;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the history shows to have been done about some evidence. Idempotency keys cannot tell, since
 * they expire, and each belongs to one token's name.
 */
final class EarlierRuns {
  enum Placed {
    NEVER,
    OPEN,
    CLOSED
  }

  private record Step(Target target, @Nullable String caseReference, String reason) {}

  private record Done(long id, Instant accepted) {}

  private static final int PAGE = 1_000;

  private final Map<Step, Done> revokes = new HashMap<>();
  private final Map<Step, Long> holds = new HashMap<>();
  private final Set<Long> closed = new HashSet<>();

  /** Reads all that the searches find, and remembers the wanted receipts. */
  EarlierRuns(FencelineClient client, Set<Search> searches, Predicate<Receipt> wanted) {
    for (Search search : searches) {
      for (Long after = search.after(); after != null; ) {
        Search.Page page =
            await(client.search(search.includingHolds().withLimit(PAGE).withAfter(after)));
        page.receipts().stream().filter(wanted).forEach(this::add);
        after = page.next();
      }
    }
  }

  private void add(Receipt receipt) {
    HoldStep step = receipt.hold();
    if (step == null) {
      revokes.put(
          new Step(receipt.target(), receipt.caseReference(), ""),
          new Done(receipt.id(), receipt.accepted().earliest()));
    } else if (step.action() == HoldStep.Action.HOLD) {
      holds.put(new Step(receipt.target(), receipt.caseReference(), step.reason()), receipt.id());
    } else {
      closed.add(step.closes());
      if (step.action() == HoldStep.Action.REVOKE_AND_BAR) {
        holds.put(new Step(receipt.target(), receipt.caseReference(), step.reason()), receipt.id());
      }
    }
  }

  boolean revokedAfter(Instant time, Target target, @Nullable String caseReference) {
    Done last = revokes.get(new Step(target, caseReference, ""));
    return last != null && last.accepted.isAfter(time);
  }

  boolean revokedAfterHold(Target target, String caseReference, String reason) {
    Done last = revokes.get(new Step(target, caseReference, ""));
    return last != null
        && last.id > holds.getOrDefault(new Step(target, caseReference, reason), Long.MAX_VALUE);
  }

  Placed hold(Target target, @Nullable String caseReference, String reason) {
    Long id = holds.get(new Step(target, caseReference, reason));
    if (id == null) {
      return Placed.NEVER;
    }
    return closed.contains(id) ? Placed.CLOSED : Placed.OPEN;
  }
}
