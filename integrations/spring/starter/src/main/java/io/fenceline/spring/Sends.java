package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.clients.producer.ProducerConfig.CLIENT_ID_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.GuardedProducer;
import io.fenceline.kafka.Jobs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.core.ProducerFactory;

/** Hands a producer's sends to a {@link GuardedProducer}, but for topics that hold no data. */
final class Sends<K, V> implements MethodInterceptor {
  /** The headers that Spring and tracers put on every record. */
  private static final Pattern PLUMBING =
      Pattern.compile(
          "(?i)trace(parent|state)|baggage|b3|x-b3-.*|uber-trace-id|x-datadog-.*|__.*TypeId__"
              + "|spring_json_header_types|contentType|kafka_.*");

  private static final Set<GuardedProducer<?, ?>> OPEN = ConcurrentHashMap.newKeySet();

  private final Producer<K, V> plain;
  private final ProducerFactory<K, V> factory;
  private final Guard guard;
  private final Set<String> unguardedTopics;
  private volatile @Nullable GuardedProducer<K, V> guarded;

  Sends(
      Producer<K, V> plain,
      ProducerFactory<K, V> factory,
      Guard guard,
      Set<String> unguardedTopics) {
    this.plain = plain;
    this.factory = factory;
    this.guard = guard;
    this.unguardedTopics = unguardedTopics;
  }

  /** How many topics this process sends to that are not encrypted. */
  static long unprotectedTopics() {
    return OPEN.stream().flatMap(each -> each.unprotectedTopics().stream()).distinct().count();
  }

  /** Those of the listener's call that this thread is in, unless it is a task's thread. */
  static ListenerSends.@Nullable Call ofThisThread() {
    Work work = Work.orNull();
    ListenerSends.Call sends = work == null ? null : work.sends();
    return sends != null && sends.isOnConsumersThread() ? sends : null;
  }

  @SuppressWarnings("unchecked")
  Producer<K, V> asProducer() {
    var proxy = new ProxyFactory(Producer.class, this);
    proxy.setTarget(plain);
    return (Producer<K, V>) proxy.getProxy(Producer.class.getClassLoader());
  }

