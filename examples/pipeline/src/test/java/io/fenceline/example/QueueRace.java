package io.fenceline.example;

import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.GuardedConsumer;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A plain and a guarded consumer read the same messages, and do the same with each. They take short
 * turns, so that both meet the same noise. Joining the group is not timed.
 */
record QueueRace(Guard guard, String kafka, String topic, int messages, Job job) {
  /**
   * Several fetches long, so that a side gains little from what arrives during the other's turn.
   */
  private static final int TURNS = 10;

  private static final Duration TICK = Duration.ofMillis(100);
  private static final StringDeserializer TEXT = new StringDeserializer();

  interface Job extends Guard.HandOver<ConsumerRecord<String, String>, IOException> {}

  private static final class Side {
    private final Callable<Integer> poll;
    private int done;
    private long timedJobs;
    private long nanos;

    Side(Callable<Integer> poll) throws Exception {
      this.poll = poll;
      while (done == 0) {
        done = poll.call();
      }
    }

    void runUntil(int target) throws Exception {
      int before = done;
      long startNanos = System.nanoTime();
      while (done < target) {
        done += poll.call();
      }
      nanos += System.nanoTime() - startNanos;
      timedJobs += done - before;
    }

    double rate() {
      return timedJobs * 1e9 / nanos;
    }
  }

  Throughput.Rates run(boolean batch) throws Exception {
    try (var plain = new KafkaConsumer<>(config(), TEXT, TEXT);
        var guarded =
            new GuardedConsumer<>(guard, config(), TEXT, TEXT, List.of(topic), (_, _, _) -> {})) {
      plain.subscribe(List.of(topic));
      Side without = new Side(() -> pollPlain(plain));
      Side with =
          new Side(
              () -> batch ? guarded.pollBatch(TICK, this::runTogether) : guarded.poll(TICK, job));
      for (int turn = 1; turn <= TURNS; turn++) {
        without.runUntil(messages / TURNS * turn);
        with.runUntil(messages / TURNS * turn);
      }
      return new Throughput.Rates(without.rate(), with.rate());
    }
  }

  private int pollPlain(KafkaConsumer<String, String> consumer) throws IOException {
    var records = consumer.poll(TICK);
    for (var record : records) {
      job.accept(record);
    }
    consumer.commitAsync();
    return records.count();
  }

  private BitSet runTogether(List<Ticketed<ConsumerRecord<String, String>>> jobs)
      throws Refused, IOException {
    guard.run(
        Tickets.of(jobs),
        EffectOptions.DEFAULT,
        _ -> {
          for (var each : jobs) {
            job.accept(each.uncheckedValue());
          }
        });
    return new BitSet();
  }

  private Map<String, Object> config() {
    return Map.of(
        "bootstrap.servers",
        kafka,
        "group.id",
        UUID.randomUUID().toString(),
        "auto.offset.reset",
        "earliest",
        "enable.auto.commit",
        false,
        "fetch.max.wait.ms",
        10);
  }
}
