package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Attempts;
import io.fenceline.kafka.EncryptedRecords;
import io.fenceline.spring.Principal.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.kafka.KafkaException;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.MessageListenerContainer;

/**
 * Runs a container's error handler as work under the failed job's tickets. Spring delivers the job
 * again for as long as its recoverer fails, so a dead letter that can never be permitted is sent
 * without its data instead.
 */
final class Recovery implements MethodInterceptor {
  /** The header that says why a dead letter has no key and value. */
  private static final String WITHHELD = "fenceline-withheld";

  /** Spring's headers for where the job is and how often it has run, and ours. */
  private static final Pattern KEPT_HEADERS =
      Pattern.compile("kafka_(dlt-)?original-.*|retry_topic-.*|fenceline-.*");

  /** The header that names the unguarded topic from which a letter's job came. */
  private static final String UNGUARDED = "fenceline-unguarded";

  private static final ThreadLocal<@Nullable UnderWay> UNDER_WAY = new ThreadLocal<>();

  /** Set while a rewind is on its way here from this thread's listener. */
  private static final ThreadLocal<@Nullable Rewind> REWIND = new ThreadLocal<>();

  private static final int MAX_CAUSES = 64;

  private final Guard guard;
  private final Set<String> unguardedTopics;

  /** The source is the unguarded topic that the failed jobs came from, or null. */
  private record UnderWay(Work work, @Nullable String source, boolean ofEncrypted) {}

  /**
   * What is to be fetched again.
   *
   * @param lost the partitions that the consumer has lost
   * @param from the poll's first record that is not finished with, or null for all of them
   */
  private record Rewind(Set<TopicPartition> lost, @Nullable ConsumerRecord<?, ?> from) {}

  /** The failure of one job of a batch, which the starter found and the others must not share. */
  static final class JobFailed extends BatchListenerFailedException {
    JobFailed(String why, Throwable cause, ConsumerRecord<?, ?> job) {
      super(why, cause, job);
    }
  }

  Recovery(Guard guard, Set<String> unguardedTopics) {
    this.guard = guard;
    this.unguardedTopics = unguardedTopics;
  }

  static boolean handlesErrorsOf(AbstractMessageListenerContainer<?, ?> container) {
    CommonErrorHandler errors = container.getCommonErrorHandler();
    return errors != null && Proxies.has(errors, Recovery.class);
  }

  private static KafkaException redelivery() {
    return new KafkaException(
        "the poll's jobs will be delivered again", KafkaException.Level.DEBUG, null);
  }

  /**
   * What a listener throws to have the rest of its poll fetched again. No error handler sees it.
   */
  static KafkaException rewind(Set<TopicPartition> lost) {
    REWIND.set(new Rewind(lost, null));
    return redelivery();
  }

  /** As {@link #rewind}, for a listener that has finished with all before this record. */
  static KafkaException refetchFrom(ConsumerRecord<?, ?> record) {
    REWIND.set(new Rewind(Set.of(), record));
    return redelivery();
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    String method = call.getMethod().getName();
    if (REWIND.get() != null && method.equals("seeksAfterHandling")) {
      // The container then hands over all of the poll that is left.
      return true;
    }
    if (!method.startsWith("handle")) {
      return call.proceed();
    }
    rewindIfAsked(call.getArguments());
    return method.startsWith("handleBatch")
        ? handleBatch((ProxyMethodInvocation) call)
        : handle(call);
  }

  /** It throws, since the container commits the offsets of whatever has been handled. */
  private void rewindIfAsked(Object[] arguments) {
    Rewind asked = REWIND.get();
    REWIND.remove();
    if (asked == null && arguments[1] instanceof Iterable && isFailedCommit(arguments[0])) {
      asked = new Rewind(Set.of(), null);
    }
    if (asked == null) {
      return;
    }
    var consumer = (Consumer<?, ?>) arguments[2];
    var container = (MessageListenerContainer) arguments[3];
    List<ConsumerRecord<?, ?>> records = ListenerCall.recordsIn(arguments[1]);
    int finished = Math.max(0, records.indexOf(asked.from()));
    if (!container.getContainerProperties().getAckMode().name().startsWith("MANUAL")) {
      commit(consumer, records.subList(0, finished));
    }
    var firsts = Redeliveries.firstOffsets(records.subList(finished, records.size()));
    firsts.keySet().removeAll(asked.lost());
    firsts.keySet().retainAll(consumer.assignment());
    firsts.forEach(consumer::seek);
    Pause.untilLeased(guard, container, consumer);
    throw redelivery();
  }

