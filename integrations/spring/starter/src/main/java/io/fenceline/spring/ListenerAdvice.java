package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Jobs;
import io.fenceline.spring.Principal.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.kafka.KafkaException;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.kafka.support.converter.ConversionException;

/**
 * Runs each call of a listener as an effect under its jobs' tickets. No refusal reaches the
 * container's error handler, which would count it as a failure and discard the job in the end.
 */
final class ListenerAdvice implements MethodInterceptor {
  private static final Log LOG = LogFactory.getLog(ListenerAdvice.class);

  private final Guard guard;
  private final Set<String> unguardedTopics;
  private final MessageListenerContainer container;

  private record Job(ConsumerRecord<?, ?> record, Principal principal) {
    List<Ticket> tickets() {
      return principal.input();
    }
  }

  ListenerAdvice(Guard guard, Set<String> unguardedTopics, MessageListenerContainer container) {
    this.guard = guard;
    this.unguardedTopics = unguardedTopics;
    this.container = container;
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    if (!invocation.getMethod().getName().equals("onMessage")) {
      return invocation.proceed();
    }
    Call call = new Call((ProxyMethodInvocation) invocation);
    List<Job> jobs = new ArrayList<>();
    for (ConsumerRecord<?, ?> record : call.records()) {
      try {
        jobs.add(jobOf(record));
      } catch (IllegalArgumentException noTicket) {
        String why = "cannot run " + place(record) + ": " + noTicket.getMessage();
        // Spring's error handlers and retry topics do not try this kind of failure again.
        var hopeless = new ConversionException(why, noTicket);
        if (!call.isBatch()) {
          throw hopeless;
        }
        // The error handler takes all that comes before this record as done.
        run(call, jobs, false);
        throw new BatchListenerFailedException(why, hopeless, record);
      }
    }
    run(call, jobs, true);
    return null;
  }

  private Job jobOf(ConsumerRecord<?, ?> record) {
    boolean holdsNoData = unguardedTopics.contains(record.topic()) || Jobs.isDeletion(record);
    return new Job(
        record, holdsNoData ? Principal.carried(Kind.JOB, null) : principalOf(guard, record));
  }

  /** Throws an {@link IllegalArgumentException} if the record has no usable tickets. */
  static Principal principalOf(Guard guard, ConsumerRecord<?, ?> record) {
    List<Ticket> tickets = Jobs.of(guard, record).tickets();
    Header header = record.headers().lastHeader(Sends.READERS);
    List<Ticket> readers =
        header == null || header.value() == null ? List.of() : Tickets.parse(header.value());
    return new Principal(Kind.JOB, tickets, readers.stream().filter(tickets::contains).toList());
  }

  /**
   * Returns once each job has run or is revoked.
   *
   * @param whole whether these are all of the call's jobs, which an acknowledgement stands for
   */
  private void run(Call call, List<Job> given, boolean whole) {
    List<Job> jobs = new ArrayList<>(given);
    Set<Ticket> refusedBefore = new HashSet<>();
    while (true) {
      jobs.removeIf(this::dropIfRevoked);
      if (jobs.isEmpty()) {
        break;
      }
      Refused refused = attempt(call, jobs, whole);
      if (refused == null) {
        return;
      }
      if (refused.reason() == Refused.Reason.LEASE_EXPIRED) {
        LOG.warn("paused at " + place(jobs.get(0).record()) + ": " + refused.getMessage());
        Pause.untilLeased(guard, container, call.argument(Consumer.class));
      } else if (jobs.size() > 1 && !refusedBefore.isEmpty()) {
        // In a storm, a batch that takes long enough would never get through whole.
        run(call, jobs.subList(0, jobs.size() / 2), false);
        run(call, jobs.subList(jobs.size() / 2, jobs.size()), false);
        break;
      } else if (!refusedBefore.add(refused.ticket())) {
        // A revoked row is hidden the second time, so the job itself asks for that ticket.
        reportDropped(jobs.get(0), refused);
        break;
      }
    }
    Acknowledgment acknowledgment = call.argument(Acknowledgment.class);
    if (whole && acknowledgment != null) {
      acknowledgment.acknowledge();
    }
  }

  /** Returns why the jobs did not run, or null if they did. */
  private @Nullable Refused attempt(Call call, List<Job> jobs, boolean whole) {
    List<Ticket> tickets = jobs.stream().flatMap(job -> job.tickets().stream()).distinct().toList();
    Work work =
        Work.ofJobs(
            guard,
            call.isBatch()
                ? new Principal(Kind.BATCH, tickets, List.of())
                : jobs.get(0).principal());
    try {
      if (tickets.isEmpty()) {
        call.proceed(work, jobs, whole);
      } else {
        guard.run(
            tickets,
            EffectOptions.DEFAULT,
            permit -> {
              call.proceed(work, jobs, whole);
              // The listener, or its own error handler, may have caught a refusal and returned.
              if (!Pause.hasLease(guard)) {
                throw Refused.leaseExpired("it ran out during the job, which may be half done");
              }
            });
      }
      Refused caught = work.lastRefusal();
      if (caught != null && caught.reason() == Refused.Reason.LEASE_EXPIRED) {
        return caught;
      }
      return null;
    } catch (Refused refused) {
      return refused;
    } catch (RuntimeException failure) {
      Refused refused = work.refusalBehind(failure);
      if (refused == null) {
        throw failure;
      }
      return refused;
    }
  }

  private boolean dropIfRevoked(Job job) {
    int index = guard.findRevoked(job.tickets()).nextSetBit(0);
    if (index >= 0) {
      reportDropped(job, Refused.revoked(job.tickets().get(index)));
    }
    return index >= 0;
  }

  private static void reportDropped(Job job, Refused why) {
    LOG.info(place(job.record()) + " " + why.getMessage());
  }

  private static String place(ConsumerRecord<?, ?> record) {
    return record.topic() + "-" + record.partition() + "@" + record.offset();
  }

  /** A call of {@code onMessage}, whose first argument is a record, a list of them or a poll. */
  private record Call(ProxyMethodInvocation invocation) {
    boolean isBatch() {
      return !(invocation.getArguments()[0] instanceof ConsumerRecord);
    }

    List<ConsumerRecord<?, ?>> records() {
      Object first = invocation.getArguments()[0];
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

    void proceed(Work work, List<Job> jobs, boolean whole) {
      Object[] arguments = invocation.getArguments().clone();
      if (arguments[0] instanceof ConsumerRecords<?, ?> poll) {
        arguments[0] = poll.count() == jobs.size() ? poll : asPoll(jobs);
      } else if (isBatch()) {
        arguments[0] = new ArrayList<>(jobs.stream().map(Job::record).toList());
      }
      for (int i = 1; i < arguments.length && !whole; i++) {
        if (arguments[i] instanceof Acknowledgment) {
          arguments[i] = (Acknowledgment) () -> {};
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

    /** Kafka 3.9 has no other constructor. */
    @SuppressWarnings({"unchecked", "deprecation", "removal"})
    private static ConsumerRecords<?, ?> asPoll(List<Job> jobs) {
      Map<TopicPartition, List<ConsumerRecord<Object, Object>>> records = new LinkedHashMap<>();
      for (Job job : jobs) {
        var record = (ConsumerRecord<Object, Object>) job.record();
        var partition = new TopicPartition(record.topic(), record.partition());
        records.computeIfAbsent(partition, first -> new ArrayList<>()).add(record);
      }
      return new ConsumerRecords<>(records);
    }
  }
}
