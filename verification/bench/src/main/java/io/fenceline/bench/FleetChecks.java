package io.fenceline.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Tries one machine's guards with the tickets of {@link FleetPlan}. One thread owns it. */
final class FleetChecks {
  private final List<Ticket> tickets;
  private final LongSupplier nowMillis;
  private final long[] lastRanMillis;
  private final SplittableRandom random = new SplittableRandom();
  private long checks;
  private long refusedAsRevoked;
  private long wrongRefusals;

  FleetChecks(List<Ticket> tickets, LongSupplier nowMillis) {
    this.tickets = tickets;
    this.nowMillis = nowMillis;
    lastRanMillis = new long[tickets.size() - FleetPlan.KEPT];
  }

  /** Runs an effect under a grant that nobody revokes, and says whether it ran. */
  boolean works(Guard guard) {
    checks++;
    try {
      guard.run(tickets.get(random.nextInt(FleetPlan.KEPT)), _ -> {});
      return true;
    } catch (Refused refused) {
      wrongRefusals += refused.reason() == Refused.Reason.REVOKED ? 1 : 0;
      return false;
    }
  }

  /** Tries a marked grant whose revoke is due: half the time any, and else a recent one. */
  void tryRevoked(Guard guard) {
    int due = Math.clamp(nowMillis.getAsLong() / FleetPlan.TICK_MILLIS, 1, lastRanMillis.length);
    int tick =
        random.nextBoolean() ? random.nextInt(due) : due - (int) Math.pow(due, random.nextDouble());
    checks++;
    try {
      guard.run(
          tickets.get(FleetPlan.KEPT + tick), _ -> lastRanMillis[tick] = nowMillis.getAsLong());
    } catch (Refused refused) {
      refusedAsRevoked += refused.reason() == Refused.Reason.REVOKED ? 1 : 0;
    }
  }

  long wrongRefusals() {
    return wrongRefusals;
  }

  void putInto(ObjectNode report) {
    report.put("checks", checks).put("refused_as_revoked", refusedAsRevoked);
    ArrayNode lastRan = report.put("wrong_refusals", wrongRefusals).putArray("marked_last_ran_ms");
    Arrays.stream(lastRanMillis).forEach(lastRan::add);
  }

  /**
   * For each marked revoke that was accepted, how long afterwards a machine last used its grant.
   */
  static IntStream staleMillis(JsonNode revoker, JsonNode machine) {
    JsonNode accepted = revoker.required("marked_accepted_ms");
    JsonNode lastRan = machine.required("marked_last_ran_ms");
    return IntStream.range(0, accepted.size())
        .filter(tick -> accepted.get(tick).asInt() >= 0)
        .map(tick -> lastRan.required(tick).asInt() - accepted.get(tick).asInt());
  }
}
