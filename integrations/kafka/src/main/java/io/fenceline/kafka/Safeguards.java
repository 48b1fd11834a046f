package io.fenceline.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** What a consumer of patients' jobs must have before it takes one, or else it could lose some. */
public final class Safeguards {
  private static final Set<AclOperation> RIGHTS =
      EnumSet.of(
          AclOperation.CREATE,
          AclOperation.DELETE,
          AclOperation.DESCRIBE,
          AclOperation.READ,
          AclOperation.WRITE);

  private static final int ATTEMPTS = 20;
  private static final long PAUSE_MILLIS = 50;

  /** Its message has the remedy. The partition is tried again, so that needs no restart. */
  static final class Missing extends ApiException {
    private static final long serialVersionUID = 1;

    Missing(String message) {
      super(message);
    }
  }

  private Safeguards() {}

  /**
   * The {@code auto.offset.reset} to use. A group with no offset may have lost it with its topic,
   * and cannot tell that from being new.
   *
   * @param asked null if it is not set
   * @throws IllegalArgumentException if such a group would skip jobs
   */
  public static String resetFor(@Nullable Object asked) {
    String reset = asked == null ? "earliest" : asked.toString().strip().toLowerCase(Locale.ROOT);
    if (!reset.equals("earliest") && !reset.equals("none")) {
      throw new IllegalArgumentException(
          "%s=%s would skip jobs if the group lost its offsets, as when a topic is made again. Remove it, and start a new group at the end with kafka-consumer-groups.sh --reset-offsets --to-latest."
              .formatted(AUTO_OFFSET_RESET_CONFIG, asked));
    }
    return reset;
  }

  /** An empty topic beside the spare copies, since brokers tell rights only on one that exists. */
  static String probeFor(String topic) {
    return SpareCopies.prefixFor(topic) + "rights";
  }

  /** Throws {@link Missing}, or a {@link TimeoutException} if the brokers do not tell. */
  static void requireRights(Admin admin, String topic) throws InterruptedException {
    Set<AclOperation> lacking = EnumSet.copyOf(RIGHTS);
    try {
      lacking.removeAll(rightsOn(admin, probeFor(topic)));
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof AuthorizationException)) {
        throw new TimeoutException("its rights on spare copies are unknown: " + failure, failure);
      }
    }
    if (!lacking.isEmpty()) {
      throw new Missing(
          "retention could remove a held job of %s, so give the consumer the rights %s on all topics whose names start with %s"
              .formatted(topic, lacking, SpareCopies.PREFIX));
    }
  }

  private static Set<AclOperation> rightsOn(Admin admin, String probe)
      throws ExecutionException, InterruptedException {
    if (!Admins.exists(admin, probe)) {
      var unused = Admins.askController(admin, probe, true);
    }
    var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    for (int attempt = 1; ; attempt++) {
      try {
        var found = admin.describeTopics(List.of(probe), options).allTopicNames().get();
        return found.values().iterator().next().authorizedOperations();
      } catch (ExecutionException failure) {
        if (attempt == ATTEMPTS
            || !(failure.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw failure;
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }
}
