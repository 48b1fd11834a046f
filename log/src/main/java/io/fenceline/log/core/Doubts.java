package io.fenceline.log.core;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Doubt;
import io.fenceline.protocol.pb.DoubtAnswer;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the hosts of a small entry's cells while it commits, so that its seal can follow at once.
 * It is for timing, and runs only in every other period of {@code -Dfenceline.doubts=MILLIS}.
 */
final class Doubts {
  private static final long PERIOD_MICROS = 1_000 * Long.getLong("fenceline.doubts", 0);
  private static final int MOST_REVOKES = 8;
  private static final long PATIENCE_NANOS = 20_000_000;

  /** No receipt waits for the feed of doubted revokes, so several share one. */
  private static final long FEED_SPACING_NANOS = 8_000_000;

  private static final class Flight {
    final Set<TableWatch> clear = new HashSet<>();
    long registryVersion;
    long startNanos;
    @Nullable Range<Long> positions;
  }

  private final Ledger ledger;
  private final Fleet fleet;
  private final Agents agents;
  private final Map<Long, Flight> flights = new LinkedHashMap<>();
  private final List<Long> cleared = new ArrayList<>();
  private long lastStamp;
  private long nowNanos;
  private long fedNanos;

  Doubts(long term, Ledger ledger, Fleet fleet, Agents agents) {
    this.ledger = ledger;
    this.fleet = fleet;
    this.agents = agents;
    lastStamp = term << 40;
  }

  /** Stamps an entry that is about to be proposed, if its cells can be foreseen. */
  void raise(LogEntry.Builder entry) {
    int count = entry.getRequest().getRequest().getGroup().getRevokesCount();
    long micros = entry.getRequest().getOrdered().getLatestMicros();
    if (PERIOD_MICROS == 0 || micros / PERIOD_MICROS % 2 == 0 || count == 0 || count > MOST_REVOKES) {
      return;
    }
    List<Integer> cells = ledger.readAhead(entry.build()).cells();
    if (cells.isEmpty()) {
      return;
    }
    entry.setDoubtStamp(++lastStamp).addAllDoubtedCells(cells);
    Flight flight = new Flight();
    flight.registryVersion = ledger.registry().version();
    flight.startNanos = nowNanos;
    flights.put(lastStamp, flight);
    agents.sendToAll(ToAgent.newBuilder().setDoubt(Doubt.newBuilder().setStamp(lastStamp).addAllCells(cells)).build());
  }

  /** Returns whether its seal may come without a feed. */
  boolean applied(long stamp, long first) {
    Flight flight = flights.get(stamp);
    if (flight != null && first <= ledger.position()) {
      flight.positions = Ledger.positions(first, ledger.position());
    }
    return flight != null;
  }

  void answered(TableWatch table, DoubtAnswer answer) {
    Flight flight = flights.get(answer.getStamp());
    if (flight != null && !answer.getClear()) {
      flights.remove(answer.getStamp());
      agents.feeder().ledgerChanged();
    } else if (flight != null && flight.clear.add(table) && flight.clear.size() >= fleet.all().size()) {
      cleared.add(answer.getStamp());
    }
  }

  /** Has the seals proposed that every host is clear for. */
  void step(long now, Consumer<LogEntry.Builder> propose) {
    nowNanos = now;
    if (PERIOD_MICROS == 0) {
      return;
    }
    long version = ledger.registry().version();
    flights.values().removeIf(f -> now - f.startNanos > PATIENCE_NANOS || f.registryVersion != version);
    cleared.retainAll(flights.keySet());
    if (!cleared.isEmpty()) {
      propose.accept(LogEntry.newBuilder().addAllClearStamps(cleared).setClearRegistryVersion(version));
      cleared.clear();
    }
    if (now - fedNanos > FEED_SPACING_NANOS) {
      fedNanos = now;
      agents.feeder().ledgerChanged();
    }
  }

  void settled(List<Long> stamps) {
    stamps.forEach(flights::remove);
  }

  void leaveOut(RangeSet<Long> candidates) {
    for (Flight flight : flights.values()) {
      if (flight.positions != null) {
        candidates.remove(flight.positions);
      }
    }
  }
}
