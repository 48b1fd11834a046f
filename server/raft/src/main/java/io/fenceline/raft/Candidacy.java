package io.fenceline.raft;

import io.fenceline.raft.service.ApplyLag;
import io.fenceline.raft.service.RecentMean;
import io.fenceline.raft.service.ServiceJudge;
import io.fenceline.raft.service.Wait;
import io.fenceline.raft.transport.pb.Prospects;
import java.util.Optional;
import java.util.function.LongSupplier;

/** What this node tells the others that bears on who should lead. Any thread may call. */
final class Candidacy {
  private static final long SHORTEST_PROBATION_MILLIS = 10_000;
  private static final long LONGEST_PROBATION_MILLIS = 600_000;

  private final String site;
  private final String leadingSite;
  private final LongSupplier appliedIndex;
  private final LongSupplier millis;
  private long term;
  private Wait forLeader = Wait.NONE;
  private final RecentMean delayMillis = new RecentMean();
  private final RecentMean writeMillis = new RecentMean();
  private final ApplyLag lag = new ApplyLag();
  private ServiceJudge.Ground resignedFor = ServiceJudge.Ground.AWAY;
  private long resignedMillis;
  private long probationMillis;
  private volatile boolean followsOlderRelease;

  Candidacy(RaftOptions options, LongSupplier appliedIndex, LongSupplier millis) {
    this.site = options.site();
    this.leadingSite = options.leadingSite();
    this.appliedIndex = appliedIndex;
    this.millis = millis;
    resignedMillis = millis.getAsLong();
  }

  String site() {
    return site;
  }

  /** Whether a node at that site should lead in this one's place. */
  boolean yieldsTo(String otherSite) {
    return isLeadingSite(otherSite) && !isLeadingSite(site);
  }

  boolean isLeadingSite(String anySite) {
    return !leadingSite.isEmpty() && leadingSite.equals(anySite);
  }

  void followsOlderRelease(boolean follows) {
    followsOlderRelease = follows;
  }

  synchronized void waitsForLeader(long inTerm, Wait wait) {
    term = inTerm;
    forLeader = wait;
  }

  /** As {@link ApplyLag#followed}. */
  void followed(long gapMillis, long leadersIndex) {
    lag.followed(gapMillis, leadersIndex);
  }

  long lagMillis() {
    return lag.millis(appliedIndex());
  }

  /** This node's threads and its disk have kept work waiting so long, throughout the last gap. */
  void delays(long threadsMillis, long diskMillis, long gapMillis) {
    delayMillis.add((double) Math.max(threadsMillis, diskMillis), gapMillis);
    writeMillis.add((double) diskMillis, gapMillis);
  }

  /**
   * Some faults show only in office. The lead would keep returning to such a node at the leading
   * site, so its probation doubles with each relapse.
   */
  synchronized void resigned(ServiceJudge.Ground ground) {
    long nowMillis = millis.getAsLong();
    boolean relapse =
        isLeadingSite(site) && nowMillis - resignedMillis < 2 * LONGEST_PROBATION_MILLIS;
    probationMillis =
        Math.clamp(
            relapse ? 2 * probationMillis : 0, SHORTEST_PROBATION_MILLIS, LONGEST_PROBATION_MILLIS);
    resignedFor = ground;
    resignedMillis = nowMillis;
  }

  /** For an operator, while this node goes last in elections because it has served badly. */
  synchronized Optional<String> probation() {
    return millis.getAsLong() - resignedMillis < probationMillis
        ? Optional.of("it has given up the lead: " + resignedFor.reason())
        : Optional.empty();
  }

  long appliedIndex() {
    return appliedIndex.getAsLong();
  }

  synchronized Prospects prospects(boolean behind) {
    return Prospects.newBuilder()
        .setSite(site)
        .setAppliedIndex(appliedIndex())
        .setReluctant(
            behind || probation().isPresent() || (followsOlderRelease && isLeadingSite(site)))
        .setTerm(term)
        .setWaitMillis(forLeader.millis())
        .setWaitBytes(forLeader.bytes())
        .setDelayMillis((int) delayMillis.get())
        .setWriteMillis((int) writeMillis.get())
        .setWasSlow(
            resignedFor.mayBeLoad()
                && millis.getAsLong() - resignedMillis < LONGEST_PROBATION_MILLIS)
        .build();
  }
}
