package io.fenceline.kafka;

import io.fenceline.guard.Refused;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's {@code Producer} over a guarded one. It is a proxy, as Kafka 3 and 4 differ in methods.
 */
final class ProducerView<K, V> implements InvocationHandler {
  static final String NO_TRANSACTIONS = "Kafka holds no deadline for a transaction's commit";

  private final Sender<K, V> producer;
  private final Delivery delivery;

  interface Sender<K, V> {
    RecordMetadata send(ProducerRecord<K, V> record)
        throws Refused, ExecutionException, InterruptedException;
  }

  ProducerView(Sender<K, V> producer, Delivery delivery) {
    this.producer = producer;
    this.delivery = delivery;
  }

  @SuppressWarnings("unchecked")
  Producer<K, V> asProducer() {
    return (Producer<K, V>)
        Proxy.newProxyInstance(
            Producer.class.getClassLoader(), new Class<?>[] {Producer.class}, this);
  }

  @Override
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  public @Nullable Object invoke(Object view, Method method, Object[] arguments) {
    String name = method.getName();
    try {
      return switch (name) {
        case "send" ->
            send(
                (ProducerRecord<K, V>) arguments[0],
                arguments.length > 1 ? (Callback) arguments[1] : null);
        case "partitionsFor" -> delivery.producer().partitions((String) arguments[0]);
        case "metrics" -> delivery.producer().metrics();
        case "flush", "close" -> null;
        case "equals" -> view == arguments[0];
        case "hashCode" -> System.identityHashCode(view);
        case "toString" -> "a guarded Kafka producer";
        default ->
            throw new UnsupportedOperationException(
                "a guarded producer has no "
                    + name
                    + (name.contains("Transaction") ? ": " + NO_TRANSACTIONS : ""));
      };
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    }
  }

  /** What a failed send is answered with. */
  static RecordMetadata nowhereIn(String topic) {
    return new RecordMetadata(new TopicPartition(topic, -1), -1, -1, -1, -1, -1);
  }

  static Exception causeOf(ExecutionException failed) {
    return failed.getCause() instanceof Exception cause ? cause : failed;
  }

  private Future<RecordMetadata> send(ProducerRecord<K, V> record, @Nullable Callback callback)
      throws InterruptedException {
    RecordMetadata metadata = nowhereIn(record.topic());
    Exception failure = null;
    try {
      metadata = producer.send(record);
    } catch (Refused refused) {
      CaughtRefusals.note(record, refused);
      failure = refused;
    } catch (ExecutionException failed) {
      failure = causeOf(failed);
    }
    if (callback != null) {
      callback.onCompletion(metadata, failure);
    }
    return failure == null
        ? CompletableFuture.completedFuture(metadata)
        : CompletableFuture.failedFuture(failure);
  }
}
