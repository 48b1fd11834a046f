package io.fenceline.spring;

import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.Integration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.support.Acknowledgment;

/**
 * Stands between a listener and the container's acknowledgement of one call, which commits every
 * earlier offset of its partitions too. That is passed on only once each of the call's jobs has
 * been acknowledged in an attempt that counted, or was skipped.
 */
final class Acknowledgments {
  /** Null unless the listener acknowledges by hand. */
  private final @Nullable Acknowledgment container;

  private final Redeliveries.Call call;
  private final Turn turn;

  /** The last earlier call in each of its partitions, if that was open when this one began. */
  private final List<Turn> earlier;

  /** The attempts that have yet to be acknowledged, and one more until the call is over. */
  private int missing = 1;

  private boolean hasRun;
  private boolean nacked;

  /** What later calls keep of one. It leads to no earlier call, so those do not pile up. */
  static final class Turn {
    private final Redeliveries.Call call;
    private boolean isOver;

    /**
     * The later calls whose jobs were skipped, unless the acknowledgement of another covers them.
     */
    private final List<Acknowledgments> followers = new ArrayList<>();

    private Turn(Redeliveries.Call call) {
      this.call = call;
    }

    private synchronized boolean isOpen() {
      return !isOver && !call.isOvertaken();
    }

    /** Returns false if it has been acknowledged already. */
    private synchronized boolean lead(Acknowledgments later) {
      if (!isOver) {
        followers.removeIf(other -> later.call.covers(other.call));
        followers.add(later);
      }
      return !isOver;
    }

    /** Returns the followers. */
    private synchronized List<Acknowledgments> end() {
      List<Acknowledgments> next = List.copyOf(followers);
      followers.clear();
      isOver = true;
      return next;
    }
  }

  /**
   * @param newest for each partition, the last call in which a job ran
   */
  Acknowledgments(
      @Nullable Acknowledgment container,
      Redeliveries.Call call,
      Map<TopicPartition, Turn> newest) {
    this.container = container;
    this.call = call;
    turn = new Turn(call);
    earlier =
        call.partitions().stream()
            .map(newest::get)
            .filter(Objects::nonNull)
            .filter(Turn::isOpen)
            .distinct()
            .toList();
  }

  /**
   * For an attempt at some of the call's jobs.
   *
   * @param places where each of these jobs is in the call's own list
   */
  Attempt attempt(List<Integer> places) {
    return new Attempt(places);
  }

  /** Whether the container will deliver the rest of the call again. */
  synchronized boolean isNacked() {
    return nacked;
  }

  /** Says that each job has run or is revoked. */
  void finish(Map<TopicPartition, Turn> newest) {
    if (container == null) {
      call.ended();
      return;
    }
    if (hasRun()) {
      call.partitions().forEach(partition -> newest.put(partition, turn));
      countDown();
    } else {
      countDownInTurn();
    }
  }

  private synchronized boolean hasRun() {
    return hasRun;
  }

  /** For skipped jobs. Behind several open calls, they are left to the next acknowledgement. */
  private void countDownInTurn() {
    List<Turn> open = earlier.stream().filter(Turn::isOpen).toList();
    if (open.isEmpty() || (open.size() == 1 && !open.get(0).lead(this))) {
      countDown();
    }
  }

  /** Says that an attempt has been acknowledged, or that the call is over. */
  void countDown() {
    var waiting = new ArrayDeque<>(countDownAlone());
    while (!waiting.isEmpty()) {
      waiting.addAll(waiting.remove().countDownAlone());
    }
  }

  /** Returns the calls that were waiting for this one, if this one is now acknowledged. */
  private synchronized List<Acknowledgments> countDownAlone() {
    if (--missing != 0 || call.isOvertaken()) {
      return List.of();
    }
    call.acknowledging();
    call.ended();
    // A revoked task's thread is being interrupted, and the container's queue would refuse it.
    try (Permit.Scope calm = Integration.uninterrupted()) {
      target().acknowledge();
    }
    return turn.end();
  }

  private Acknowledgment target() {
    return Objects.requireNonNull(container);
  }

  /** What the listener gets. It holds each word back until the attempt is known to count. */
  final class Attempt implements Acknowledgment {
    private final List<Integer> places;
    private final List<Runnable> held = new ArrayList<>();
    private boolean counts;
    private boolean acknowledged;

    private Attempt(List<Integer> places) {
      this.places = places;
    }

    /** The attempt was not refused, so these jobs will not be run again. */
    void count() {
      synchronized (Acknowledgments.this) {
        counts = true;
        hasRun = true;
        missing++;
        held.forEach(Runnable::run);
        held.clear();
      }
    }

    /** Its jobs were revoked while a task had them, which will not acknowledge them. */
    void skip() {
      say(() -> {
        if (container != null && !acknowledged) {
          acknowledged = true;
          countDownInTurn();
        }
      });
    }

    @Override
    public void acknowledge() {
      say(() -> {
        if (!acknowledged) {
          acknowledged = true;
          countDown();
        }
      });
    }

    @Override
    public void acknowledge(int index) {
      int place = places.get(index);
      say(() -> {
        if (!call.isOvertaken()) {
          target().acknowledge(place);
        }
      });
    }

    @Override
    public void nack(Duration sleep) {
      say(() -> target().nack(sleep));
    }

    @Override
    public void nack(int index, Duration sleep) {
      int place = places.get(index);
      say(() -> {
        target().nack(place, sleep);
        nacked = true;
      });
    }

    @Override
    public boolean isOutOfOrderCommit() {
      return target().isOutOfOrderCommit();
    }

    private void say(Runnable word) {
      synchronized (Acknowledgments.this) {
        if (counts) {
          word.run();
        } else {
          held.add(word);
        }
      }
    }
  }
}
