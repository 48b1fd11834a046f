package io.fenceline.log.core;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.LoggedTime;
import io.fenceline.log.time.CredentialTime;
import io.fenceline.log.time.EndTime;
import io.fenceline.log.time.HostsTime;
import io.fenceline.log.time.LogClock;
import io.fenceline.log.time.MajorityClock;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import io.fenceline.raft.time.WallClocks.Majority;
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
  /** A follower tells the leader once it has measured so much more. */
  private static final long TELL_MICROS = TimeUnit.SECONDS.toMicros(10);

  private static final long COMMIT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TELL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A change of the doubt by less than this waits for the next commit. */
  private static final long NEWS_MICROS = TimeUnit.SECONDS.toMicros(1);

  private record Reading(EndTime ends, LogTime time, boolean isKnown) {}

  private final Core.Setting setting;
  private final Ledger ledger;
  private final MajorityClock majority;
  private final LogClock clock;
  private @Nullable LogTime proposed;
  private long proposedNanos;
  private long toldNanos;
  private boolean doubted;

  /** For a leader: as in {@code LogTime}. Clocks that are behind make an outage look shorter. */
  private boolean unwitnessed;

  private @Nullable CredentialTime credentials;

  /** When this node last followed a leader of an earlier release. */
  private @Nullable Stamp watched;

  Timekeeper(Core.Setting setting, Ledger ledger) {
    this.setting = setting;
    this.ledger = ledger;
    majority = new MajorityClock(setting.hostClocks().measured());
    clock = new LogClock(setting.hostClocks().measured());
    toldNanos = setting.clock().bootNanos() - TELL_NANOS;
  }

  /** For a leader. */
  EndTime endTime() {
    Reading now = read(true);
    EndTime ends = now.ends().holdingFrom(ledger.time().endsHeldFromMicros());
    long aheadMicros = now.time().getHostsAheadMicros();
    return aheadMicros == 0 ? ends : ends.possiblyAt(ends.wallMicros() + aheadMicros);
  }

  /** A node that hears its leader and too few others goes by the committed time. */
  CredentialTime credentialTime(boolean leads) {
    Reading now = read(leads);
    boolean byOwn = now.isKnown() || !ledger.time().isKnown();
    credentials = CredentialTime.of(byOwn ? now.time() : ledger.time().last(), credentials);
    return credentials;
  }

  private Reading read(boolean leads) {
    WallClocks clocks = setting.log().wallClocks();
    boolean known = clocks.areKnown();
    Majority nodes = majority.read(clocks, ledger.time().last());
    long wallMicros = known ? nodes.time().earliestMicros() : nodes.likelyMicros();
    LogTime logged =
        ledger.time().isKnown()
            ? ledger.time().last()
            : Objects.requireNonNullElseGet(proposed, () -> first(wallMicros));
    boolean isVouchedFor = !ledger.time().isKnown() && logged.getWallMicros() == wallMicros;
    // A follower's measurement must rest on a committed time.
    boolean counts = known && (leads || ledger.time().isKnown());
    LogTime measured =
        clock.read(clocks.bootNanos(), wallMicros, counts, logged, leads && !isVouchedFor);
    HostsTime hosts = setting.hostsTime().apply(new Stamp(clocks.bootNanos(), nodes.likely()));
    boolean takesHolds = ledger.holds().stage() == HoldsStage.HOLDS_STAGE_ON;
    unwitnessed &= !(known && hosts.bearOut(wallMicros));
    LogTime time =
        measured.toBuilder()
            .setUnwitnessed(unwitnessed)
            .setHostsAheadMicros(takesHolds && unwitnessed ? hosts.aheadMicros(wallMicros) : 0)
            .setSplitMicros(nodes.splitMicros())
            .setHostsBehindMicros(
                takesHolds && hosts.areBehind() ? nodes.likelyMicros() - hosts.passedMicros() : 0)
            .build();
    if (counts) {
      boolean doubts = LogClock.isInDoubt(time);
      if (doubted && !doubts) {
        // What this node's wall clock read before is now known to have been wrong.
        setting.log().believeWallClock();
      }
      doubted = doubts;
    }
    clock
        .measured()
        .filter(own -> own.bootNanos() == clocks.bootNanos())
        .ifPresent(own -> setting.hostClocks().keep(new LogClock.Measured(own.bootNanos(), time)));
    return new Reading(EndTime.of(nodes, hosts, measured, takesHolds), time, known);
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
      unwitnessed = clock.measured().isEmpty() || ledger.time().last().getUnwitnessed();
      var _ = read(true);
    }
  }

  void lead(Proposer log, long nowNanos) {
    if (!ledger.founded()) {
      return;
    }
    Reading now = read(true);
    if (now.isKnown()
        && (proposed == null
            || nowNanos - proposedNanos
                >= (LoggedTime.isDisputed(now.time()) || LoggedTime.isDisputed(proposed)
                    ? TELL_NANOS
                    : COMMIT_NANOS)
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
    if (leaderIsOlder && !ledger.time().isKnown()) {
      WallClocks clocks = setting.log().wallClocks();
      watched = new Stamp(clocks.bootNanos(), majority.read(clocks, ledger.time().last()).time());
    }
    if (!ledger.founded() || !ledger.time().isKnown()) {
      return;
    }
    LogTime own = read(false).time();
    LogTime logged = ledger.time().last();
    long more =
        (own.getLeastMicros() - own.getWallMicros())
            - (logged.getLeastMicros() - logged.getWallMicros());
    // A follower that is still replaying would answer a doubt that may long have ended.
    boolean isCurrent = LogClock.isNear(own.getWallMicros(), logged.getWallMicros());
    if (isCurrent && more > TELL_MICROS && nowNanos - toldNanos >= TELL_NANOS) {
      toldNanos = nowNanos;
      tellLeader.accept(own);
    }
  }

  /** Takes the wall clocks on trust, if they read the time that an operator has given. */
  void confirm(long trueMicros, Proposer log, Consumer<Reply> reply) {
    WallClocks heard = setting.log().wallClocks();
    long wallMicros =
        majority.confirm(heard, ledger.time().last(), trueMicros).time().earliestMicros();
    if (!heard.areKnown() || !LogClock.isNear(wallMicros, trueMicros)) {
      String clocks =
          heard.areKnown()
              ? "read " + Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS)
              : "have not been heard lately";
      reply.accept(
          Calls.rejected(
              Rejection.Kind.KIND_ENDS_ANOTHER,
              "nothing was confirmed, since the log nodes' clocks %s; set them to within a minute of the true time, and give that time"
                  .formatted(clocks)));
      return;
    }
    unwitnessed = false;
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
