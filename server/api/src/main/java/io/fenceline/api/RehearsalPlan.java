package io.fenceline.api;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When a node rehearses. A rehearsal takes cores from the node's own work, so the worst moment for
 * one is the start of a storm.
 *
 * <p>A node that may have to meet a storm cold rehearses one while it is quiet. A follower that is
 * busy from the start is warmed by that, but for a leader's work, so it rehearses only the lead.
 */
final class RehearsalPlan {
  enum Kind {
    NONE,
    LEAD,
    STORM
  }

  /** For a rehearsal of a storm that is under way. */
  enum Advice {
    GO_ON,
    WAIT,
    STOP
  }

  /**
   * The node at one moment.
   *
   * @param revokes how many it has applied
   * @param load how busy its machine or container has been since the last look, from 0 to 1
   */
  record Look(
      Duration time, boolean inTouch, boolean leads, long revokes, int hosts, double load) {}

  /** A smaller fleet is served well enough by cold code, so its nodes are in no hurry. */
  private static final int LARGE_FLEET_HOSTS = 100;

  /** A node first has to start, and a short-lived one never needs a rehearsal. */
  private static final Duration AT_THE_LATEST = Duration.ofMinutes(10);

  private static final int LEAD_AFTER_REVOKES = 2_000;

  /** By then a storm has compiled what a large fleet's leases depend on. */
  private static final Duration START_OF_A_STORM = Duration.ofSeconds(15);

  /** So many have warmed a node as well as a rehearsed storm would. */
  private static final int WARM_AFTER_REVOKES = 20_000;

  /** A rehearsed storm takes up to two. */
  private static final int LEAST_CORES_FOR_A_STORM = 4;

  private static final Duration QUIET_SPAN = Duration.ofSeconds(2);
  private static final int MOST_QUIET_REVOKES = 200;
  private static final double MOST_LOAD_TO_BEGIN = 0.6;
  private static final double MOST_LOAD_TO_GO_ON = 0.85;
  private static final Duration LONGEST_STORM = Duration.ofMinutes(2);

  private final Duration started;
  private long firstRevokes;
  private Look spanBegan;
  private Duration stormBegan = Duration.ZERO;
  private @Nullable Duration inUseSince;
  private boolean needsLead = true;
  private boolean needsStorm;

  RehearsalPlan(int cores, Look first) {
    started = first.time;
    firstRevokes = first.revokes;
    spanBegan = first;
    needsStorm = cores >= LEAST_CORES_FOR_A_STORM;
  }

  boolean isOver() {
    return !needsLead && !needsStorm;
  }

  /** What to rehearse now, which counts as done from then on. */
  Kind next(Look now) {
    needsLead &= !now.leads;
    if (!now.inTouch) {
      firstRevokes = now.revokes;
      spanBegan = now;
      return Kind.NONE;
    }
    long revokes = now.revokes - firstRevokes;
    boolean isLarge = now.hosts >= LARGE_FLEET_HOSTS;
    boolean isOld = isLongAfter(now, started, AT_THE_LATEST);
    needsStorm &= revokes < WARM_AFTER_REVOKES;
    if (endsQuietSpan(now) && needsStorm && (isLarge || isOld)) {
      needsStorm = false;
      needsLead = false;
      stormBegan = now.time;
      return Kind.STORM;
    }
    if (inUseSince == null && (revokes >= LEAD_AFTER_REVOKES || isOld)) {
      inUseSince = now.time;
    }
    Duration wait = isLarge || isOld ? START_OF_A_STORM : Duration.ZERO;
    if (needsLead && inUseSince != null && isLongAfter(now, inUseSince, wait)) {
      needsLead = false;
      return Kind.LEAD;
    }
    return Kind.NONE;
  }

  /** What a rehearsed storm should do now. A real one ends it, and does the rest of its job. */
  Advice during(Look now) {
    if (now.revokes - spanBegan.revokes > MOST_QUIET_REVOKES
        || isLongAfter(now, stormBegan, LONGEST_STORM)) {
      return Advice.STOP;
    }
    spanBegan = isLongAfter(now, spanBegan.time, QUIET_SPAN) ? now : spanBegan;
    return now.load > MOST_LOAD_TO_GO_ON || !now.inTouch ? Advice.WAIT : Advice.GO_ON;
  }

  private boolean endsQuietSpan(Look now) {
    boolean isQuiet =
        now.revokes - spanBegan.revokes <= MOST_QUIET_REVOKES && now.load <= MOST_LOAD_TO_BEGIN;
    boolean isOver = isLongAfter(now, spanBegan.time, QUIET_SPAN);
    spanBegan = isOver || !isQuiet ? now : spanBegan;
    return isOver && isQuiet;
  }

  private static boolean isLongAfter(Look now, Duration then, Duration span) {
    return now.time.minus(then).compareTo(span) >= 0;
  }
}
