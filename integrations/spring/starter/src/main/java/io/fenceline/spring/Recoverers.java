package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.kafka.Jobs;
import io.fenceline.kafka.KeptJobs;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.CommonLoggingErrorHandler;
import org.springframework.kafka.listener.DeadLetterPublishingRecoverer;
import org.springframework.kafka.listener.DefaultErrorHandler;

/**
 * Stands before an application's own recoverer, which may be unable ever to store a record that has
 * no ticket.
 */
record Recoverers(Guard guard, Set<String> unguardedTopics) implements MethodInterceptor {
  /** Where Spring keeps an error handler's recoverer, for which it has no getter. */
  private static final List<String> PLACES =
      List.of("failureTracker.recoverer", "fallbackBatchHandler.recoverer");

  /** Its lambdas call a recoverer that takes no consumer, or log if the handler was given none. */
  private static final String TRACKER = "org.springframework.kafka.listener.FailedRecordTracker";

  /** A guarded connection's state for a write with no tickets, and PostgreSQL's for a null. */
  private static final Set<String> NO_TICKET_STATES = Set.of("FL003", "23502");

  static void guard(CommonErrorHandler errors, Guard guard, Set<String> unguardedTopics) {
    Object handler = behindProxy(errors);
    var fields = new DirectFieldAccessor(handler);
    // Sends gets the letters of Spring's own recoverer through, without their data.
    if (!(handler instanceof DefaultErrorHandler)
        || fields.getPropertyValue(PLACES.get(0)) instanceof DeadLetterPublishingRecoverer) {
      return;
    }
    for (String place : PLACES) {
      Object recoverer = fields.getPropertyValue(place);
      if (recoverer != null && !Proxies.has(recoverer, Recoverers.class)) {
        fields.setPropertyValue(
            place, Proxies.around(recoverer, new Recoverers(guard, unguardedTopics)));
      }
    }
  }

  /** Whether the handler, or Spring's default for null, would log a failed job and discard it. */
  static boolean onlyLogs(@Nullable CommonErrorHandler errors) {
    Object handler = errors == null ? null : behindProxy(errors);
    if (!(handler instanceof DefaultErrorHandler)) {
      return handler == null || handler instanceof CommonLoggingErrorHandler;
    }
    Object recoverer = new DirectFieldAccessor(handler).getPropertyValue(PLACES.get(0));
    Class<?> type = behindProxy(Objects.requireNonNull(recoverer)).getClass();
    return type.getNestHost().getName().equals(TRACKER)
        && Stream.of(type.getDeclaredFields())
            .noneMatch(field -> field.getType() == BiConsumer.class);
  }

  /** Holds the offset of this thread's consumer at the record. False if it cannot. */
  static boolean setAside(ConsumerRecord<?, ?> record) {
    KeptJobs<?, ?> kept = HeldOffsets.keptOfThisThread();
    if (kept != null) {
      var unused = kept.setAside(record);
    }
    return kept != null;
  }

  private static Object behindProxy(Object object) {
    return Objects.requireNonNullElse(AopProxyUtils.getSingletonTarget(object), object);
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    Object[] arguments = call.getArguments();
    if (!call.getMethod().getName().equals("accept")) {
      return call.proceed();
    }
    List<ConsumerRecord<?, ?>> jobs = ListenerCall.recordsIn(arguments[0]);
    try {
      return call.proceed();
    } catch (RuntimeException failure) {
      if (jobs.size() != 1 || !lacksTicket(jobs.get(0)) || !isForWantOfTicket(failure)) {
        throw failure;
      }
      ConsumerRecord<?, ?> job = jobs.get(0);
      LogFactory.getLog(Recoverers.class)
          .error(
              "%s-%d@%d is passed over and stays only in its topic: it has no usable ticket, so its recoverer cannot store it"
                  .formatted(job.topic(), job.partition(), job.offset()));
      return null;
    }
  }

  private List<Ticket> ticketsOf(ConsumerRecord<?, ?> job) {
    try {
      return Jobs.ticketsIn(guard, job.headers());
    } catch (IllegalArgumentException noTicket) {
      return List.of();
    }
  }

  private boolean lacksTicket(ConsumerRecord<?, ?> job) {
    return ticketsOf(job).isEmpty()
        && !Jobs.isDeletion(job)
        && Recovery.unguardedSource(job, unguardedTopics) == null;
  }

  /** Any other failure may pass, and Spring then delivers the record again. */
  private static boolean isForWantOfTicket(RuntimeException failure) {
    SQLException refused = Recovery.find(failure, SQLException.class);
    return refused != null
        ? NO_TICKET_STATES.contains(String.valueOf(refused.getSQLState()))
        : Recovery.find(failure, Inheritance.Unknown.class) != null
            || Recovery.find(failure, IllegalArgumentException.class) != null;
  }
}
