package io.fenceline.spring;

import io.fenceline.kafka.KeptJobs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Follows one consumer's jobs whose tasks outlive their listener's call. It only decides, and
 * {@link HeldOffsets} acts. No offset may pass a job whose task is open or was refused, since only
 * a partition's owner could take that offset back.
 *
 * <p>A refused task cannot run again itself, since it may hold revoked data or be half done. Its
 * partition goes back to its job. The jobs behind it run again too, which keeps their order, and
 * what was acknowledged of them no longer counts.
 */
final class Redeliveries {
  private static final Log LOG = LogFactory.getLog(Redeliveries.class);
  private static final long NEVER = Long.MAX_VALUE;

  private final Map<TopicPartition, Progress> partitions = new HashMap<>();

  /** The last offset that the listener was given, in each partition that left with open jobs. */
  private final Map<TopicPartition, Long> unfinished = new HashMap<>();

  /** Those that a rebalance has taken, and may give straight back. */
  private final Set<TopicPartition> suspended = new HashSet<>();

  /** Their tasks. */
  private final List<OpenTasks> held = new ArrayList<>();

  /** The call that the listener may still be in. */
  private @Nullable Call current;

  /** Whether any call has had several partitions. */
  private boolean hasBatches;

  /** One way forward through a partition. It ends when the partition has been taken back. */
  private static final class Pass {
    /** The last offset that the listener has been given. */
    long highest = -1;

    /** What the container has committed, if the broker has yet to be told. */
    @Nullable OffsetAndMetadata wanted;

    /** The last offset that the broker was told. */
    long committed = -1;

    /** The last offset that the container asked to commit. */
    @Nullable OffsetAndMetadata asked;

    /** The highest offset that another thread has acknowledged, until the container commits it. */
    long queued = -1;

    /** The offset after the highest job whose call has ended well, and how much of it was told. */
    long ended = -1;

    long told = -1;

    /** The same for each call that ended below that, as one of kept jobs does. */
    final Set<Long> endedBelow = new LinkedHashSet<>();

    volatile long backTo = NEVER;

    /** The first job of each lane whose task was refused. */
    final Map<Long, Long> refused = new ConcurrentHashMap<>();

    /** The job before this offset runs again, so what its earlier call left must not finish it. */
    void forgetEnd(long offset) {
      endedBelow.remove(offset);
      ended = ended == offset ? offset - 1 : ended;
      if (wanted != null && wanted.offset() == offset) {
        wanted = new OffsetAndMetadata(offset - 1, wanted.metadata());
      }
    }

    /**
     * The container queues other threads' acknowledgements, but may commit its own thread's at
     * once. One that has been overtaken in this way must not take the offset back.
     */
    OffsetAndMetadata inOrder(OffsetAndMetadata offset) {
      boolean wasQueued = offset.offset() <= queued;
      queued = offset.offset() == queued ? -1 : queued;
      asked = wasQueued && asked != null && asked.offset() > offset.offset() ? asked : offset;
      return asked;
    }
  }

  private record Hold(long offset, OpenTasks tasks, Call call) {}

  /** A partition, for as long as the consumer has it. */
  private static final class Progress {
    /** The lowest offset comes first. */
    final PriorityQueue<Hold> holds = new PriorityQueue<>(Comparator.comparingLong(Hold::offset));

    /**
     * The holds of passes that were given up. Their tasks still run, since refusing a batch's would
     * take its other partitions back, and those could do the same to this one without end.
     */
    final List<Hold> overtaken = new ArrayList<>();

    Pass pass = new Pass();

    /** How many holds were open when they were last counted. */
    int counted;

    /** The last offset of the passes that were given up. */
    long givenUp = -1;

    /** Ended holds must not pile up behind one long task. */
    void add(Hold hold) {
      holds.add(hold);
      if (holds.size() > 2 * counted) {
        holds.removeIf(each -> each.tasks().isEmpty());
        counted = holds.size();
      }
    }

    /** Has no more of its tasks start. Returns whether any was open. */
    boolean abandon() {
      pass.backTo = limit();
      List<OpenTasks> open = tasks().filter(tasks -> !tasks.isEmpty()).toList();
      open.forEach(OpenTasks::abandon);
      return !open.isEmpty();
    }

    Stream<OpenTasks> tasks() {
      return Stream.concat(holds.stream(), overtaken.stream()).map(Hold::tasks);
    }

    /** The highest offset that may be committed. */
    long limit() {
      while (!holds.isEmpty() && holds.element().tasks().isEmpty()) {
        holds.remove();
      }
      return holds.isEmpty() ? pass.backTo : Math.min(pass.backTo, holds.element().offset());
    }

