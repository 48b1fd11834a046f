package io.fenceline.spring.clinic;

import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.stereotype.Component;
import org.springframework.transaction.support.TransactionTemplate;

/** Listeners that could move their group's offset, or their own place in a partition, wrongly. */
@Component
@ConditionalOnProperty("topic")
class Offsets {
  private final Guard guard;
  private final Charts charts;
  private final TransactionTemplate transactions;
  private final Jobs.Background background;
  private final Set<Integer> nacked = ConcurrentHashMap.newKeySet();
  private final Semaphore room = new Semaphore(2);
  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);

  @Value("${topic}")
  private String instance;

  Offsets(
      Guard guard, Charts charts, TransactionTemplate transactions, Jobs.Background background) {
    this.transactions = transactions;
    this.guard = guard;
    this.charts = charts;
    this.background = background;
  }

  /** The job's value says how it commits, and its key where it or its task waits for the test. */
  @KafkaListener(
      id = "${topic}-commits",
      topics = "${topic}-commits",
      autoStartup = "false",
      containerFactory = "manual")
  @KafkaListener(
      id = "${topic}-commits-poll",
      topics = "${topic}-commits-poll",
      autoStartup = "false",
      containerFactory = "manual")
  void commit(ConsumerRecord<String, String> job, Consumer<?, ?> consumer) {
    Runnable task = () -> Clinic.awaitTest(job.key());
    switch (job.value()) {
      case "all" -> {
        background.run(task);
        consumer.commitSync();
      }
      case "named" -> {
        background.run(task);
        var partition = new TopicPartition(job.topic(), job.partition());
        consumer.commitSync(Map.of(partition, new OffsetAndMetadata(job.offset() + 1)));
      }
      case "async" -> {
        background.run(task);
        consumer.commitAsync();
      }
      case "wait" -> task.run();
      default -> consumer.commitSync();
    }
    Clinic.say("took " + job.key() + " " + job.value());
  }

  @KafkaListener(
      id = "${topic}-fixes",
      topics = "${topic}-fixes",
      autoStartup = "false",
      containerFactory = "fixing")
  void holdIfTold(ConsumerRecord<String, String> job) {
    if (job.value().equals("hold")) {
      Clinic.say("holding " + job.topic());
      Clinic.until(() -> Thread.currentThread().isInterrupted());
    }
  }

  /** Kafka tells no listener when such a partition leaves. */
  @KafkaListener(
      id = "${topic}-remade",
      topicPartitions =
          @org.springframework.kafka.annotation.TopicPartition(
              topic = "${topic}-remade",
              partitions = "0"),
      autoStartup = "false")
  void runAssigned(ConsumerRecord<String, String> job) {
    if (job.value().equals("wait")) {
      Clinic.awaitTest(job.topic());
    }
    Clinic.say("ran " + job.topic() + " " + job.value());
  }

  /** It nacks each job once, for as many milliseconds as the job says. */
  @KafkaListener(
      id = "${topic}-sleeps",
      topics = "${topic}-sleeps",
      autoStartup = "false",
      containerFactory = "manual",
      properties = {
        "metadata.max.age.ms=200",
        "partition.assignment.strategy=org.apache.kafka.clients.consumer.CooperativeStickyAssignor"
      })
  void nackOnce(ConsumerRecord<String, String> job, Acknowledgment done) {
    if (nacked.add(job.partition())) {
      done.nack(Duration.ofMillis(Long.parseLong(job.value())));
      Clinic.say("nacked " + job.topic() + " " + job.partition());
    } else {
      Clinic.say("ran " + job.topic() + " " + job.partition());
      done.acknowledge();
    }
  }

  /** Its third call waits for the second call's task to end. */
  @KafkaListener(id = "${topic}-bounds", topics = "${topic}-bounds", autoStartup = "false")
  void bound(ConsumerRecord<String, String> marker) {
    Clinic.say("taking " + marker.key());
    room.acquireUninterruptibly();
    background.run(() -> {
      Clinic.awaitTest(marker.key());
      Clinic.say("ran " + marker.key());
      room.release(marker.offset() == 0 ? 0 : 1);
    });
  }

  /** It never commits, so its consumer hears nothing from the group. */
  @KafkaListener(
      id = "${topic}-idles",
      topics = "${topic}-idles",
      autoStartup = "false",
      containerFactory = "manual",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION, "max.poll.records=1"})
  void runAfterMarker(ConsumerRecord<String, String> job) {
    if (job.value() == null) {
      Clinic.awaitTest(job.topic());
    }
    Clinic.say("ran " + job.topic() + " " + job.value());
  }

  /** It stores its job once the test lets it, in its call or in a task. */
  @KafkaListener(
      id = "${topic}-unheard",
      topics = "${topic}-unheard",
      autoStartup = "false",
      properties = "session.timeout.ms=6000")
  @KafkaListener(
      id = "${topic}-unheard-task",
      topics = "${topic}-unheard-task",
      autoStartup = "false",
      properties = "session.timeout.ms=6000")
  @KafkaListener(
      id = "${topic}-dawdles",
      topics = "${topic}-dawdles",
      autoStartup = "false",
      properties = "max.poll.interval.ms=3000")
  @KafkaListener(
      id = "${topic}-dawdles-in-poll",
      topics = "${topic}-dawdles-in-poll",
      autoStartup = "false",
      properties = {
        "max.poll.interval.ms=6000",
        "value.deserializer=io.fenceline.spring.clinic.SlowDeserializer"
      })
  void storeWhenLet(ConsumerRecord<String, String> job) {
    Runnable store =
        () -> {
          try {
            transactions.executeWithoutResult(status -> {
              charts.saveAndFlush(new Chart(job.key(), job.value()));
              Clinic.awaitTest(job.key());
            });
          } finally {
            Clinic.say("tried " + job.key());
          }
        };
    if (job.topic().endsWith("task")) {
      background.run(store);
    } else {
      store.run();
    }
  }

  /** Both instances share the group. Each stores its name, in a task that waits for the test. */
  @KafkaListener(
      id = "rivals",
      topics = "rivals",
      autoStartup = "false",
      containerFactory = "manual",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION})
  @KafkaListener(
      id = "twins",
      topics = "twins",
      autoStartup = "false",
      containerFactory = "manual",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION, "group.instance.id=twin"})
  void sign(ConsumerRecord<String, String> job) {
    background.run(() -> {
      Clinic.awaitTest(instance + "-" + job.topic());
      try {
        charts.save(new Chart(job.key(), instance));
      } finally {
        Clinic.say("tried " + job.key());
      }
    });
  }

  /** Its task reads the chart that the marker names, until two runs have found that revoked. */
  @KafkaListener(id = "${topic}-recurs", topics = "${topic}-recurs", autoStartup = "false")
  void watch(ConsumerRecord<String, String> marker) {
    Clinic.say("took " + marker.topic());
    var sinceRevoke = new AtomicInteger();
    Runnable task =
        () -> {
          if (guard.findRevoked(Work.current().tickets()).isEmpty()) {
            readIfPermitted(marker.key());
          } else if (sinceRevoke.incrementAndGet() == 2) {
            Clinic.say("ended " + marker.topic());
            throw new CancellationException();
          }
        };
    var unused = timer.scheduleWithFixedDelay(task, 0, 50, TimeUnit.MILLISECONDS);
  }

  /** The first job starts two schedules, and one's first run lasts into the other's second. */
  @KafkaListener(
      id = "${topic}-overlaps",
      topics = "${topic}-overlaps",
      autoStartup = "false",
      properties = "max.poll.records=1")
  void overlap(ConsumerRecord<String, String> marker) {
    if (marker.offset() == 0) {
      var runs = new AtomicInteger();
      repeatOnce(
          runs::incrementAndGet,
          () -> {
            runs.incrementAndGet();
            Clinic.awaitTest(marker.topic());
          });
      repeatOnce(
          () -> Clinic.until(() -> runs.get() == 2),
          () -> Clinic.say("repeated " + marker.topic()));
    }
    Clinic.say("took " + marker.topic() + " " + marker.offset());
  }

  private void repeatOnce(Runnable first, Runnable second) {
    var runs = new AtomicInteger();
    Runnable task =
        () -> {
          if (runs.incrementAndGet() > 1) {
            second.run();
            throw new CancellationException();
          }
          first.run();
        };
    var unused = timer.scheduleWithFixedDelay(task, 0, 1, TimeUnit.MILLISECONDS);
  }

  private void readIfPermitted(String id) {
    try {
      var unused = charts.findById(id);
    } catch (RuntimeException logged) {
      Clinic.say("logged " + id);
    }
  }
}