  private static void commit(Consumer<?, ?> consumer, List<ConsumerRecord<?, ?>> finished) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (ConsumerRecord<?, ?> record : finished) {
      offsets.put(ListenerCall.partitionOf(record), new OffsetAndMetadata(record.offset() + 1));
    }
    if (!offsets.isEmpty()) {
      consumer.commitAsync(offsets, null);
    }
  }

  /** The consumer has been dropped from its group, as after a pause, which is no job's failure. */
  private static boolean isFailedCommit(Object failure) {
    return failure instanceof Throwable thrown && find(thrown, CommitFailedException.class) != null;
  }

  /**
   * While Spring retries a whole batch, it takes every failure for the whole batch's. So one that
   * is not ends the retries, and is handled afresh.
   */
  private @Nullable Object handleBatch(ProxyMethodInvocation call) throws Throwable {
    Object[] arguments = call.getArguments().clone();
    Runnable listener = (Runnable) arguments[4];
    AtomicReference<@Nullable RuntimeException> apart = new AtomicReference<>();
    arguments[4] =
        (Runnable)
            () -> {
              try {
                listener.run();
              } catch (RuntimeException failure) {
                if (REWIND.get() == null
                    && find(failure, JobFailed.class) == null
                    && !isFailedCommit(failure)) {
                  throw failure;
                }
                apart.set(failure);
              }
            };
    Object remaining = handle(call.invocableClone(arguments));
    if (apart.get() == null) {
      return remaining;
    }
    Object[] afresh = call.getArguments().clone();
    afresh[0] = apart.get();
    rewindIfAsked(afresh);
    return handle(call.invocableClone(afresh));
  }

  private @Nullable Object handle(MethodInvocation call) throws Throwable {
    Object[] arguments = call.getArguments();
    Principal failed =
        switch (call.getMethod().getName()) {
          case "handleOne" -> principalOf(arguments[1]);
          case "handleRemaining" ->
              principalOf(((List<?>) arguments[1]).stream().findFirst().orElse(null));
          case "handleBatch", "handleBatchAndReturnRemaining" -> principalOf(null);
          default -> null;
        };
    if (failed == null) {
      return call.proceed();
    }
    Work work = Work.ofJobs(guard, failed);
    List<ConsumerRecord<?, ?>> records = ListenerCall.recordsIn(arguments[1]);
    List<String> sources =
        records.stream()
            .limit(failed.kind() == Kind.BATCH ? records.size() : 1)
            .map(record -> unguardedSource(record, unguardedTopics))
            .toList();
    boolean holdNoData = !sources.isEmpty() && sources.stream().allMatch(Objects::nonNull);
    boolean ofEncrypted =
        records.stream().anyMatch(record -> EncryptedRecords.wasEncrypted(record.headers()));
    UNDER_WAY.set(new UnderWay(work, holdNoData ? sources.get(0) : null, ofEncrypted));
    try (Permit.Scope scope = work.enterUntilEnd()) {
      Object handled = call.proceed();
      // For one record, Spring catches the recoverer's failure and returns false.
      return Boolean.FALSE.equals(handled) && isRefusedAsRevoked(work) ? true : handled;
    } catch (RuntimeException failure) {
      if (!isRefusedAsRevoked(work)) {
        throw failure;
      }
      if (arguments[1] instanceof List<?> rest && rest.get(0) instanceof ConsumerRecord<?, ?> job) {
        ((Consumer<?, ?>) arguments[2]).seek(ListenerCall.partitionOf(job), job.offset() + 1);
        return null;
      }
      return true;
    } finally {
      UNDER_WAY.remove();
    }
  }

  /** Whether the job is revoked, and its recoverer will never be able to store it. */
  private boolean isRefusedAsRevoked(Work work) {
    Refused own =
        work.lastRefusal() != null ? new Attempts(guard).ownRevoke(work.principal().input()) : null;
    if (own != null) {
      LogFactory.getLog(Recovery.class).info("a failed job is skipped: " + own.getMessage());
    }
    return own != null;
  }

  /** Nobody knows which job of a batch is being recovered, so it has no tickets to inherit. */
  private Principal principalOf(@Nullable Object failed) {
    if (!(failed instanceof ConsumerRecord<?, ?> record)) {
      return new Principal(Kind.BATCH, List.of(), List.of());
    }
    try {
      return ListenerAdvice.principalOf(guard, record);
    } catch (IllegalArgumentException noTicket) {
      return new Principal(Kind.JOB, List.of(), List.of());
    }
  }

  /** It is false inside a listener that the error handler calls again. */
  static boolean isUnderWay() {
    UnderWay recovery = UNDER_WAY.get();
    Work work = recovery == null ? null : Work.orNull();
    while (recovery != null && work != null && !work.equals(recovery.work())) {
      work = work.outer();
    }
    return work != null;
  }

  /** The unguarded topic that the record is in, or that its job has failed in, or null. */
  static @Nullable String unguardedSource(ConsumerRecord<?, ?> record, Set<String> unguarded) {
    Header stated = record.headers().lastHeader(UNGUARDED);
    if (unguarded.contains(record.topic())) {
      return record.topic();
    } else if (stated == null
        || stated.value() == null
        || record.headers().lastHeader(Tickets.HEADER) != null) {
      return null;
    }
    String source = new String(stated.value(), UTF_8);
    return unguarded.contains(source) ? source : null;
  }

  /** The letter as one that needs no ticket, or null unless it is for an unguarded topic's job. */
  static <K, V> @Nullable ProducerRecord<K, V> asUnguarded(ProducerRecord<K, V> letter) {
    UnderWay recovery = UNDER_WAY.get();
    String source = recovery != null && isUnderWay() ? recovery.source() : null;
    if (source == null
        || !Work.current().tickets().isEmpty()
        || letter.headers().lastHeader(Tickets.HEADER) != null) {
      return null;
    }
    var marked = Sends.copy(letter, List.of(letter.headers().toArray()));
    marked.headers().remove(UNGUARDED).add(UNGUARDED, source.getBytes(UTF_8));
    return marked;
  }

  /** A letter about an encrypted job is encrypted too, even in a topic that is not. */
  static <K, V> ProducerRecord<K, V> keptEncrypted(ProducerRecord<K, V> record) {
    UnderWay recovery = UNDER_WAY.get();
    if (recovery == null || !recovery.ofEncrypted() || !isUnderWay()) {
      return record;
    }
    var marked = Sends.copy(record, List.of(record.headers().toArray()));
    marked.headers().add(EncryptedRecords.HEADER, new byte[0]);
    return marked;
  }

  /** The first of the failure and its causes that has the type, or null. */
  static <T> @Nullable T find(Throwable failure, Class<T> type) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSES)
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst()
        .orElse(null);
  }

  /** Whether it is a dead letter that {@link #withoutData} made. */
  static boolean isWithheld(ConsumerRecord<?, ?> letter) {
    return letter.key() == null
        && letter.value() == null
        && letter.headers().lastHeader(WITHHELD) != null;
  }

  /** What may be sent of a dead letter that may hold revoked data. */
  static <K, V> ProducerRecord<K, V> withoutData(ProducerRecord<K, V> letter, String why) {
    LogFactory.getLog(Recovery.class)
        .warn("a dead letter goes to '%s' without its data: %s".formatted(letter.topic(), why));
    var rest = new ProducerRecord<K, V>(letter.topic(), letter.partition(), null, null);
    for (Header header : letter.headers()) {
      if (KEPT_HEADERS.matcher(header.key()).matches()) {
        rest.headers().add(header);
      }
    }
    if (rest.headers().lastHeader(Tickets.HEADER) == null) {
      // Or it would be a deletion marker.
      rest.headers().add(Tickets.HEADER, null);
    }
    rest.headers().remove(WITHHELD).add(WITHHELD, why.getBytes(UTF_8));
    return rest;
  }
}
