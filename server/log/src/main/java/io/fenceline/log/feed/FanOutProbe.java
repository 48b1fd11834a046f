package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.EvictingQueue;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.ClockQuestion;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;

/**
 * Measures what one more host adds to a round of this node's, with a packet train: it asks many
 * hosts a question at once, and times how far the answers are spread. That covers its threads and
 * its link, and works whether or not it feeds them. A queue can only slow a train, so the quickest
 * of the latest ones counts.
 */
public final class FanOutProbe {
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(1_000);
  private static final int LONGEST_TRAIN = 64;
  private static final int FEWEST_TRAINS = 3;
  private static final int MOST_TRAINS = 10;

  /** How long the first answer took, and three quarters of them. */
  private record Train(long firstNanos, long mostNanos, int answers) {}

  private final long id;
  private final Queue<Train> trains = EvictingQueue.create(MOST_TRAINS);
  private long askedNanos;
  private long firstNanos;
  private int wanted;
  private int answers;

  /** Its questions are about the time, under an id that no clock has. */
  public FanOutProbe(long id, long nowNanos) {
    this.id = id;
    askedNanos = nowNanos;
  }

  /** Call this every so often, while the result is wanted. */
  public void step(Set<AgentConnection> hosts, long nowNanos) {
    if (nowNanos - askedNanos < SPACING_NANOS) {
      return;
    }
    askedNanos = nowNanos;
    List<AgentConnection> asked =
        hosts.stream()
            .filter(link -> !(link instanceof ChildLink) && link.writable())
            .limit(LONGEST_TRAIN)
            .toList();
    if (asked.size() > Placement.HOSTS_FED_BY_LEADER) {
      wanted = asked.size() * 3 / 4;
      answers = 0;
      var question = ClockQuestion.newBuilder().setClockId(id).setAskedNanos(nowNanos);
      byte[] frame = Framing.frame(ToAgent.newBuilder().setClockQuestion(question).build());
      asked.forEach(link -> link.send(frame));
    }
  }

  /** Returns whether the question was one of its own. */
  boolean answered(ClockQuestion question, long nowNanos) {
    if (question.getClockId() == id && question.getAskedNanos() == askedNanos) {
      firstNanos = ++answers == 1 ? nowNanos - askedNanos : firstNanos;
      if (answers == wanted) {
        trains.add(new Train(firstNanos, nowNanos - askedNanos, answers));
      }
    }
    return question.getClockId() == id;
  }

  OptionalLong nanosPerHost() {
    if (trains.size() < FEWEST_TRAINS) {
      return OptionalLong.empty();
    }
    long distanceNanos = trains.stream().mapToLong(Train::firstNanos).min().orElseThrow();
    return trains.stream()
        .mapToLong(each -> Math.max(1, (each.mostNanos() - distanceNanos) / each.answers()))
        .min();
  }
}
