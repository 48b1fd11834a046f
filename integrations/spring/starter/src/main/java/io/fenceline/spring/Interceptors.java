package io.fenceline.spring;

import io.fenceline.kafka.EncryptedRecords;
import io.fenceline.kafka.Screening;
import java.util.ArrayList;
import java.util.List;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;

/**
 * Keeps revoked records of encrypted topics from a container's interceptors: they look like
 * deletions.
 */
final class Interceptors implements MethodInterceptor {
  static void guard(AbstractMessageListenerContainer<?, ?> container) {
    var fields = new DirectFieldAccessor(container);
    for (String field : List.of("recordInterceptor", "batchInterceptor")) {
      Object own = fields.getPropertyValue(field);
      if (own != null && !Proxies.has(own, Interceptors.class)) {
        fields.setPropertyValue(field, Proxies.around(own, new Interceptors()));
      }
    }
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    Object[] arguments = call.getArguments();
    Object given = arguments.length == 0 ? null : arguments[0];
    boolean passesOn = call.getMethod().getName().equals("intercept");
    List<ConsumerRecord<?, ?>> unopened = new ArrayList<>();
    boolean isAllUnopened =
        given instanceof ConsumerRecord<?, ?> record
            && EncryptedRecords.isUnopened(record.headers());
    if (given instanceof ConsumerRecords<?, ?> poll) {
      ConsumerRecords<?, ?> others = Screening.withoutUnopened(poll, unopened);
      isAllUnopened = others.isEmpty() && !unopened.isEmpty();
      arguments[0] = others;
    }
    if (isAllUnopened) {
      return passesOn ? given : null;
    }
    Object result = call.proceed();
    return result instanceof ConsumerRecords<?, ?> rest
        ? Screening.withUnopened(rest, unopened)
        : result;
  }
}
