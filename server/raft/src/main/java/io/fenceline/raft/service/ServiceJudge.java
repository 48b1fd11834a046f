package io.fenceline.raft.service;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.fenceline.raft.group.Member;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one term of one leader, whether another node would serve so much better that it
 * should have the lead.
 *
 * <p><b>The problem.</b> Heartbeats prove only that a leader can send small packets. It may commit
 * nothing, or hear no follower's calls, and still keep every election away. But poor service is no
 * reason for an election either, since the whole network or every machine may be slow.
 *
 * <p><b>The algorithm.</b> The leader's measurements of itself can raise a {@link Ground}. While
 * one stands, the leader has each fit follower run a <i>trial</i>, which carries as many bytes as
 * the leader is waiting behind to a majority that leaves the leader out if it can. A follower wins
 * if all of its trials beat the leader by a wide margin, for the ground's patience, and the ground
 * never lapses meanwhile. So the leader's best moment is compared with the follower's worst.
 *
 * <p>A leader may also be slow within itself. Its load would follow the lead, so a follower is
 * charged with the leader's work, at the speed that its own processor shows in the trial. Admission
 * lets only so much work pile up, and any more is put down to the leader, unless the leader before
 * it was slow too.
 *
 * <p>None of this bears on safety. The class has no thread, socket or clock, and one thread makes
 * every call.
 */
public final class ServiceJudge {
  /** A larger backlog is judged by arithmetic. */
  public static final int MAX_TRIAL_BYTES = 256 << 10;

  /** A new leader is still loading classes and opening links, and gets this much more patience. */
  private static final int SETTLING_PATIENCE_MILLIS = 1_000;

  private static final int SETTLING_MILLIS = 5_000;
  private static final int TRIAL_PAUSE_MILLIS = 50;
  private static final int LONG_TRIAL_PAUSE_MILLIS = 500;

  /** Longer than TCP takes to send a lost packet again. */
  private static final int CLOGGED_MILLIS = 300;

  private static final int STUCK_MILLIS = 500;

  /**
   * For a core, which may be in a long task, and for commits on a machine that is short of
   * processors.
   */
  private static final int HUNG_MILLIS = 1_000;

  private static final int SLOW_MILLIS = 150;
  private static final int ADMITTED_WORK_MILLIS = 250;
  private static final int FAR_MILLIS = 100;
  private static final int STARVED_PERCENT = 50;
  private static final int FED_PERCENT = 10;

  /** The backlog of a leader that works in fits and starts varies by this much. */
  private static final int FITFUL_BYTES = 64 << 10;

  /** Why a leader may have to go, with the worst first. */
  public enum Ground {
    CLOGGED(200, "its links to most nodes do not carry their traffic"),
    STUCK(200, "it commits nothing"),
    HUNG(200, "its core has stopped taking work"),
    BEHIND(0, "it has far more entries to apply than another node"),
    STARVED(700, "it is short of processor time"),
    FAR(1_000, "its links to most nodes are slow"),
    SLOW(1_500, "it works far more slowly than another node could"),
    /** No fault. A site that has just returned must first show that it stays. */
    AWAY(10_000, "it is not at the leading site");

    private final int patienceMillis;
    private final String reason;

    Ground(int patienceMillis, String reason) {
      this.patienceMillis = patienceMillis;
      this.reason = reason;
    }

    /** Bad links would do as much harm in a follower that every majority needs. */
    private boolean endsWithTheLead() {
      return this == STUCK || this == BEHIND || this == STARVED || mayBeLoad();
    }

    public boolean mayBeLoad() {
      return this == HUNG || this == SLOW;
    }

    public String reason() {
      return reason;
    }
  }

