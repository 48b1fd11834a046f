package io.fenceline.spring;

import io.fenceline.guard.Permit;
import io.fenceline.kafka.Screening;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.kafka.KafkaException;
import org.springframework.kafka.support.Acknowledgment;

/** A call of {@code onMessage}, whose first argument is a record, a list of them or a poll. */
record ListenerCall(ProxyMethodInvocation invocation) {
  boolean isBatch() {
    return !(invocation.getArguments()[0] instanceof ConsumerRecord);
  }

  List<ConsumerRecord<?, ?>> records() {
    return recordsIn(invocation.getArguments()[0]);
  }

  /** For a record, a list of them or a poll. */
  static List<ConsumerRecord<?, ?>> recordsIn(Object first) {
    List<ConsumerRecord<?, ?>> records = new ArrayList<>();
    for (Object record : first instanceof Iterable<?> several ? several : List.of(first)) {
      records.add((ConsumerRecord<?, ?>) record);
    }
    return records;
  }

  <T> @Nullable T argument(Class<T> type) {
    for (Object argument : invocation.getArguments()) {
      if (type.isInstance(argument)) {
        return type.cast(argument);
      }
    }
    return null;
  }

  /** Calls the listener with these of the records, and this in place of any acknowledgement. */
  void proceed(Work work, List<ConsumerRecord<?, ?>> records, Acknowledgment acknowledgment) {
    Object[] arguments = invocation.getArguments().clone();
    if (arguments[0] instanceof ConsumerRecords<?, ?> poll) {
      arguments[0] = poll.count() == records.size() ? poll : Screening.asPoll(records);
    } else if (isBatch()) {
      arguments[0] = new ArrayList<>(records);
    }
    for (int i = 1; i < arguments.length; i++) {
      if (arguments[i] instanceof Acknowledgment) {
        arguments[i] = acknowledgment;
      }
    }
    try (Permit.Scope scope = work.enterUntilEnd()) {
      invocation.invocableClone(arguments).proceed();
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new KafkaException("the listener failed", checked);
    }
  }

  static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }
}
