package io.fenceline.kafka;

import io.fenceline.guard.Guard;
import io.fenceline.kafka.CopyShelf.Kind;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** One partition, its copies, its group and a clock, in memory. A seed decides all that varies. */
final class SeededBroker implements Surroundings {
  static final TopicPartition JOBS = new TopicPartition("jobs", 0);
  private static final UUID PLACE = new UUID(0, 0);

  /** How many of the questions to the broker go unanswered. */
  int silencePercent;

  /** How many of the clients ask a broker that has not heard of the copies' topics. */
  int stalePercent;

  /** Whether that broker has heard of them after all, and led them while they were empty. */
  boolean staleBrokerLed;

  /** As for a listener of an unguarded topic, whose setting is not refused. */
  boolean resetsToEnd;

  long nowNanos;
  @Nullable OffsetAndMetadata committed;

  private final Random random;
  private final Map<String, Log> logs = new HashMap<>();
  private final CopyShelf shelf = new CopyShelf(JOBS, PLACE);

  /** The copies that the present owner has asked for. */
  private final List<Runnable> wanted = new ArrayList<>();

  static final class Log {
    final TreeMap<Long, ConsumerRecord<byte[], byte[]>> records = new TreeMap<>();
    long start;
    long end;

    void append(byte[] key, byte[] value, Headers headers) {
      records.put(end, recordAt(end, key, value, headers));
      end++;
    }

    void removeFirst() {
      records.remove(start++);
    }
  }

  SeededBroker(Random random) {
    this.random = random;
  }

  Log logOf(TopicPartition partition) {
    return logs.computeIfAbsent(partition.topic(), first -> new Log());
  }

  /** Makes some of the copies, in any order, and deletes those that the group has passed. */
  void runCopier() {
    Collections.shuffle(wanted, random);
    while (!wanted.isEmpty() && random.nextInt(40) > 0) {
      wanted.remove(0).run();
    }
    for (Kind kind : Kind.values()) {
      SpareCopies copies = shelf.of(kind).copies;
      Log log = logOf(copies.partition());
      while (log.start < log.end
          && copies.offsetOf(log.records.firstEntry().getValue())
              < kind.unneededBefore(committed == null ? null : Origins.untagged(committed))) {
        log.removeFirst();
      }
    }
  }

  boolean hasCopy(Kind kind, long offset) {
    SpareCopies copies = shelf.of(kind).copies;
    return logOf(copies.partition()).records.values().stream()
        .anyMatch(copy -> copies.offsetOf(copy) == offset);
  }

  @Override
  public <K, V> Consumer<K, V> consumer(
      Map<String, Object> settings, KeptJobs.Deserializers<K, V> opening) {
    return ConsumerView.of(new Client<>(opening, resetsToEnd && !settings.isEmpty()));
  }

  @Override
  public Consumer<byte[], byte[]> reader(Map<String, Object> settings) {
    var raw = new ByteArrayDeserializer();
    return consumer(Map.of(), new KeptJobs.Deserializers<>(raw, raw));
  }

  @Override
  public Places places(Map<String, Object> settings) {
    return new Places(settings) {
      @Override
      UUID ask(TopicPartition partition) {
        return answer(PLACE);
      }

      @Override
      String homeOf(TopicPartition partition) {
        return "home";
      }

      @Override
      void requireRights(String topic) {}

      @Override
      boolean controllerHas(String topic) {
        return answer(true);
      }
    };
  }

  @Override
  public Copier copier(Guard guard, Map<String, Object> settings, CopyCipher cipher) {
    wanted.clear();
    return new Copier(guard, settings, cipher) {
      @Override
      void add(TopicPartition partition, Kind kind, long offset) {
        wanted.add(() -> {
          var job = logOf(JOBS).records.get(offset);
          if (job != null) {
            SpareCopies copies = shelf.of(kind).copies;
            var copy = copies.copyOf(cipher.hide(job));
            logOf(copies.partition()).append(copy.key(), copy.value(), copy.headers());
          }
        });
      }

      @Override
      void start() {}
    };
  }