  /**
   * A follower as the leader sees it.
   *
   * @param roundTripMillis of the last small packet, on a link that carries nothing else
   * @param links the longest wait on the links that carry entries and calls, in either direction
   * @param delayMillis how long its own threads and disk have lately kept work waiting
   * @param eligible it and enough others are fit, so that it may be tried
   * @param preferred it is at the leading site, and the leader is not
   */
  public record Follower(
      Member member,
      long roundTripMillis,
      Wait links,
      long delayMillis,
      boolean eligible,
      boolean preferred) {}

  /**
   * How promptly the leader itself works.
   *
   * @param delayMillis how long a proposal or a read takes, or a task waits for the core, whichever
   *     is longest
   * @param hungMillis how long the core has taken no task
   * @param workingShare how much of its time the core spends on a processor
   * @param loadFollows another node has lately given up the lead for being slow
   */
  public record Pace(long delayMillis, long hungMillis, double workingShare, boolean loadFollows) {
    public static final Pace PROMPT = new Pace(0, 0, 0, false);
  }

  /**
   * What the leader measures at one moment.
   *
   * @param followers every other member
   * @param proposals how long some have been open with none coming back
   * @param pausedPercent from its {@link PauseShare}
   * @param behind it has yet to take office, and another node has applied far more
   * @param dispensable the followers that answer are a majority without it
   */
  public record Service(
      List<Follower> followers,
      Wait proposals,
      Pace pace,
      int pausedPercent,
      boolean behind,
      boolean dispensable) {
    /** To the slowest of the quickest followers that make a majority with the leader. */
    long roundTripMillis() {
      return completingMajority(Comparator.comparingLong(Follower::roundTripMillis))
          .map(Follower::roundTripMillis)
          .orElse(0L);
    }

    Wait links() {
      return completingMajority(Comparator.comparingLong(each -> each.links().millis()))
          .map(Follower::links)
          .orElse(Wait.NONE);
    }

    /**
     * What a rival would wait for in itself, and in the quickest others that make a majority with
     * it.
     */
    long delayMillisUnder(Member rival) {
      return followers.stream()
          .sorted(
              Comparator.comparingLong(
                  each -> each.member().equals(rival) ? -1 : each.delayMillis()))
          .limit((followers.size() + 1) / 2 + (dispensable ? 1L : 0L))
          .mapToLong(Follower::delayMillis)
          .max()
          .orElse(0);
    }

    private Optional<Follower> completingMajority(Comparator<Follower> order) {
      return followers.stream()
          .sorted(order)
          .skip(Math.max(0, followers.size() - 1) / 2)
          .findFirst();
    }
  }

  /** A trial to run. Its end must be reported to {@link #ended}, whatever it is. */
  public record Trial(Member member, int bytes, boolean withWork) {}

  /**
   * How long a follower took to reach a majority, its {@link PauseShare}, and how many times its
   * processor time any work took.
   */
  public record Result(long millis, int pausedPercent, double slowdown) {}

  /** The lead should go to one of these. */
  public record Verdict(Ground ground, Set<Member> successors) {}

  /** A trial counts only for the grounds that have stood since before it began. */
  private record Running(int bytes, Set<Ground> grounds) {}

  private final long electedMillis;
  private final Set<Ground> standing = EnumSet.noneOf(Ground.class);
  private final Map<Member, Running> running = new HashMap<>();
  private final Map<Member, Long> nextTrialMillis = new HashMap<>();

  /** When each follower's unbroken run of won trials began. It has only standing grounds. */
  private final Table<Ground, Member, Long> winningSinceMillis = HashBasedTable.create();

  private final RecentMean delayMillis = new RecentMean();
  private Service service = new Service(List.of(), Wait.NONE, Pace.PROMPT, 0, false, false);
  private long steppedMillis;
  private long delayedMillis;

  public ServiceJudge(long nowMillis) {
    electedMillis = nowMillis;
    steppedMillis = nowMillis;
    delayedMillis = nowMillis;
  }

