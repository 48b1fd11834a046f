package io.fenceline.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept job gets its copy though its original is gone, and never without a deadline. */
class MakingCopiesIT extends OnOneBroker {
  @ParameterizedTest
  @CsvSource({
    "message.timestamp.before.max.ms, 2000, ''",
    "message.timestamp.before.max.ms, 2000, DESCRIBE_CONFIGS",
    "message.timestamp.type, LogAppendTime, DESCRIBE_CONFIGS"
  })
  void aMissingTimestampRuleIsPutBackBeforeTheNextCopy(String name, String value, String denied)
      throws Exception {
    var unused = send("ann", 0, 1);
    hold("ann");
    try (var forbidden = deny(denied);
        var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> copies("ann") > 0);
      alterCopies(name, value);
      sendAndHold("bob");
      pollUntil(consumer, () -> copies("bob") > 0);
    }
    try (var plain = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      long old = System.currentTimeMillis() - 1_001;
      assertThat(plain.send(new ProducerRecord<>(topicOfKeptJobs(), 0, old, "late", "")))
          .failsWithin(MINUTE)
          .withThrowableThat()
          .withCauseInstanceOf(InvalidTimestampException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "DESCRIBE_CONFIGS"})
  void noCopyIsSentWhileTheRuleCannotBePutBack(String denied) throws Exception {
    var unused = send("ann", 0, 1);
    hold("ann");
    try (var forbidden = deny(denied);
        var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> copies("ann") > 0);
      alterCopies("message.timestamp.before.max.ms", "3600000");
      try (var fixed = deny("ALTER_CONFIGS")) {
        sendAndHold("bob");
        pollFor(consumer, Duration.ofSeconds(6));
        assertThat(copies("bob")).as("the copies without a deadline").isZero();
      }
      pollUntil(consumer, () -> copies("bob") > 0);
    }
  }

  private void sendAndHold(String patient) throws Exception {
    var unused = send(patient, 0, 1);
    hold(patient);
  }

  private String topicOfKeptJobs() throws Exception {
    return topicsOfCopies().stream().filter(name -> name.endsWith("-2")).findAny().orElseThrow();
  }

  private void alterCopies(String name, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topicOfKeptJobs());
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  /** Takes a right on this topic's copies away, unless it is empty, and leaves all others. */
  private AutoCloseable deny(String right) throws Exception {
    if (right.isEmpty()) {
      return () -> {};
    }
    var copies =
        new ResourcePattern(ResourceType.TOPIC, SpareCopies.prefixFor(topic), PatternType.PREFIXED);
    var denial =
        new AclBinding(
            copies,
            new AccessControlEntry(
                "User:*", "*", AclOperation.valueOf(right), AclPermissionType.DENY));
    var rest =
        new AclBinding(
            copies,
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW));
    admin.createAcls(List.of(rest, denial)).all().get();
    Wait.until(
        "the rule", MINUTE, () -> !admin.describeAcls(denial.toFilter()).values().get().isEmpty());
    return () -> admin.deleteAcls(List.of(denial.toFilter())).all().get();
  }

  /** The copier does not begin until the jobs are gone, and their hold has been lifted. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void heldJobsThatAreRemovedAsSoonAsTheyWereMetStillRun(boolean isEncrypted, boolean compacts)
      throws Exception {
    if (isEncrypted) {
      var unused = send("ann", 0, 2);
    } else {
      sendPlain("ann", "ann");
    }
    long hold = hold("ann");
    var copier = new StalledCopier("hasLease");
    try (var consumer = consumer(copier.asGuard(), Map.of())) {
      try (copier) {
        pollUntil(consumer, () -> copier.hasJob);
        if (compacts) {
          compact();
        } else {
          expireBefore(-1);
        }
        lift(hold);
        pollFor(consumer, Duration.ofSeconds(2));
      }
      pollUntil(consumer, () -> ran.contains("ann1"));
    }
    assertThat(ran).containsSubsequence("ann0", "ann1");
  }
}