  @Override
  public long markEnd(Map<String, Object> settings, SpareCopies copies) {
    Log log = logOf(copies.partition());
    log.append(new byte[0], new byte[0], copies.marker().headers());
    return answer(log.end - 1);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  private <T> T answer(T answer) {
    if (random.nextInt(100) < silencePercent) {
      throw new TimeoutException("the broker is silent");
    }
    return answer;
  }

  private static <K, V> ConsumerRecord<K, V> recordAt(
      long offset, K key, V value, Headers headers) {
    return new ConsumerRecord<>(
        JOBS.topic(),
        0,
        offset,
        0,
        TimestampType.CREATE_TIME,
        0,
        0,
        key,
        value,
        headers,
        Optional.empty());
  }

  /** As much of Kafka's consumer as one partition needs. */
  private final class Client<K, V> implements InvocationHandler {
    private final KeptJobs.Deserializers<K, V> opening;
    private final boolean resetsToEnd;
    private final Set<Object> paused = new HashSet<>();
    private @Nullable ConsumerRebalanceListener joining;
    private TopicPartition partition = JOBS;
    private long position = -1;
    private final boolean isMisled = stalePercent > 0 && random.nextInt(100) < stalePercent;

    Client(KeptJobs.Deserializers<K, V> opening, boolean resetsToEnd) {
      this.opening = opening;
      this.resetsToEnd = resetsToEnd;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) {
      return switch (method.getName()) {
        case "poll" -> poll();
        case "position" -> position();
        case "assignment" -> joining == null ? Set.of(partition) : Set.of();
        case "paused" -> Set.copyOf(paused);
        case "committed" -> answer(Collections.singletonMap(JOBS, committed));
        case "beginningOffsets" -> answer(Map.of(named(arguments), logOf(named(arguments)).start));
        case "endOffsets" -> answer(Map.of(named(arguments), endOf(named(arguments))));
        case "partitionsFor" ->
            isMisled && !staleBrokerLed
                ? List.of()
                : List.of(new PartitionInfo((String) arguments[0], 0, null, null, null));
        default -> {
          obey(method.getName(), arguments);
          yield null;
        }
      };
    }

    private void obey(String method, Object[] arguments) {
      switch (method) {
        case "subscribe" -> joining = (ConsumerRebalanceListener) arguments[1];
        case "assign" -> partition = named(arguments);
        case "seek" -> position = (Long) arguments[1];
        case "pause" -> paused.addAll((Collection<?>) arguments[0]);
        case "resume" -> paused.removeAll((Collection<?>) arguments[0]);
        case "commitSync", "commitAsync" -> {
          boolean arrives = method.equals("commitSync") || random.nextInt(100) >= silencePercent;
          if (arrives && ((Map<?, ?>) arguments[0]).get(JOBS) instanceof OffsetAndMetadata offset) {
            committed = offset;
          }
        }
        case "close" -> {}
        default -> throw new UnsupportedOperationException(method);
      }
    }

    private static TopicPartition named(Object[] arguments) {
      return (TopicPartition) ((Collection<?>) arguments[0]).iterator().next();
    }

    private long endOf(TopicPartition asked) {
      return isMisled && staleBrokerLed && !asked.equals(JOBS) ? 0 : logOf(asked).end;
    }

    private long position() {
      if (position < 0) {
        position = committed == null ? reset() : committed.offset();
      }
      return position;
    }

    private long reset() {
      return resetsToEnd ? logOf(partition).end : logOf(partition).start;
    }

    private ConsumerRecords<K, V> poll() {
      ConsumerRebalanceListener listener = joining;
      joining = null;
      if (listener != null) {
        listener.onPartitionsAssigned(List.of(JOBS));
      }
      if (paused.contains(partition)) {
        return ConsumerRecords.empty();
      }
      Log log = logOf(partition);
      if (position() < log.start) {
        position = reset();
      }
      List<ConsumerRecord<?, ?>> fetched =
          log.records.tailMap(position).values().stream()
              .limit(random.nextInt(10))
              .<ConsumerRecord<?, ?>>map(this::deserialized)
              .toList();
      fetched.forEach(record -> position = record.offset() + 1);
      return Screening.asPoll(fetched);
    }

    private ConsumerRecord<K, V> deserialized(ConsumerRecord<byte[], byte[]> raw) {
      var headers = new RecordHeaders(raw.headers().toArray());
      K key = opening.keys().deserialize(raw.topic(), headers, wrap(raw.key()));
      V value = opening.values().deserialize(raw.topic(), headers, wrap(raw.value()));
      return recordAt(raw.offset(), key, value, headers);
    }

    private static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
      return bytes == null ? null : ByteBuffer.wrap(bytes);
    }
  }
}