  /** Takes the latest measurements, and returns the trials to begin. A sound leader causes none. */
  public List<Trial> step(Service measured, long nowMillis) {
    service = measured;
    long waitMillis = Math.max(service.proposals().millis(), service.pace().delayMillis());
    delayMillis.add((double) waitMillis, nowMillis - steppedMillis);
    steppedMillis = nowMillis;
    delayedMillis = waitMillis > SLOW_MILLIS ? nowMillis : delayedMillis;
    if (Stream.of(Ground.CLOGGED, Ground.STUCK, Ground.HUNG)
            .anyMatch(ground -> stands(ground) && !standing.contains(ground))
        && standing.contains(Ground.SLOW)) {
      // The trials that were lost while it was only slow must not delay these.
      nextTrialMillis.clear();
    }
    standing.addAll(EnumSet.allOf(Ground.class));
    standing.removeIf(
        ground -> !stands(ground) || !(service.dispensable() || ground.endsWithTheLead()));
    running.values().forEach(trial -> trial.grounds().retainAll(standing));
    List<Member> rivals =
        service.followers().stream().filter(this::isRival).map(Follower::member).toList();
    winningSinceMillis.rowKeySet().retainAll(standing);
    winningSinceMillis.columnKeySet().retainAll(rivals);
    int bytes =
        Math.clamp(standing.stream().mapToLong(this::backlog).max().orElse(0), 0, MAX_TRIAL_BYTES);
    List<Trial> due =
        rivals.stream()
            .filter(rival ->
                !running.containsKey(rival)
                    && nowMillis >= nextTrialMillis.getOrDefault(rival, nowMillis))
            .map(rival -> new Trial(rival, bytes, standing.stream().anyMatch(Ground::mayBeLoad)))
            .toList();
    due.forEach(trial -> running.put(trial.member(), new Running(bytes, EnumSet.copyOf(standing))));
    return due;
  }

  /** Takes a trial's result, or null if it has failed. */
  public Optional<Verdict> ended(Member rival, @Nullable Result result, long nowMillis) {
    Running trial = running.remove(rival);
    if (trial == null) {
      throw new IllegalStateException("no trial of " + rival + " is running");
    }
    boolean settling = nowMillis - electedMillis < SETTLING_MILLIS;
    Verdict verdict = null;
    boolean lost = !trial.grounds().isEmpty();
    for (Ground ground : trial.grounds()) {
      if (result == null || !wins(rival, ground, result)) {
        winningSinceMillis.remove(ground, rival);
        continue;
      }
      lost = false;
      if (!carriedEnough(trial, ground)) {
        continue;
      }
      long sinceMillis = winningSinceMillis.row(ground).computeIfAbsent(rival, _ -> nowMillis);
      int patienceMillis = ground.patienceMillis + (settling ? SETTLING_PATIENCE_MILLIS : 0);
      if (verdict == null && nowMillis - sinceMillis >= patienceMillis) {
        verdict = new Verdict(ground, Set.copyOf(winningSinceMillis.row(ground).keySet()));
      }
    }
    nextTrialMillis.put(
        rival,
        nowMillis + pauseMillis(trial, result, lost && !winningSinceMillis.containsColumn(rival)));
    return Optional.ofNullable(verdict);
  }

  /**
   * The first trial of a dead link may be lost only because the wait has yet to reach the margin.
   * The next one then begins once it has.
   */
  private static long pauseMillis(Running trial, @Nullable Result result, boolean lost) {
    if (lost && result != null && trial.grounds().contains(Ground.CLOGGED)) {
      return Math.clamp(2 * result.millis(), TRIAL_PAUSE_MILLIS, LONG_TRIAL_PAUSE_MILLIS);
    }
    return lost || trial.grounds().equals(Set.of(Ground.AWAY))
        ? LONG_TRIAL_PAUSE_MILLIS
        : TRIAL_PAUSE_MILLIS;
  }

