package io.fenceline.kafka;

import static java.util.stream.Collectors.joining;
import static org.apache.kafka.clients.CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.QuorumInfo.ReplicaState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * Keeps a census away from brokers with old metadata, such as one that is cut off from its
 * controller. A client may ask any broker that it hears of, so each one in service must be current.
 *
 * <p>Even an idle controller adds a record to its log twice a second. Only the true controller can
 * commit the next one, and a broker that has it knows all that came before.
 */
final class CurrentBrokers {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration STEP = Duration.ofMillis(100);

  /** Short waits soon leave a silent broker. A new client far from its brokers needs a long one. */
  private static final List<Integer> WAITS_MILLIS =
      List.of(Admins.REQUEST_MILLIS, Admins.REQUEST_MILLIS, 10_000);

  private CurrentBrokers() {}

  /**
   * Returns settings for new clients that will know of every topic and leader as of this call.
   *
   * @throws KafkaException if that is not certain within a minute, or never is, as under ZooKeeper
   */
  static Map<String, Object> only(Map<String, Object> settings) throws InterruptedException {
    return only(settings, millis -> Admins.beside(settings, millis));
  }

  static Map<String, Object> only(Map<String, Object> settings, IntFunction<Admin> admins)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (int attempt = 0; ; attempt++) {
      // Each new client may ask through another broker.
      Admin admin = admins.apply(WAITS_MILLIS.get(attempt % WAITS_MILLIS.size()));
      try {
        Map<String, Object> current = new HashMap<>(settings);
        current.put(BOOTSTRAP_SERVERS_CONFIG, awaitAddresses(admin, deadlineNanos));
        return current;
      } catch (ExecutionException failure) {
        Throwable why = failure.getCause();
        if (why instanceof UnsupportedVersionException) {
          throw new KafkaException(
              "under ZooKeeper a broker with old metadata could hide records from a census; keep the old key until the cluster runs on KRaft",
              failure);
        } else if (why instanceof AuthorizationException) {
          throw new KafkaException(
              "a census asks the cluster's controller, so it needs the right Describe on that cluster",
              failure);
        } else if (why instanceof AuthenticationException || hasPassed(deadlineNanos)) {
          throw new KafkaException("the brokers did not show that they are current", failure);
        }
      } finally {
        admin.close(Duration.ZERO);
      }
      Thread.sleep(STEP.toMillis());
    }
  }

  private static String awaitAddresses(Admin admin, long deadlineNanos)
      throws ExecutionException, InterruptedException {
    long next =
        quorumOf(admin).voters().stream().mapToLong(ReplicaState::logEndOffset).max().orElseThrow();
    while (!hasPassed(deadlineNanos)) {
      Thread.sleep(STEP.toMillis());
      QuorumInfo quorum = quorumOf(admin);
      Collection<Node> brokers = admin.describeCluster().nodes().get();
      boolean areCurrent = quorum.highWatermark() > next && !brokers.isEmpty();
      for (Node broker : brokers) {
        areCurrent =
            areCurrent && hasFetched(quorum, broker, next) && hasApplied(admin, broker, next);
      }
      if (areCurrent) {
        return brokers.stream().map(each -> each.host() + ":" + each.port()).collect(joining(","));
      }
    }
    throw new TimeoutException(
        "a broker lags behind its controller, or metadata.max.idle.interval.ms is 0 or too long");
  }

  private static QuorumInfo quorumOf(Admin admin) throws ExecutionException, InterruptedException {
    return admin.describeMetadataQuorum().quorumInfo().get();
  }

  private static boolean hasFetched(QuorumInfo quorum, Node broker, long offset) {
    return Stream.concat(quorum.voters().stream(), quorum.observers().stream())
        .anyMatch(each -> each.replicaId() == broker.id() && each.logEndOffset() > offset);
  }

  /** A broker gives the offset of the last record that it has applied as its features' epoch. */
  private static boolean hasApplied(Admin admin, Node broker, long offset)
      throws ExecutionException, InterruptedException {
    DescribeFeaturesOptions which;
    try {
      which = new DescribeFeaturesOptions().nodeId(broker.id());
    } catch (NoSuchMethodError olderClient) {
      which = new DescribeFeaturesOptions();
    }
    var features = admin.describeFeatures(which).featureMetadata().get();
    return features.finalizedFeaturesEpoch().orElse(-1L) >= offset;
  }

  private static boolean hasPassed(long deadlineNanos) {
    return System.nanoTime() - deadlineNanos > 0;
  }
}
