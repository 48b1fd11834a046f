package io.fenceline.spring;

import static org.apache.kafka.clients.consumer.ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Metric;
import org.jspecify.annotations.Nullable;

/**
 * Follows the two timeouts by which a group drops a consumer without telling it: one for its
 * heartbeats, and one for its polls. Its {@link Membership}'s monitor guards it.
 */
final class GroupContact {
  /** Kafka counts a heartbeat when its answer arrives, and any thread may read the count. */
  private final List<? extends Metric> heartbeats;

  /** Halfway from when a heartbeat is due to the session's end, which leaves a commit some time. */
  private final long maxSilence;

  /** The consumer's own limit. A shorter one would refuse for ever a job that needs nearly all. */
  private final long maxPollGap;

  private boolean hasJoined;
  private double answers;
  private long heardAt;
  private long polledAt;

  GroupContact(Consumer<?, ?> consumer, Function<String, @Nullable Object> settings) {
    heartbeats =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("heartbeat-total"))
            .toList();
    maxSilence =
        (nanos(settings, HEARTBEAT_INTERVAL_MS_CONFIG) + nanos(settings, SESSION_TIMEOUT_MS_CONFIG))
            / 2;
    maxPollGap = nanos(settings, MAX_POLL_INTERVAL_MS_CONFIG);
  }

  private static long nanos(Function<String, @Nullable Object> settings, String name) {
    Object millis =
        Objects.requireNonNullElse(
            settings.apply(name), ConsumerConfig.configDef().defaultValues().get(name));
    return TimeUnit.MILLISECONDS.toNanos(Long.parseLong(millis.toString().strip()));
  }

  /** The group has just dealt with the consumer as its member. */
  void heard() {
    hasJoined = true;
    heardAt = System.nanoTime();
  }

  void countHeartbeats() {
    double before = answers;
    answers = heartbeats.stream().mapToDouble(count -> (Double) count.metricValue()).sum();
    heardAt = answers > before ? System.nanoTime() : heardAt;
  }

  /** Kafka restarts its own timer at an unknown moment within the poll, so this is never later. */
  void pollBegins() {
    polledAt = System.nanoTime();
  }

  /** A longer poll would use up the time that its jobs have. */
  Duration longestPoll() {
    return Duration.ofNanos(maxPollGap / 20);
  }

  /** Whether the group may have dropped the consumer, or may be about to. */
  boolean isLost() {
    long now = System.nanoTime();
    return hasJoined && (now - heardAt > maxSilence || now - polledAt > maxPollGap);
  }
}