  private boolean stands(Ground ground) {
    return switch (ground) {
      case CLOGGED -> service.links().millis() > CLOGGED_MILLIS + 2 * service.roundTripMillis();
      case STUCK ->
          service.proposals().millis()
              > (service.pausedPercent() <= FED_PERCENT ? STUCK_MILLIS : HUNG_MILLIS);
      case HUNG -> service.pace().hungMillis() > HUNG_MILLIS;
      // The mean would outlast one long stall.
      case SLOW ->
          delayMillis.get() > SLOW_MILLIS + 2 * service.roundTripMillis()
              && steppedMillis - delayedMillis <= 2 * SLOW_MILLIS
              // A trial takes processor time, of which a busy machine has none to waste.
              && service.followers().stream()
                  .anyMatch(
                      each -> outpaces(each.member(), delayMillis.get(), 0, new Result(0, 0, 1)));
      case BEHIND -> service.behind();
      case STARVED -> service.pausedPercent() >= STARVED_PERCENT;
      case FAR -> service.roundTripMillis() > FAR_MILLIS;
      case AWAY -> service.followers().stream().anyMatch(Follower::preferred);
    };
  }

  private boolean isRival(Follower follower) {
    return follower.eligible()
        && (follower.preferred() || standing.stream().anyMatch(ground -> ground != Ground.AWAY));
  }

  private long backlog(Ground ground) {
    return switch (ground) {
      case CLOGGED -> service.links().bytes();
      case STUCK, SLOW -> service.proposals().bytes();
      case HUNG, BEHIND, STARVED, FAR, AWAY -> 0;
    };
  }

  /**
   * If the backlog has outgrown a trial, winning it proves nothing either way. A trial sends to one
   * node fewer than a leader does, which in a log of three is half.
   */
  private boolean carriedEnough(Running trial, Ground ground) {
    return 2L * trial.bytes() + (ground == Ground.SLOW ? FITFUL_BYTES : 0)
        >= Math.min(backlog(ground), MAX_TRIAL_BYTES);
  }

  private boolean wins(Member rival, Ground ground, Result result) {
    long loadedMillis = result.millis() * Math.max(1, backlog(ground) / MAX_TRIAL_BYTES);
    // Or the successor would soon be found wanting in its turn.
    boolean noWorse = result.millis() <= Math.max(FAR_MILLIS, 2 * service.roundTripMillis());
    return switch (ground) {
      case CLOGGED -> service.links().millis() > CLOGGED_MILLIS + 3 * loadedMillis;
      case STUCK ->
          service.proposals().millis()
              > Math.min(STUCK_MILLIS + 4 * service.delayMillisUnder(rival), HUNG_MILLIS)
                  + 3 * loadedMillis;
      case HUNG -> outpaces(rival, (double) service.pace().hungMillis(), loadedMillis, result);
      case SLOW ->
          result.pausedPercent() <= FED_PERCENT
              && outpaces(rival, delayMillis.get(), loadedMillis, result);
      case BEHIND -> noWorse;
      case STARVED -> noWorse && result.pausedPercent() <= FED_PERCENT;
      case FAR -> service.roundTripMillis() > FAR_MILLIS + 2 * result.millis();
      case AWAY ->
          noWorse
              && result.pausedPercent() < STARVED_PERCENT
              && service.followers().stream()
                  .anyMatch(each -> each.preferred() && each.member().equals(rival));
    };
  }

  private boolean outpaces(Member rival, double waitMillis, long loadedMillis, Result result) {
    Pace pace = service.pace();
    double workMillis = waitMillis * pace.workingShare();
    double chargedMillis =
        pace.loadFollows() ? workMillis : Math.min(workMillis, ADMITTED_WORK_MILLIS);
    return result.slowdown() > 0
        && waitMillis
            > SLOW_MILLIS
                + 3 * loadedMillis
                + 4 * service.delayMillisUnder(rival)
                + 3 * chargedMillis * result.slowdown();
  }
}
