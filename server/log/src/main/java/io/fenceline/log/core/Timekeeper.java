package io.fenceline.log.core;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.time.EndTime;
import io.fenceline.log.time.LogClock;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.raft.time.Stamp;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's {@link LogClock}. A leader commits the time, and a follower tells the leader if it
 * has measured more. Call it only while there is a leader, since a lone node has one clock.
 */
final class Timekeeper {
  /** While the nodes disagree by more, as they do until each has stepped, nothing is concluded. */
  private static final long WIDEST_MICROS = TimeUnit.SECONDS.toMicros(10);

  private static final long COMMIT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TELL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A change of the doubt by less than this waits for the next commit. */
  private static final long NEWS_MICROS = TimeUnit.SECONDS.toMicros(1);

  private record Reading(EndTime plain, LogTime time, boolean nodesAgree) {}

  private final Core.Setting setting;
  private final Ledger ledger;
  private final LogClock clock;
  private @Nullable LogTime proposed;
  private long proposedNanos;
  private long toldNanos;
  private boolean doubted;

  /** When this node last followed a leader of an earlier release. */
  private @Nullable Stamp watched;

  Timekeeper(Core.Setting setting, Ledger ledger) {
    this.setting = setting;
    this.ledger = ledger;
    clock = new LogClock(setting.hostClocks().measured());
    toldNanos = setting.clock().bootNanos() - TELL_NANOS;
  }

  /** For a leader. */
  EndTime endTime() {
    Reading now = read(true);
    EndTime adjusted = now.plain().within(now.time());
    return ledger.holds().stage() == HoldsStage.HOLDS_STAGE_ON ? adjusted : adjusted.withoutHolds();
  }

  private Reading read(boolean leads) {
    EndTime plain = setting.endTime().get();
    Stamp wall = setting.log().byWallClocks();
    long earliest = wall.time().earliestMicros();
    boolean agree = wall.time().latestMicros() - earliest <= WIDEST_MICROS;
    long wallMicros = agree ? earliest : Math.max(earliest, plain.passedMicros());
    LogTime logged =
        ledger.time().isKnown()
            ? ledger.time().last()
            : Objects.requireNonNullElseGet(proposed, () -> first(wallMicros));
    boolean isVouchedFor = !ledger.time().isKnown() && logged.getWallMicros() == wallMicros;
    LogTime time = clock.read(wall.bootNanos(), wallMicros, agree, logged, leads && !isVouchedFor);
    if (agree) {
      boolean doubts = LogClock.isInDoubt(time);
      if (doubted && !doubts) {
        // What this node's wall clock read before is now known to have been wrong.
        setting.log().believeWallClock();
      }
      doubted = doubts;
    }
    clock.measured().ifPresent(setting.hostClocks()::keep);
    return new Reading(plain, time, agree);
  }

  /**
   * A leader of an earlier release has watched the clocks until now. If this node has followed
   * none, nobody has since the log's last request.
   */
  private LogTime first(long wallMicros) {
    long lastMicros = ledger.time().lastOrderedMicros();
    boolean believes =
        hasNotSteppedSince(watched, wallMicros)
            || lastMicros == 0
            || ledger.apps().liveGrants() == 0;
    return ledger.time().first(believes ? wallMicros : lastMicros);
  }

  private boolean hasNotSteppedSince(@Nullable Stamp then, long wallMicros) {
    return then != null
        && LogClock.bearsOut(
            TimeUnit.NANOSECONDS.toMicros(setting.clock().bootNanos() - then.bootNanos()),
            wallMicros - then.time().earliestMicros());
  }

  void heard(LogTime ofMember) {
    clock.hear(ofMember);
  }

  void beginTerm() {
    proposed = null;
    if (ledger.time().isKnown()) {
      var _ = read(true);
    }
  }

  void lead(Proposer log, long nowNanos) {
    if (!ledger.founded()) {
      return;
    }
    Reading now = read(true);
    if (now.nodesAgree()
        && (proposed == null
            || nowNanos - proposedNanos >= COMMIT_NANOS
            || isNews(now.time(), proposed))) {
      proposed = now.time();
      proposedNanos = nowNanos;
      log.propose(
          LogEntry.newBuilder().setTime(now.time()),
          answer -> proposed = answer == null ? null : proposed);
    }
  }

  private static boolean isNews(LogTime now, LogTime before) {
    long seen = now.getWallMicros() - before.getWallMicros();
    return Math.abs(now.getLeastMicros() - before.getLeastMicros() - seen) > NEWS_MICROS
        || Math.abs(now.getMostMicros() - before.getMostMicros() - seen) > NEWS_MICROS;
  }

  void follow(boolean leaderIsOlder, Consumer<LogTime> tellLeader, long nowNanos) {
    watched = leaderIsOlder ? setting.log().byWallClocks() : watched;
    if (!ledger.founded() || !ledger.time().isKnown()) {
      return;
    }
    LogTime own = read(false).time();
    LogTime logged = ledger.time().last();
    long more =
        (own.getLeastMicros() - own.getWallMicros())
            - (logged.getLeastMicros() - logged.getWallMicros());
    if (more > WIDEST_MICROS && nowNanos - toldNanos >= TELL_NANOS) {
      toldNanos = nowNanos;
      tellLeader.accept(own);
    }
  }

  /** Takes the wall clocks on trust, if they read the time that an operator has given. */
  void confirm(long trueMicros, Proposer log, Consumer<Reply> reply) {
    Reading now = read(true);
    long wallMicros = now.time().getWallMicros();
    if (!now.nodesAgree() || !LogClock.isNear(wallMicros, trueMicros)) {
      String clocks =
          now.nodesAgree()
              ? "read " + Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS)
              : "disagree with each other";
      reply.accept(
          Calls.rejected(
              Rejection.Kind.KIND_ENDS_ANOTHER,
              "nothing was confirmed, since the log nodes' clocks %s; set them to within a minute of the true time, and give that time"
                  .formatted(clocks)));
      return;
    }
    LogTime.Builder time =
        LogTime.newBuilder()
            .setWallMicros(wallMicros)
            .setLeastMicros(wallMicros)
            .setMostMicros(wallMicros)
            .setTrustedMicros(wallMicros)
            .setConfirmed(true);
    log.propose(
        LogEntry.newBuilder().setTime(time),
        answer ->
            reply.accept(
                answer == null
                    ? Calls.unavailable("the leader lost its majority")
                    : Reply.newBuilder().setDone(true).build()));
  }
}