    OffsetAndMetadata limited(OffsetAndMetadata offset) {
      long limit = limit();
      return offset.offset() <= limit ? offset : new OffsetAndMetadata(limit, offset.metadata());
    }
  }

  /** Called on the consumer's thread, as the listener is given these records. */
  synchronized Call begin(List<ConsumerRecord<?, ?>> records) {
    var call = new Call();
    for (ConsumerRecord<?, ?> record : records) {
      TopicPartition partition = ListenerCall.partitionOf(record);
      Progress progress = partitions.computeIfAbsent(partition, this::takeUp);
      if (record.offset() <= progress.pass.highest) {
        // After a seek, what was committed before may be past jobs that are to run again.
        progress.pass.asked = null;
        progress.pass.forgetEnd(record.offset() + 1);
      }
      progress.pass.highest = Math.max(progress.pass.highest, record.offset());
      Place earlier = call.places.get(partition);
      long first = earlier == null ? record.offset() : earlier.first();
      call.places.put(partition, new Place(progress, progress.pass, first, record.offset()));
    }
    current = call;
    hasBatches |= call.places.size() > 1;
    call.goBackIfBehindRefused();
    return call;
  }

  /**
   * A batch's task can be refused only as a whole, so all its partitions go back. They do so at
   * once: if each went when such a task came to start, they could take each other back without end.
   */
  private void takeBackBatches() {
    List<Call> batches =
        Stream.concat(
                partitions.values().stream()
                    .flatMap(progress -> progress.holds.stream())
                    .filter(hold -> hold.call().places.size() > 1 && !hold.tasks().isEmpty())
                    .map(Hold::call),
                Stream.ofNullable(current))
            .distinct()
            .toList();
    for (boolean spreads = true; spreads; ) {
      spreads = false;
      for (Call batch : batches) {
        spreads |= batch.goBackIfBehindRefused();
      }
    }
  }

  private Progress takeUp(TopicPartition partition) {
    var progress = new Progress();
    progress.givenUp = Objects.requireNonNullElse(unfinished.remove(partition), -1L);
    return progress;
  }

  /** Forgets the other partitions, whose next owner starts before any unfinished job. */
  synchronized void keepOnly(Set<TopicPartition> assigned) {
    abandonAllBut(assigned);
    partitions.forEach((partition, progress) -> {
      if (isGone(partition, assigned) && progress.pass.backTo != NEVER) {
        unfinished.put(partition, Math.max(progress.givenUp, progress.pass.highest));
      }
    });
    partitions.keySet().removeIf(partition -> isGone(partition, assigned));
  }

  /** Leaves the other partitions' unfinished jobs to their next owner. */
  synchronized void abandonAllBut(Set<TopicPartition> kept) {
    abandon(partition -> isGone(partition, kept));
  }

  private boolean isGone(TopicPartition partition, Set<TopicPartition> assigned) {
    return !assigned.contains(partition) && !suspended.contains(partition);
  }

  /**
   * Holds these partitions' queued tasks until {@link #settle}. Kafka's eager protocol takes every
   * partition at every rebalance, and most come back.
   */
  synchronized void suspend(Collection<TopicPartition> revoked) {
    for (TopicPartition partition : revoked) {
      Progress progress = partitions.get(partition);
      if (progress != null && suspended.add(partition)) {
        progress.tasks().forEach(held::add);
      }
    }
    held.forEach(tasks -> tasks.setSuspended(true));
  }

  /** Ends a rebalance. Only the tasks of these partitions, which nobody else has had, go on. */
  synchronized void settle(Collection<TopicPartition> kept) {
    abandon(partition -> suspended.contains(partition) && !kept.contains(partition));
    suspended.clear();
    held.forEach(tasks -> tasks.setSuspended(false));
    held.clear();
  }

  synchronized void abandon(Predicate<TopicPartition> isGone) {
    partitions.forEach((partition, progress) -> {
      if (isGone.test(partition) && progress.abandon()) {
        LOG.info("leaving the queued tasks of " + partition + " to its next owner");
      }
    });
  }