  @Override
  @SuppressWarnings("unchecked")
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    String method = call.getMethod().getName();
    Object[] arguments = call.getArguments();
    if (method.equals("close")) {
      close();
    } else if (method.equals("flush")) {
      flush();
    }
    if (!method.equals("send")) {
      return call.proceed();
    }
    var record = (ProducerRecord<K, V>) arguments[0];
    ProducerRecord<K, V> letter = Recovery.asUnguarded(record);
    if (letter != null || unguardedTopics.contains(record.topic())) {
      arguments[0] = letter != null ? letter : record;
      // The job's effect must not flush a batch that Kafka's thread owns.
      try (Permit.Scope outside = Permit.outside()) {
        return call.proceed();
      }
    }
    requireInTurn();
    if (holdsData(record)) {
      String never = Recovery.isUnderWay() ? whyNeverPermitted(record) : null;
      if (never == null) {
        return sendData(call, Recovery.keptEncrypted(withTickets(record)));
      }
      arguments[0] = Recovery.withoutData(record, never);
    }
    // It takes the values' way, so that none overtakes it, and the topic's deadline does not lose
    // it.
    return sendWith(guarded().asProducerOfMarkers(), call);
  }

  private static void requireInTurn() {
    ListenerSends.Call sends = ofThisThread();
    try {
      if (sends != null) {
        sends.requireInTurn();
      }
    } catch (Refused refused) {
      throw Work.refusal(refused);
    }
  }

  private @Nullable Object sendData(MethodInvocation call, ProducerRecord<K, V> record)
      throws Throwable {
    ListenerSends.Call sends = ofThisThread();
    if (sends != null && !Work.current().isForListenerAgain()) {
      Object last = call.getArguments()[call.getArguments().length - 1];
      return sendSoon(
          sends, record, last instanceof Callback callback ? callback : (metadata, failure) -> {});
    }
    call.getArguments()[0] = record;
    Object sent = sendWith(guarded().asProducer(), call);
    Work work = Work.orNull() != null ? Work.orNull() : Work.behindEffect();
    if (work != null && sent instanceof CompletableFuture<?> answer) {
      // It is complete already, and its failure may be caught or only logged.
      var unused =
          answer.whenComplete((stored, failure) -> {
            if (failure instanceof Refused refused) {
              work.refused(refused);
            }
          });
    }
    return sent;
  }

  private Future<RecordMetadata> sendSoon(
      ListenerSends.Call sends, ProducerRecord<K, V> record, Callback callback) {
    Work work = Work.current();
    var answer = new CompletableFuture<RecordMetadata>();
    Callback both =
        (metadata, failure) -> {
          if (failure instanceof Refused refused) {
            work.refused(refused);
          }
          try {
            callback.onCompletion(metadata, failure);
          } finally {
            var unused =
                failure == null ? answer.complete(metadata) : answer.completeExceptionally(failure);
          }
        };
    try {
      return HurriedFuture.of(answer, sends.send(guarded(), record, both));
    } catch (RuntimeException failure) {
      Objections.raiseAnyIn(failure);
      throw failure;
    }
  }

  private @Nullable Object sendWith(Producer<K, V> producer, MethodInvocation call)
      throws Throwable {
    try {
      return AopUtils.invokeJoinpointUsingReflection(
          producer, call.getMethod(), call.getArguments());
    } catch (RuntimeException failure) {
      Objections.raiseAnyIn(failure);
      throw failure;
    }
  }

  private static boolean holdsData(ProducerRecord<?, ?> record) {
    boolean deletion =
        record.value() == null && record.headers().lastHeader(Tickets.HEADER) == null;
    // A job that could not be read has no value either.
    boolean deadLetter = Recovery.isUnderWay() && !Work.current().tickets().isEmpty();
    return deadLetter || !deletion || mayHoldDataInHeaders(record);
  }

  private static boolean mayHoldDataInHeaders(ProducerRecord<?, ?> record) {
    Work work = Work.orNull();
    return !Tickets.withCurrent(work == null ? List.of() : work.tickets()).isEmpty()
        && !Stream.of(record.headers().toArray())
            .allMatch(header -> PLUMBING.matcher(header.key()).matches());
  }

  private @Nullable String whyNeverPermitted(ProducerRecord<K, V> record) {
    try {
      List<Ticket> tickets = Jobs.ticketsIn(guard, withTickets(record).headers());
      return guard.findRevoked(Tickets.withCurrent(tickets)).isEmpty() ? null : "it is revoked";
    } catch (IllegalArgumentException | IllegalStateException noTicket) {
      return noTicket.getMessage();
    }
  }

  /** A job that was sent for a reader stops with that reader, but must not mark stored rows so. */
  private ProducerRecord<K, V> withTickets(ProducerRecord<K, V> record) {
    Header stated = record.headers().lastHeader(Tickets.HEADER);
    Inheritance from = new Inheritance();
    byte[] text = stated == null ? null : stated.value();
    boolean hasHeader = text != null;
    // A header that was copied from the job says nothing of what has been read since.
    if (text != null && !from.isJobsOwn(new String(text, US_ASCII))) {
      return record;
    }
    List<Ticket> data = from.ofRecord();
    List<Ticket> readers = data == null ? List.of() : from.readersBesides(data);
    List<Ticket> tickets =
        Inheritance.require(
            data == null ? null : Work.union(data, readers),
            "a record for the topic '" + record.topic() + "'",
            (hasHeader ? "in place of its job's, put them" : "put them")
                + " in its header '"
                + Tickets.HEADER
                + "', or list the topic in fenceline.kafka.unguarded");
    var copy = copy(record, record.headers());
    copy.headers().remove(Jobs.READERS).remove(Tickets.HEADER);
    copy.headers().add(Tickets.HEADER, Tickets.format(tickets).getBytes(US_ASCII));
    if (!readers.isEmpty()) {
      copy.headers().add(Jobs.READERS, Tickets.format(readers).getBytes(US_ASCII));
    }
    return copy;
  }

  static <K, V> ProducerRecord<K, V> copy(ProducerRecord<K, V> record, Iterable<Header> headers) {
    return new ProducerRecord<>(
        record.topic(),
        record.partition(),
        record.timestamp(),
        record.key(),
        record.value(),
        headers);
  }

  /** The settings are the producer's own, since a copy of the factory may have changed them. */
  private synchronized GuardedProducer<K, V> guarded() {
    if (guarded == null) {
      Object config = new DirectFieldAccessor(plain).getPropertyValue("producerConfig");
      Map<String, Object> settings = ((ProducerConfig) requireNonNull(config)).originals();
      settings.computeIfPresent(CLIENT_ID_CONFIG, (key, id) -> id + "-guarded");
      guarded =
          new GuardedProducer<>(
              guard,
              settings,
              factory.getKeySerializerSupplier().get(),
              factory.getValueSerializerSupplier().get());
      OPEN.add(guarded);
    }
    return guarded;
  }

  private void flush() {
    GuardedProducer<K, V> used = guarded;
    try {
      if (used != null) {
        used.flush();
      }
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  private synchronized void close() {
    if (guarded != null) {
      OPEN.remove(guarded);
      guarded.close();
    }
  }
}
