package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The jobs of one partition that must wait while later ones run. It only decides, and {@link
 * KeptJobs} acts.
 *
 * <p>A kept job stays in its topic. The jobs of one key form a <em>lane</em>, and once one is kept,
 * so are all behind it. To run them, the consumer goes back and reads that stretch again, and its
 * <em>owner</em> is given only those jobs.
 *
 * <p>Every record before {@link #done} is finished, in a lane, {@link #lent}, or among those that
 * {@link #inherited} has yet to name. Whatever is in doubt is repeated, along with the rest of its
 * lane.
 */
final class Backlog {
  /** A position that the owner has asked for, and that only the broker can tell. */
  static final long UNKNOWN = -2;

  /** The same, if the owner has asked for the first record. */
  static final long BEGINNING = -3;

  private static final long NONE = -1;
  private static final long FIRST_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_RETRY_NANOS = Duration.ofMinutes(1).toNanos();

  /** Up to so many lanes, each commit gets a new summary. */
  private static final int FEW = 1_024;

  private enum State {
    HELD,
    REFUSED,
    /** Nothing stops its jobs, but the consumer has yet to go back for them. */
    DUE,
    /** None of its jobs lies before the cursor, so each runs as it is read. */
    OPEN
  }

  /** No job of the key has run from one offset on, and none that was read lies after the other. */
  private static final class Lane {
    long from = Long.MAX_VALUE;
    long last;
    State state = State.DUE;
    @Nullable Ticket hold;

    void waitFor(@Nullable Ticket held) {
      state = held == null ? State.REFUSED : State.HELD;
      hold = held;
    }
  }

  /** A kept job that the owner was given, when no record from {@code seen} on had been read. */
  private record Loan(QueuedJob job, long seen) {}

  private final Map<Long, Lane> lanes = new HashMap<>();
  private Consumer<QueuedJob> whenKept = job -> {};

  /** Those that no commit covers yet, in the order in which they were given. */
  private final List<Loan> lent = new ArrayList<>();

  /** The jobs of the last poll that had any. Only these can be kept. */
  private List<QueuedJob> given = List.of();

  /** Those of them before this offset had been kept. */
  private long newFrom;

  /** The {@link QueuedJob#apps} of every kept job. */
  private final BitSet apps = new BitSet();

  /** The consumer's position, but for a seek of the owner's that is still {@link #sought}. */
  private long cursor = NONE;

  private long sought = NONE;

  /** Each record from here on is new to the owner. */
  private long seen = NONE;

  /** How far the owner has committed. It is never past {@link #seen}. */
  private long done = NONE;

  /** The owner's last commit, which is far behind while it runs kept jobs. */
  private long asked = NONE;

  /** Where the owner would go on after the kept job that it last dealt with. */
  private long resumePoint = NONE;

  /** What an earlier owner kept. It has been read up to {@link #unread}. */
  private @Nullable KeptSummary inherited;

  private long unread;

  /** It names every kept job, and may still name {@link #staleness} others. */
  private KeptSummary summary = new KeptSummary();

  private int staleness;

  /** Null from when a kept job may run until a commit finds that all of them wait again. */
  private @Nullable Stretches stretches;

  /** The offset that the broker was last told. */
  private long committed = NONE;

  /** False while the owner's own commits say all that there is to say. */
  private boolean isInUse;

  private boolean isReplaying;

  /** Whether no record can be judged now. */
  private boolean isBlind;

  /** When {@link #isReplaying} last changed. */
  private long changedAtNanos;

  private long lastReplayNanos;
  private long retryAtNanos;
  private long retryNanos;

  /** If this consumer has kept jobs here before, its owner may still have commits from then. */
  Backlog(long nowNanos, boolean hasKeptBefore) {
    changedAtNanos = nowNanos;
    isInUse = hasKeptBefore;
  }

  /** Takes over from the owner that committed this summary. The consumer is at its first job. */
  void inherit(KeptSummary earlier) {
    inherited = earlier;
    cursor = earlier.first();
    unread = cursor;
    committed = cursor;
    seen = earlier.end();
    done = seen;
    apps.or(earlier.apps());
    summary = earlier.from(unread);
    isInUse = true;
  }

  /** Whether it has yet to read some of what an earlier owner has passed. */
  boolean isInheriting() {
    return inherited != null;
  }

  /** Whether an earlier owner has passed this offset, and kept no job there. */
  boolean wasNotKept(long offset) {
    return inherited != null && offset >= unread && !inherited.mayNameJobAt(offset);
  }

  /** The earlier owner's word no longer counts, so every job from this offset on runs. */
  void disinheritFrom(long offset) {
    inherited = null;
    seen = Math.min(seen, offset);
    done = Math.min(done, seen);
  }

  void whenKept(Consumer<QueuedJob> step) {
    whenKept = step;
  }

  void setBlind(boolean isSo) {
    isBlind = isSo;
  }

  private boolean mustWait(boolean isFull) {
    return isBlind || (isFull && !lanes.isEmpty());
  }

  boolean isInUse() {
    return isInUse;
  }

  boolean hasPassed(long offset) {
    return isInUse && seen > offset;
  }

  boolean hasPosition() {
    return seen != NONE;
  }

  int lanes() {
    return lanes.size();
  }

  /** Whether the consumer's position may have moved with no record to show it. */
  boolean needsPosition() {
    return !hasPosition() || sought < NONE || (sought == NONE && cursor < seen);
  }

  /** It takes effect at the next poll, since a pause steps back and forward again before then. */
  void ownerSeeks(long offset) {
    sought = offset;
  }

  /** Whether the owner has been given any job. */
  boolean hasGiven() {
    return !given.isEmpty();
  }

  /** Whether a seek of the owner's has yet to take effect. */
  boolean isSought() {
    return sought != NONE;
  }

  /** Takes over from an owner that committed this offset, and no summary. */
  void startAt(long offset) {
    cursor = offset;
    seen = offset;
    done = offset;
  }

  /** Takes the consumer's position, or the offset of the first record that a poll has fetched. */
  void foundAt(long position) {
    if (position < expectedFor(position)) {
      moveTo(position);
    }
    advanceTo(position);
  }

  /**
   * Takes in the owner's seek, and returns where a consumer that is at this position ought to be.
   * It has jumped over anything in between.
   */
  long expectedFor(long position) {
    if (!hasPosition()) {
      startAt(position);
      sought = NONE;
    }
    if (sought < NONE) {
      // A beginning that retention has moved on does not finish the jobs before it.
      sought = sought == BEGINNING ? Math.min(position, cursor) : position;
    }
    return followOwner();
  }

  /**
   * Returns the indexes of those of a poll's jobs that the owner is to be given.
   *
   * @param isFull whether there is no memory for more lanes, so that nothing new may be read
   */
  BitSet admit(List<QueuedJob> jobs, boolean isFull) {
    foundAt(jobs.get(0).offset());
    long seenBefore = seen;
    BitSet admitted = new BitSet(jobs.size());
    List<QueuedJob> giving = new ArrayList<>(jobs.size());
    for (int i = 0; i < jobs.size(); i++) {
      QueuedJob job = jobs.get(i);
      if (job.offset() >= edge() && (cursor > edge() || mustWait(isFull))) {
        cursor = job.offset() + 1;
      } else if (admit(job)) {
        admitted.set(i);
        giving.add(job);
      }
    }
    if (!giving.isEmpty()) {
      given = giving;
      newFrom = seenBefore;
    }
    return admitted;
  }

  private boolean admit(QueuedJob job) {
    long offset = job.offset();
    Lane lane = laneOf(job);
    if (inherited != null && offset >= unread && job.aside() == SetAside.Verdict.MENDED) {
      disinheritFrom(offset);
    }
    boolean isInherited =
        inherited != null
            && offset >= unread
            && (job.aside() != SetAside.Verdict.NO || inherited.claims(job));
    boolean isNew = offset >= seen;
    advanceTo(offset + 1);
    if (lane == null && !isInherited && !isNew) {
      return false;
    } else if (lane != null && lane.state != State.OPEN) {
      // A lane waits only for what stops its first job.
      park(job);
      return false;
    } else if (job.closedBy() != null) {
      park(job).waitFor(job.closedBy());
      return false;
    }
    if (lane != null) {
      lane.from = offset + 1;
      if (offset >= lane.last) {
        lanes.remove(job.lane());
      }
    }
    if (lane != null || isInherited) {
      stretches = null;
      note(job);
      lent.add(new Loan(job, seen));
    }
    return true;
  }

  /**
   * Keeps a job that the owner was given, and those behind it in its lane.
   *
   * @param hold the ticket whose lift it waits for, or null to try it again after a while
   * @return false if the job is not one of the last poll's
   */
  boolean keep(long offset, @Nullable Ticket hold) {
    int index = indexOf(offset);
    if (index < 0) {
      return false;
    }
    forgetIfEmpty();
    for (QueuedJob job : given.subList(index, given.size())) {
      if (job.lane() == given.get(index).lane()) {
        if (job.offset() >= newFrom && laneOf(job) == null && lastLoanAt(job.offset()) < 0) {
          // The owner still commits it, and that commit must not pass for that of its later run.
          lent.add(new Loan(job, job.offset()));
        }
        park(job).waitFor(hold);
      }
    }
    return true;
  }

  long laneAt(long offset) {
    int index = indexOf(offset);
    return index < 0 ? QueuedJob.ANY_LANE : given.get(index).lane();
  }

  /** Whether a job that the owner was given has been kept since, and so must not run now. */
  boolean isKept(long offset) {
    int index = lanes.isEmpty() ? -1 : indexOf(offset);
    return index >= 0 && laneOf(given.get(index)) != null;
  }

  /** Has the owner given its jobs from this offset on again. */
  void takeBack(long offset) {
    if (offset >= seen) {
      return;
    }
    // After a kept job's failure the owner means what it has not finished. Otherwise it means all.
    if (offset == resumePoint
        || (offset == asked && cursor < seen)
        || lastLoanAt(offset) >= 0
        || lastLoanAt(offset - 1) >= 0) {
      resumePoint = offset;
    } else {
      done = Math.min(done, offset);
    }
    seen = Math.max(offset, done);
    for (Loan loan : lent) {
      if (loan.job().offset() >= offset) {
        giveAgain(loan.job());
      }
    }
    lent.removeIf(loan -> loan.job().offset() >= offset);
    dropInheritedIfRead();
  }

  /**
   * Opens the lanes that may run, and returns where the consumer must read next. The caller seeks
   * there, or calls {@link #stayAt}.
   */
  long plan(long nowNanos, Predicate<Ticket> isHeld, boolean isFull) {
    long restedNanos = isReplaying ? -1 : nowNanos - changedAtNanos;
    // Retries may go on for ever, so they leave new jobs at least half of the time.
    boolean mayRetry =
        restedNanos >= lastReplayNanos && retryNanos > 0 && nowNanos - retryAtNanos >= 0;
    boolean mayWake = restedNanos >= Math.min(lastReplayNanos, FIRST_RETRY_NANOS);
    boolean anyRefused = false;
    long target = Long.MAX_VALUE;
    for (var all = lanes.values().iterator(); all.hasNext(); ) {
      Lane lane = all.next();
      anyRefused |= lane.state == State.REFUSED;
      boolean runs =
          switch (lane.state) {
            case HELD -> mayWake && !isHeld.test(lane.hold);
            case REFUSED -> mayRetry;
            case DUE, OPEN -> true;
          };
      if (runs) {
        stretches = null;
        close(lane);
        lane.state = State.OPEN;
        if (lane.from > lane.last || lane.from >= seen) {
          all.remove();
          staleness++;
        } else {
          target = Math.min(target, lane.from);
        }
      }
    }
    paceReplays(nowNanos, target != Long.MAX_VALUE);
    if (anyRefused && (mayRetry || retryNanos == 0)) {
      retryNanos = Math.min(Math.max(2 * retryNanos, FIRST_RETRY_NANOS), LONGEST_RETRY_NANOS);
      retryAtNanos = nowNanos + retryNanos;
    } else if (!anyRefused && !isReplaying && lent.isEmpty()) {
      retryNanos = 0;
    }
    if (inherited != null) {
      unread = inherited.skipFrom(unread);
      dropInheritedIfRead();
    }
    cursor = isReplaying ? target : mustWait(isFull) ? Math.max(cursor, edge()) : edge();
    return cursor;
  }

  private void paceReplays(long nowNanos, boolean replays) {
    if (replays != isReplaying) {
      lastReplayNanos = nowNanos - changedAtNanos;
      changedAtNanos = nowNanos;
      isReplaying = replays;
    }
  }

  /** Takes in a seek of the owner's to a known offset, and returns the consumer's position. */
  long followOwner() {
    // Before its first job, an owner that seeks wants all from there on, whoever has finished it.
    if (sought >= 0 && (sought != cursor || !hasGiven())) {
      moveTo(sought);
    }
    sought = NONE;
    return cursor;
  }

  /** The consumer could not go where {@link #plan} said. */
  void stayAt(long position) {
    lanes.values().forEach(this::close);
    cursor = position;
  }

  /** As {@link #noteFinished}, for a commit that goes to the broker. */
  void finish(long offset) {
    noteFinished(offset);
    isInUse &= offset != seen || cursor != seen || !isEmpty();
  }

  /** Takes the owner's word that it has finished what it was given before this offset. */
  void noteFinished(long offset) {
    // A commit may have been made for a job that was given before the consumer went back.
    int named = 0;
    while (named < lent.size() && lent.get(named).job().offset() != offset - 1) {
      named++;
    }
    named = named < lent.size() ? named : -1;
    List<Loan> left = new ArrayList<>();
    for (int i = 0; i < lent.size(); i++) {
      Loan loan = lent.get(i);
      if (Math.min(offset, seen) <= loan.seen() && (i > named || loan.job().offset() >= offset)) {
        left.add(loan);
      } else if (inherited != null && laneOf(loan.job()) == null) {
        // If that was a repeat, the next owner must repeat the rest of its lane, whatever its apps.
        apps.set(0, QueuedJob.APPS);
      }
    }
    staleness += lent.size() - left.size();
    lent.clear();
    lent.addAll(left);
    resumePoint = named >= 0 ? offset : offset > done ? NONE : resumePoint;
    asked = offset;
    done = Math.max(done, Math.min(offset, seen));
  }

  /** Whether the group's offset could move on with no word from the owner. */
  boolean hasNews() {
    return committed != NONE && firstUnfinished() > committed;
  }

  /** What the broker is to be told. */
  OffsetAndMetadata commit(Supplier<UUID> place) {
    boolean allWait = inherited == null && lent.isEmpty() && !isReplaying;
    if (stretches == null && allWait && lanes.size() > LaneSpans.MAX_LANES) {
      var found = new Stretches();
      lanes.forEach((key, lane) -> found.addLane(key, lane.from, lane.last));
      stretches = found;
      // The summary must not name more than they do.
      staleness = lanes.size();
    }
    committed = firstUnfinished();
    return committed == done
        ? new OffsetAndMetadata(done)
        : new OffsetAndMetadata(
            committed, summary.format(place.get(), done, apps, allWait ? stretches : null));
  }

  private long firstUnfinished() {
    if (lanes.size() <= FEW || staleness > lanes.size() / 8) {
      summary = inherited == null ? new KeptSummary() : inherited.from(unread);
      lanes.forEach((key, lane) -> summary.add(key, lane.from, lane.last));
      lent.forEach(
          loan -> summary.add(loan.job().lane(), loan.job().offset(), loan.job().offset()));
      staleness = 0;
    }
    return Math.min(done, summary.first());
  }

  private boolean isEmpty() {
    return lanes.isEmpty() && lent.isEmpty() && inherited == null;
  }

  /** Nothing from here on can be judged until all before it has been read. */
  private long edge() {
    return inherited == null ? seen : unread;
  }

  private void moveTo(long position) {
    lanes.values().forEach(this::close);
    if (indexOf(position) >= 0 || indexOf(position - 1) >= 0) {
      takeBackFromLastPoll(position);
    } else {
      takeBack(position);
    }
    seen = cursor <= seen ? Math.max(seen, position) : seen;
    cursor = position;
  }

  /** It repeats no job of an earlier poll, whose late commit would pass for that of the repeat. */
  private void takeBackFromLastPoll(long offset) {
    for (QueuedJob job : given) {
      int loan = job.offset() < offset ? -1 : lastLoanAt(job.offset());
      if (loan >= 0 || (job.offset() >= offset && job.offset() < newFrom)) {
        giveAgain(job);
      }
      if (loan >= 0) {
        lent.remove(loan);
      }
    }
    seen = Math.min(seen, Math.max(offset, newFrom));
    done = Math.min(done, seen);
    dropInheritedIfRead();
  }

  private void giveAgain(QueuedJob job) {
    Lane lane = park(job);
    lane.state = lane.state == State.OPEN ? State.DUE : lane.state;
  }

  /** There is no record between the cursor and this offset that has yet to be judged. */
  private void advanceTo(long offset) {
    if (cursor <= edge()) {
      seen = Math.max(seen, offset);
      unread = Math.max(unread, offset);
      dropInheritedIfRead();
    }
    cursor = offset;
  }

  private void dropInheritedIfRead() {
    if (inherited != null && unread >= Math.min(inherited.end(), seen)) {
      inherited = null;
    }
  }

  private void close(Lane lane) {
    if (lane.state == State.OPEN) {
      lane.from = Math.max(lane.from, Math.min(cursor, edge()));
      lane.state = State.DUE;
    }
  }

  private Lane park(QueuedJob job) {
    forgetIfEmpty();
    note(job);
    whenKept.accept(job);
    Lane lane = lanes.computeIfAbsent(job.lane(), key -> new Lane());
    if (stretches != null && lane.from == Long.MAX_VALUE) {
      stretches.addLane(job.lane(), job.offset(), job.offset());
    } else if (stretches != null && lane.from <= job.offset()) {
      stretches.addJob(job.offset());
    } else {
      stretches = null;
    }
    lane.from = Math.min(lane.from, job.offset());
    lane.last = Math.max(lane.last, job.offset());
    return lane;
  }

  private void forgetIfEmpty() {
    if (isEmpty()) {
      apps.clear();
      summary = new KeptSummary();
    }
  }

  private void note(QueuedJob job) {
    isInUse = true;
    apps.set(job.apps());
    summary.add(job.lane(), job.offset(), job.offset());
  }

  private @Nullable Lane laneOf(QueuedJob job) {
    Lane lane = lanes.isEmpty() ? null : lanes.get(job.lane());
    return lane != null && job.offset() >= lane.from ? lane : null;
  }

  private int lastLoanAt(long offset) {
    int index = lent.size() - 1;
    while (index >= 0 && lent.get(index).job().offset() != offset) {
      index--;
    }
    return index;
  }

  private int indexOf(long offset) {
    return Collections.binarySearch(
        given, new QueuedJob(offset, 0, null, null), Comparator.comparingLong(QueuedJob::offset));
  }
}