  /** What may be committed now in place of these offsets. The rest is kept for {@link #due}. */
  synchronized Map<TopicPartition, OffsetAndMetadata> limit(
      Map<TopicPartition, OffsetAndMetadata> asked) {
    Map<TopicPartition, OffsetAndMetadata> allowed = new HashMap<>(asked);
    // The broker takes a member's commit for any partition, also for one that it has lost.
    allowed.keySet().removeAll(unfinished.keySet());
    asked.forEach((partition, given) -> {
      Progress progress = partitions.get(partition);
      if (progress != null) {
        Pass pass = progress.pass;
        OffsetAndMetadata offset = pass.inOrder(given);
        // A container that commits by count or by time may still have an offset of an earlier pass.
        OffsetAndMetadata wanted =
            pass.highest < progress.givenUp && offset.offset() > pass.highest + 1
                ? new OffsetAndMetadata(pass.highest + 1, offset.metadata())
                : offset;
        OffsetAndMetadata now = progress.limited(wanted);
        pass.wanted = now.offset() < wanted.offset() ? wanted : null;
        allowed.put(partition, now);
      }
    });
    return allowed;
  }

  /** The offsets that were held back, as far as they may now go. */
  synchronized Map<TopicPartition, OffsetAndMetadata> due() {
    Map<TopicPartition, OffsetAndMetadata> due = new HashMap<>();
    partitions.forEach((partition, progress) -> {
      OffsetAndMetadata wanted = progress.pass.wanted;
      OffsetAndMetadata now = wanted == null ? null : progress.limited(wanted);
      if (now != null && now.offset() != progress.pass.committed) {
        due.put(partition, now);
      }
    });
    due.keySet().removeAll(suspended);
    return due;
  }

  /** Notes that the broker has taken these, which came from {@link #due}. */
  synchronized void committed(Map<TopicPartition, OffsetAndMetadata> offsets) {
    offsets.forEach((partition, offset) -> {
      Progress progress = partitions.get(partition);
      if (progress != null) {
        progress.pass.committed = offset.offset();
        progress.pass.wanted = offset.equals(progress.pass.wanted) ? null : progress.pass.wanted;
      }
    });
  }

  /** Whether some job is unfinished, or its offset has yet to be committed. */
  synchronized boolean isWaiting() {
    return partitions.values().stream()
        .anyMatch(progress -> progress.limit() != NEVER || progress.pass.wanted != null);
  }

  /**
   * Tells of each offset before which a call and its tasks have finished. The container's commits
   * do not, since it keeps only the highest.
   */
  synchronized void takeFinished(ObjLongConsumer<TopicPartition> finished) {
    partitions.forEach((partition, progress) -> {
      Pass pass = progress.pass;
      long limit = progress.limit();
      for (var ends = pass.endedBelow.iterator(); ends.hasNext(); ) {
        long end = ends.next();
        if (end <= limit) {
          finished.accept(partition, end);
          ends.remove();
        }
      }
      if (Math.min(limit, pass.ended) > pass.told) {
        pass.told = Math.min(limit, pass.ended);
        finished.accept(partition, pass.told);
      }
    });
  }

  /** Where each partition must go back to. Call it before each poll. */
  synchronized Map<TopicPartition, Long> waysBack() {
    current = null;
    Map<TopicPartition, Long> ways = new HashMap<>();
    partitions.forEach((partition, progress) -> {
      if (progress.pass.backTo != NEVER) {
        ways.put(partition, progress.pass.backTo);
      }
    });
    ways.keySet().removeAll(suspended);
    return ways;
  }

  /**
   * Notes that a poll which began at this way back has records from the first offset on. They start
   * a new pass, unless an earlier job's task was refused during that poll.
   */
  synchronized void wentBack(TopicPartition partition, long wayBack, long first) {
    Progress progress = partitions.get(partition);
    if (progress != null && progress.pass.backTo == wayBack) {
      progress.givenUp = Math.max(progress.givenUp, progress.pass.highest);
      progress.overtaken.removeIf(hold -> hold.tasks().isEmpty());
      progress.holds.stream()
          .filter(hold -> hold.offset() >= wayBack)
          .forEach(progress.overtaken::add);
      progress.holds.removeIf(hold -> hold.offset() >= wayBack);
      progress.pass = new Pass();
      progress.pass.highest = first - 1;
    }
  }

  /** Where a call is in one partition, in which those offsets are its first and last. */
  private record Place(Progress progress, Pass pass, long first, long last) {
    void goBackTo(long offset) {
      for (Pass each : List.of(pass, progress.pass)) {
        each.backTo = Math.min(each.backTo, offset);
      }
    }

    boolean isBehindRefused(long lane) {
      return lane == KeptJobs.ANY_LANE
          ? pass.refused.values().stream().anyMatch(offset -> offset < first)
          : pass.refused.getOrDefault(lane, NEVER) < first
              || pass.refused.getOrDefault(KeptJobs.ANY_LANE, NEVER) < first;
    }
  }

