package io.fenceline.kafka;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Keeps a producer that has an old ring from adding a record to a topic that has been counted.
 *
 * <p>A census first marks each older key, with an empty topic. A producer's answer that its key has
 * no mark serves for a few seconds of the leader's own clock, and the leader turns down a record
 * that comes late. The census waits both out, so it starts after the last append under that key.
 */
final class RetiredKeys {
  private static final Duration ANSWER_SERVES = Duration.ofSeconds(4);

  /** For the mark to reach every broker, and the last record every replica. */
  private static final Duration SLACK = Duration.ofSeconds(5);

  private record Use(long key, int broker) {}

  private final Admin admin;
  private final EncryptedRecords encryption;

  /** A reading of the broker's clock from before the key was last found to have no mark. */
  private final Map<Use, Long> confirmedMillis = new ConcurrentHashMap<>();

  RetiredKeys(Admin admin, EncryptedRecords encryption) {
    this.admin = admin;
    this.encryption = encryption;
  }

  /** Returns once no topic of these brokers gets another record under any of the keys. */
  static void retire(Map<String, Object> settings, List<Long> keys) {
    if (keys.isEmpty()) {
      return;
    }
    try (Admin admin = Admin.create(settings)) {
      for (long key : keys) {
        var unused = Admins.askController(admin, markOf(key), true);
      }
      // Also if the marks were there, since another census may only just have made them.
      Thread.sleep(ANSWER_SERVES.plus(TopicRules.WINDOW).plus(SLACK).toMillis());
    } catch (ExecutionException failure) {
      throw new KafkaException("the ring's older keys could not be retired", failure);
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  /**
   * Throws unless a record under the key may go to that broker with this reading of its clock.
   *
   * @return whether the brokers had to be asked, which has used some of the reading's time
   */
  boolean confirm(long key, int broker, long brokerMillis)
      throws ExecutionException, InterruptedException {
    var use = new Use(key, broker);
    Long last = confirmedMillis.get(use);
    if (last != null && Math.abs(brokerMillis - last) < ANSWER_SERVES.toMillis()) {
      return false;
    }
    if (Admins.exists(admin, markOf(key))) {
      encryption.requireKeyOtherThan(key);
      throw new PinnedProducer.Moved("the key ring changed during the send");
    }
    confirmedMillis.put(use, brokerMillis);
    return true;
  }

  private static String markOf(long key) {
    return EncryptedTopics.PREFIX + "retired-" + HexFormat.of().toHexDigits(key);
  }
}
