package io.fenceline.drill.driver;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.part.PartContext;
import io.fenceline.receipt.RollCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Waits for the roll calls, and notes when each came. Where one ends is known only once it has
 * come, so it also asks ahead: a slow fetch must not make the next one late. The stage's thread
 * owns it.
 */
final class RollCalls {
  /** The log's usual time between roll calls. */
  private static final long ASK_AHEAD_MICROS = 400_000;

  record Heard(long at, RollCall.Statement statement) {}

  private final PartContext stage;
  private final FencelineClient client;
  private final List<Heard> heard = new ArrayList<>();
  private final RangeSet<Long> called = TreeRangeSet.create();
  private final Set<Long> asked = Collections.synchronizedSet(new HashSet<>());
  private long first = Long.MAX_VALUE;
  private long last;
  private long askedAheadAt;

  RollCalls(PartContext stage, FencelineClient client) {
    this.stage = stage;
    this.client = client;
  }

  void accepted(long position) {
    first = Math.min(first, position);
    last = Math.max(last, position);
    askForGaps();
    long now = Recorder.now();
    if (now - askedAheadAt >= ASK_AHEAD_MICROS && !called.contains(last)) {
      askedAheadAt = now;
      ask(last);
    }
  }

  /** Whether every accepted revoke has had its roll call, or asking has failed. Any thread. */
  boolean isSettled() {
    return asked.isEmpty();
  }

  /** For any thread, once it is settled. */
  List<Heard> heard() {
    return heard;
  }

  private void askForGaps() {
    for (Range<Long> gap :
        called.complement().subRangeSet(Range.closedOpen(first, last + 1)).asRanges()) {
      ask(gap.lowerEndpoint());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The checker finds a roll call that never came.
  private void ask(long position) {
    if (asked.add(position)) {
      client
          .rollCall(position)
          .whenComplete((call, failure) -> {
            long at = Recorder.now();
            stage.run(() -> {
              if (failure == null && !called.contains(position)) {
                RollCall.Statement statement = call.statement();
                heard.add(new Heard(at, statement));
                called.add(Range.closedOpen(statement.first(), statement.last() + 1));
                askForGaps();
              }
              asked.remove(position);
            });
          });
    }
  }
}