  /** One call of the listener. */
  final class Call {
    private final Map<TopicPartition, Place> places = new HashMap<>();
    private final Thread consumer = Thread.currentThread();
    private volatile long lane = KeptJobs.ANY_LANE;
    private boolean isTakenBack;

    /** Takes the answer of {@link KeptJobs#laneOf}. */
    void setLane(long ofJobs) {
      lane = ofJobs;
    }

    Set<TopicPartition> partitions() {
      return places.keySet();
    }

    /** Whether it ends no earlier than the other, in each of the other's partitions. */
    boolean covers(Call other) {
      return partitions().containsAll(other.partitions())
          && other.partitions().stream()
              .allMatch(each -> placeIn(each).last() >= other.placeIn(each).last());
    }

    /** Called before the container is given its acknowledgement. */
    void acknowledging() {
      if (!consumer.equals(Thread.currentThread())) {
        synchronized (Redeliveries.this) {
          for (Place place : places.values()) {
            place.pass().queued = Math.max(place.pass().queued, place.last() + 1);
          }
        }
      }
    }

    /** Says that it has returned, and has been acknowledged if its listener does that by hand. */
    void ended() {
      synchronized (Redeliveries.this) {
        for (Place place : places.values()) {
          if (place.last() < place.pass().ended) {
            place.pass().endedBelow.add(place.last() + 1);
          } else {
            place.pass().ended = place.last() + 1;
            place.pass().told = Math.min(place.pass().told, place.last());
          }
        }
      }
    }

    /** Whether some of its jobs will be delivered again, so that it must commit nothing. */
    boolean isOvertaken() {
      return places.values().stream().anyMatch(place -> place.pass().backTo <= place.last());
    }

    /** Whether all of them will. */
    boolean isWhollyOvertaken() {
      return places.values().stream().allMatch(place -> place.pass().backTo <= place.first());
    }

    /** Whether they will be, behind a refused job of their key which they must not overtake. */
    boolean isBehindRefused() {
      return isWhollyOvertaken()
          && places.values().stream().anyMatch(place -> place.isBehindRefused(lane));
    }

    /** Returns whether that is news. */
    private boolean goBackIfBehindRefused() {
      if (isTakenBack
          || places.size() < 2
          || places.values().stream().noneMatch(place -> place.isBehindRefused(lane))) {
        return false;
      }
      isTakenBack = true;
      for (Place place : places.values()) {
        place.pass().refused.merge(lane, place.first(), Math::min);
        if (place.pass().backTo > place.first()) {
          place.goBackTo(place.first());
        }
      }
      return true;
    }

    /** Keeps the offsets before these of its jobs, until their tasks have ended. */
    void holdFor(OpenTasks tasks, List<ConsumerRecord<?, ?>> jobs) {
      synchronized (Redeliveries.this) {
        firstOffsets(jobs)
            .forEach((partition, offset) ->
                placeIn(partition).progress().add(new Hold(offset, tasks, this)));
      }
    }

    /**
     * Has these of its jobs delivered again, unless they will be anyway.
     *
     * @param first run before any of them can be fetched, and only if some must be
     */
    void redeliver(List<ConsumerRecord<?, ?>> jobs, String why, Runnable first) {
      synchronized (Redeliveries.this) {
        Map<TopicPartition, Long> firsts = firstOffsets(jobs);
        firsts.forEach((partition, offset) ->
            placeIn(partition).pass().refused.merge(lane, offset, Math::min));
        firsts.entrySet().removeIf(job -> placeIn(job.getKey()).pass().backTo <= job.getValue());
        if (!firsts.isEmpty()) {
          first.run();
        }
        firsts.forEach((partition, offset) -> {
          placeIn(partition).goBackTo(offset);
          LOG.warn(
              "going back to %s@%d, whose task was refused: %s".formatted(partition, offset, why));
        });
        if (hasBatches && !isTakenBack && !jobs.isEmpty()) {
          takeBackBatches();
        }
      }
    }

    private Place placeIn(TopicPartition partition) {
      return Objects.requireNonNull(places.get(partition));
    }
  }

  static Map<TopicPartition, Long> firstOffsets(List<ConsumerRecord<?, ?>> records) {
    Map<TopicPartition, Long> firsts = new HashMap<>();
    records.forEach(
        record -> firsts.putIfAbsent(ListenerCall.partitionOf(record), record.offset()));
    return firsts;
  }
}
