package io.fenceline.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Times a machine's cut-offs on its own clock, by dialling the log nodes in turn with bare TCP. */
final class FleetProbe {
  /** It is healed when the last attempt that failed began, so a return is never timed short. */
  record Cut(long beganMillis, long healedMillis) {}

  private static final int CALM_GAP_MILLIS = 200;
  private static final int CUT_OFF_GAP_MILLIS = 10;
  private static final int SHORTEST_CUT_MILLIS = 700;

  /** Ends an attempt before TCP repeats its SYN, so that success dates from the attempt's start. */
  private static final int TIMEOUT_MILLIS = 500;

  private final FleetPlan plan;
  private final List<InetSocketAddress> nodes;
  private final NavigableMap<Long, Boolean> answered = new ConcurrentSkipListMap<>();

  FleetProbe(FleetPlan plan, List<InetSocketAddress> nodes) {
    this.plan = plan;
    this.nodes = nodes;
  }

  List<Cut> watch() throws InterruptedException {
    plan.sleepUntil(0);
    for (int turn = 0; plan.nowMillis() < plan.millis(); turn++) {
      InetSocketAddress node = nodes.get(turn % nodes.size());
      Thread.startVirtualThread(() -> answered.put(plan.nowMillis(), answers(node)));
      var latest = answered.lastEntry();
      Thread.sleep(latest == null || latest.getValue() ? CALM_GAP_MILLIS : CUT_OFF_GAP_MILLIS);
    }
    return cuts(answered);
  }

  /** The stretches in which no node answered, given when each attempt began and how it ended. */
  static List<Cut> cuts(SortedMap<Long, Boolean> answered) {
    List<Cut> cuts = new ArrayList<>();
    long lastAnswered = 0;
    long lastFailed = 0;
    for (var attempt : answered.entrySet()) {
      if (!attempt.getValue()) {
        lastFailed = attempt.getKey();
        continue;
      }
      if (lastFailed - lastAnswered >= SHORTEST_CUT_MILLIS) {
        cuts.add(new Cut(lastAnswered, lastFailed));
      }
      lastAnswered = attempt.getKey();
    }
    return cuts;
  }

  private static boolean answers(InetSocketAddress node) {
    try (Socket socket = new Socket()) {
      socket.connect(node, TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
