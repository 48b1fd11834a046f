package io.fenceline.kafka;

import io.fenceline.kafka.PinnedProducer.Outcome;
import io.fenceline.kafka.PinnedProducer.Pin;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTimestampException;

/**
 * Makes sure that a topic of {@link SpareCopies} still has its {@link TopicRules}. A consumer need
 * not have the right to read its settings, and then asks by a marker that the rule must refuse.
 */
final class CopyRules {
  private final Admin admin;
  private final TopicRules rules;
  private boolean mayDescribe = true;

  CopyRules(Admin admin, TopicRules rules) {
    this.admin = admin;
    this.rules = rules;
  }

  /**
   * Puts a missing rule back, so that the next attempt passes, or else throws an {@link
   * IllegalStateException} with the remedy.
   */
  void require(PinnedProducer producer, long version, TopicPartition copies, BrokerClock leader)
      throws ExecutionException, InterruptedException {
    if (!holds(producer, version, copies, leader)) {
      restore(copies.topic());
      throw new PinnedProducer.Moved("the timestamp rule of " + copies.topic() + " was missing");
    }
  }

  private boolean holds(
      PinnedProducer producer, long version, TopicPartition copies, BrokerClock leader)
      throws ExecutionException, InterruptedException {
    try {
      if (mayDescribe) {
        var unused = rules.require(copies.topic(), producer, version);
        return true;
      }
    } catch (IllegalStateException missing) {
      return false;
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof AuthorizationException)) {
        throw failure;
      }
      mayDescribe = false;
    }
    long tooOld = leader.read(producer).brokerMillis() - TopicRules.WINDOW.toMillis() - 1;
    var pin = new Pin(version, Map.of(copies, leader.broker), () -> true, true);
    Outcome outcome = producer.send(pin, List.of(SpareCopies.marker(copies, tooOld))).get(0);
    if (outcome.stored() == null && !(outcome.failure() instanceof InvalidTimestampException)) {
      throw new ExecutionException(outcome.failure());
    }
    return outcome.stored() == null;
  }

  private void restore(String topic) throws ExecutionException, InterruptedException {
    List<AlterConfigOp> changes =
        TopicRules.SETTINGS.entrySet().stream()
            .map(one -> new ConfigEntry(one.getKey(), one.getValue()))
            .map(one -> new AlterConfigOp(one, AlterConfigOp.OpType.SET))
            .toList();
    try {
      admin.incrementalAlterConfigs(Map.of(TopicRules.resource(topic), changes)).all().get();
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof AuthorizationException)) {
        throw failure;
      }
      throw TopicRules.lacking(
          topic,
          changes.stream()
              .map(one -> one.configEntry().name() + "=" + one.configEntry().value())
              .sorted()
              .collect(Collectors.joining(",")));
    }
  }
}
