package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Jobs;
import io.fenceline.kafka.Screening;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.jspecify.annotations.Nullable;

/**
 * Checks what {@code KafkaTemplate.receive} finds as a cache's hit is. A revoked record is absent.
 */
record Receives(
    Supplier<Guard> guard, Supplier<Reads> reads, Supplier<FencelineProperties> properties)
    implements MethodInterceptor {
  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    Object found = call.getMethod().getName().equals("receive") ? receive(call) : call.proceed();
    if (found instanceof ConsumerRecord<?, ?> record) {
      return mayBeRead(record) ? record : null;
    } else if (found instanceof ConsumerRecords<?, ?> several) {
      List<ConsumerRecord<?, ?>> records = new ArrayList<>();
      several.forEach(records::add);
      records.removeIf(record -> !mayBeRead(record));
      return Screening.asPoll(records);
    }
    return found;
  }

  private @Nullable Object receive(MethodInvocation call) throws Throwable {
    Decryption.install(
        guard.get(), properties.get().kafka().unguarded(), Objects.requireNonNull(call.getThis()));
    try {
      return call.proceed();
    } catch (RuntimeException failure) {
      Unopened closed = Recovery.find(failure, Unopened.class);
      if (closed == null || !(closed.getCause() instanceof Refused refused)) {
        throw failure;
      }
      throw Work.refusal(refused);
    }
  }

  private boolean mayBeRead(ConsumerRecord<?, ?> record) {
    if (Jobs.isDeletion(record)
        || Recovery.isWithheld(record)
        || Recovery.unguardedSource(record, properties.get().kafka().unguarded()) != null) {
      return true;
    }
    List<Ticket> tickets = Jobs.ticketsIn(guard.get(), record.headers());
    if (!guard.get().findRevoked(tickets).isEmpty()) {
      return false;
    }
    try {
      reads.get().found(tickets);
      return true;
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }
}
