package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.encryption.EncryptedValues;
import io.fenceline.encryption.KeyRing;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Wait;
import io.fenceline.kafka.Decrypting;
import io.fenceline.kafka.EncryptedRecords;
import io.fenceline.kafka.GuardedProducer;
import io.fenceline.kafka.Jobs;
import io.fenceline.testkit.BlindGuard;
import io.fenceline.testkit.TestKafka;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka broker with topics of one partition, and plain clients to fill and read them. */
final class Broker implements AutoCloseable {
  private final TestKafka kafka;
  private final Map<String, Object> config;
  private final Map<String, Object> ring;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private final KafkaProducer<String, byte[]> binary;

  /** The directory is the test cluster's, which holds its key ring. */
  Broker(Path directory) throws Exception {
    kafka = new TestKafka(directory.resolve("kafka"));
    config = Map.of("bootstrap.servers", kafka.address());
    ring = Map.of(EncryptedRecords.KEY_RING_CONFIG, directory.resolve(KeyRingFile.NAME));
    admin = Admin.create(config);
    producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    binary = new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer());
  }

  /** The argument that leads an application to it. */
  String setting() {
    return "--spring.kafka.bootstrap-servers=" + kafka.address();
  }

  void create(String... topics) throws Exception {
    create(Map.of(), topics);
  }

  void createGuarded(String... topics) throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, topics);
  }

  private void create(Map<String, String> settings, String... names) throws Exception {
    var topics = Stream.of(names).map(name -> new NewTopic(name, 1, (short) 1).configs(settings));
    admin.createTopics(topics.toList()).all().get();
  }

  /** With null for the tickets, the record has no such header. */
  void send(String topic, String key, String value, String tickets) {
    send(topic, 0, key, value, tickets);
  }

  void send(String topic, int partition, String key, String value, String tickets) {
    var record = new ProducerRecord<>(topic, partition, key, value);
    if (tickets != null) {
      record.headers().add(Tickets.HEADER, tickets.getBytes(UTF_8));
    }
    var unused = producer.send(record);
  }

  void sendForReader(String topic, String key, String value, Ticket reader) {
    var record = new ProducerRecord<>(topic, key, value);
    byte[] ticket = reader.toString().getBytes(UTF_8);
    record.headers().add(Tickets.HEADER, ticket).add(Jobs.READERS, ticket);
    var unused = producer.send(record);
  }

  /** Sends a record with no key, in the form that docs/encrypted-values.md gives. */
  void sendEncrypted(String topic, String value, Ticket ticket, KeyRing keys) throws Refused {
    byte[] text = value.getBytes(UTF_8);
    byte[] plain = ByteBuffer.allocate(4 + text.length).putInt(text.length).put(text).array();
    byte[] context = ByteBuffer.allocate(9).put("kafka".getBytes(UTF_8)).putInt(-1).array();
    var stored =
        new EncryptedValues(BlindGuard.create(), keys).encrypt(Ticketed.of(ticket, plain), context);
    var record = new ProducerRecord<String, byte[]>(topic, stored.uncheckedValue());
    record.headers().add(EncryptedRecords.HEADER, new byte[0]);
    producer.flush();
    var unused = binary.send(record);
    binary.flush();
  }

  /** Makes the topic one that is not new. The record's timestamp is too far ahead to be late. */
  void sendOlder(String topic) throws Exception {
    long soon = System.currentTimeMillis() + 60_000;
    producer.send(new ProducerRecord<>(topic, 0, soon, "key", "older")).get();
  }

  /** Sends a record as a retry topic has it, due so far in the future. */
  void sendDue(String topic, String value, String tickets, Duration delay) {
    var record = new ProducerRecord<>(topic, "key", value);
    long due = System.currentTimeMillis() + delay.toMillis();
    record.headers().add(Tickets.HEADER, tickets.getBytes(UTF_8));
    record.headers().add("retry_topic-backoff-timestamp", BigInteger.valueOf(due).toByteArray());
    var unused = producer.send(record);
  }

  void createWithPartitions(String topic, int partitions) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1))).all().get();
  }

  /** Gives a topic its second partition, with one job. */
  void addPartition(String topic, String value, Ticket ticket) throws Exception {
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    send(topic, 1, "key", value, ticket.toString());
  }

  /** Waits until all that was sent is stored. */
  void flush() {
    producer.flush();
    binary.flush();
  }

  /** The offset of the group that has the topic's name, or 0. */
  long committed(String topic, int partition) throws Exception {
    return committed(topic, topic, partition);
  }

  long committed(String group, String topic, int partition) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
    var offset = offsets.get(new TopicPartition(topic, partition));
    return offset == null ? 0 : offset.offset();
  }

  /** What that group has stored beside its offset of the first partition. */
  String metadata(String topic) throws Exception {
    return metadata(topic, topic);
  }

  String metadata(String group, String topic) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
    var offset = offsets.get(new TopicPartition(topic, 0));
    return offset == null ? "" : offset.metadata();
  }

  /** As when their sessions have timed out. */
  void dropMembers(String group) throws Exception {
    admin
        .removeMembersFromConsumerGroup(group, new RemoveMembersFromConsumerGroupOptions())
        .all()
        .get();
  }

  /** As when a session has timed out, and the partition's next owner has got to that offset. */
  void dropMembers(String topic, long offset) throws Exception {
    dropMembers(topic);
    commit(topic, offset);
  }

  /** As when another member has got to that offset, and left the group empty. */
  void commit(String topic, long offset) throws Exception {
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
    admin.alterConsumerGroupOffsets(topic, offsets).all().get();
  }

  long end(String topic) throws Exception {
    var partition = new TopicPartition(topic, 0);
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  /** Returns once the broker has the setting. */
  void alter(String topic, String name, String value) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    // The broker applies changes in order.
    create(topic + "-altered");
    producer.send(new ProducerRecord<>(topic + "-altered", "")).get();
  }

  /** Deletes the topic and makes it again, once its group has forgotten its offset. */
  void remake(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    Wait.until("the deletion", Duration.ofMinutes(1), () -> committed(topic, 0) == 0);
    try {
      create(topic);
    } catch (ExecutionException failure) {
      // A client that asks for a topic has the broker make it.
      if (!(failure.getCause() instanceof TopicExistsException)) {
        throw failure;
      }
    }
  }

  /** As retention does. */
  void removeBefore(String topic, long offset) throws Exception {
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  boolean hasSpareCopyFrom(String topic) throws Exception {
    String prefix = "fenceline-kept-" + UUID.nameUUIDFromBytes(topic.getBytes(UTF_8));
    return admin.listTopics().names().get().stream()
        .anyMatch(name -> name.startsWith(prefix) && !readRaw(name).isEmpty());
  }

  int members(String group) throws Exception {
    return admin.describeConsumerGroups(List.of(group)).all().get().get(group).members().size();
  }

  Map<String, Object> settingsOfGroup(String group) {
    return Map.of(
        "bootstrap.servers", kafka.address(), "group.id", group, "enable.auto.commit", false);
  }

  void signal(String name) throws Exception {
    kafka.signal(name);
  }

  /** All that the topic holds, decrypted whether or not it is revoked. */
  List<ConsumerRecord<String, String>> read(String topic) {
    var text = new StringDeserializer();
    return read(
        topic,
        new Decrypting<>(BlindGuard.create(), ring, text, true, Set.of()),
        new Decrypting<>(BlindGuard.create(), ring, text, false, Set.of()));
  }

  /** What a consumer without keys finds. */
  List<ConsumerRecord<String, String>> readRaw(String topic) {
    return read(topic, new StringDeserializer(), new StringDeserializer());
  }

  private List<ConsumerRecord<String, String>> read(
      String topic, Deserializer<String> keys, Deserializer<String> values) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    var partitions = List.of(new TopicPartition(topic, 0));
    try (var consumer = new KafkaConsumer<>(config, keys, values)) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      long end = consumer.endOffsets(partitions).get(partitions.get(0));
      while (consumer.position(partitions.get(0)) < end) {
        consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
      }
    }
    return records;
  }

  /** The header's text, which is empty if it has none. */
  static String header(ConsumerRecord<?, ?> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    producer.close();
    binary.close();
    admin.close();
    kafka.close();
  }
}
