package io.fenceline.log.intake;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.HoldsStage;
import java.util.OptionalLong;

/**
 * Tells a leader when holds may begin. An agent or a guard that knows nothing of holds has a lease
 * only from a renewal that precedes the fleet's declaration in the log. That lease was asked for
 * before this leader saw the declaration, and so has run out one fence wait later.
 */
public final class HoldsStarter {
  private final Ledger ledger;
  private OptionalLong sinceNanos = OptionalLong.empty();

  public HoldsStarter(Ledger ledger) {
    this.ledger = ledger;
  }

  /** True after each fence wait for as long as holds are waiting, in case a proposal is lost. */
  public boolean isDue(long nowNanos) {
    if (ledger.holds().stage() != HoldsStage.HOLDS_STAGE_WAITING) {
      return false;
    }
    boolean due = nowNanos - sinceNanos.orElse(nowNanos) >= ledger.terms().fenceWaitNanos();
    if (due || sinceNanos.isEmpty()) {
      sinceNanos = OptionalLong.of(nowNanos);
    }
    return due;
  }
}
