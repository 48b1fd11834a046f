package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.Attempts;
import io.fenceline.kafka.Attempts.Next;
import io.fenceline.kafka.Jobs;
import io.fenceline.kafka.KeptJobs;
import io.fenceline.kafka.Refetches;
import io.fenceline.kafka.Refetches.Resumed;
import io.fenceline.spring.Principal.Kind;
import io.fenceline.spring.Recovery.JobFailed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.kafka.listener.DelegatingMessageListener;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.kafka.support.converter.ConversionException;

/**
 * Runs each call of a listener as an effect under its jobs' tickets. The container's error handler
 * discards a job in the end, so it is given only failures that are the job's own. A job that
 * Fenceline refuses, for anything but its own revoke, waits or is kept.
 */
final class ListenerAdvice implements MethodInterceptor {
  private static final Log LOG = LogFactory.getLog(ListenerAdvice.class);

  /** Each task opens a batch's tickets again, and other work needs room too. */
  private static final int MAX_TICKETS = Guard.MAX_OPEN_TICKETS / 4;

  private final Guard guard;
  private final Set<String> unguardedTopics;
  private final AbstractMessageListenerContainer<?, ?> container;
  private final Map<TopicPartition, Acknowledgments.Turn> newest = new ConcurrentHashMap<>();
  private final Refetches refetches = new Refetches();

  /** One call of the listener, with what follows its jobs after it has returned. */
  private record Delivery(
      ListenerCall call,
      Acknowledgments acknowledgments,
      OwnCommits commits,
      Redeliveries.Call redeliveries) {}

  /**
   * One record of a call.
   *
   * @param place its index in the container's list, which the listener's may differ from
   */
  private record Job(ConsumerRecord<?, ?> record, int place, Principal principal) {
    List<Ticket> tickets() {
      return principal.input();
    }
  }

  /**
   * How an attempt ended.
   *
   * @param thrown by the listener or the guard
   * @param refused why it may be half done, whether or not the listener let that out
   */
  private record Outcome(@Nullable RuntimeException thrown, @Nullable Refused refused) {
    @Nullable Exception trouble() {
      return refused != null ? refused : thrown;
    }
  }

  ListenerAdvice(
      Guard guard, Set<String> unguardedTopics, AbstractMessageListenerContainer<?, ?> container) {
    this.guard = guard;
    this.unguardedTopics = unguardedTopics;
    this.container = container;
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    if (!invocation.getMethod().getName().equals("onMessage")
        || isAdvisedWithin(invocation.getThis())) {
      return invocation.proceed();
    }
    ListenerCall call = new ListenerCall((ProxyMethodInvocation) invocation);
    List<ConsumerRecord<?, ?>> records = call.records();
    Redeliveries.Call pass = HeldOffsets.ofThisThread().begin(records);
    KeptJobs<?, ?> kept = HeldOffsets.keptOfThisThread();
    if (kept != null) {
      pass.setLane(kept.laneOf(records));
    }
    var acknowledgments = new Acknowledgments(call.argument(Acknowledgment.class), pass, newest);
    OwnCommits commits = HeldOffsets.commitsOfThisThread();
    commits.callBegins(records);
    var delivery = new Delivery(call, acknowledgments, commits, pass);
    List<Job> jobs = new ArrayList<>();
    for (int place = 0; place < records.size(); place++) {
      ConsumerRecord<?, ?> record = records.get(place);
      try {
        jobs.add(jobOnceLeased(call, record, place));
      } catch (IllegalArgumentException noTicket) {
        String why = "cannot run " + place(record) + ": " + noTicket.getMessage();
        if (Recoverers.onlyLogs(container.getCommonErrorHandler()) && Recoverers.setAside(record)) {
          LOG.error(why + "; it is set aside");
          continue;
        }
        // Spring's error handlers and retry topics do not try this kind of failure again.
        var hopeless = new ConversionException(why, noTicket);
        if (!call.isBatch()) {
          throw hopeless;
        }
        // The error handler takes all that comes before this record as done.
        run(delivery, jobs);
        if (acknowledgments.isNacked()) {
          return null;
        }
        throw new JobFailed(why, hopeless, record);
      }
    }
    run(delivery, jobs);
    acknowledgments.finish(newest);
    commits.callReturns(records);
    return null;
  }

  /**
   * Retry topics wrap the advised listener, and Spring advises the wrapper too. Its back-off is no
   * part of the job, and an effect around the inner call's pause would be aborted.
   */
  private static boolean isAdvisedWithin(@Nullable Object listener) {
    return listener instanceof DelegatingMessageListener<?> wrapper
        && (Proxies.has(wrapper.getDelegate(), ListenerAdvice.class)
            || isAdvisedWithin(wrapper.getDelegate()));
  }

  private Job jobOnceLeased(ListenerCall call, ConsumerRecord<?, ?> record, int place) {
    while (true) {
      try {
        return jobOf(record, place);
      } catch (IllegalArgumentException noTicket) {
        if (!Jobs.awaitsLease(guard, record.headers())) {
          throw noTicket;
        }
      }
      LOG.warn("paused at " + place(record) + ": it needs a lease");
      Pause.atJob(guard, container, call.argument(Consumer.class));
    }
  }

  private Job jobOf(ConsumerRecord<?, ?> record, int place) {
    boolean holdsNoData =
        Recovery.unguardedSource(record, unguardedTopics) != null || Jobs.isDeletion(record);
    return new Job(
        record,
        place,
        holdsNoData ? Principal.carried(Kind.JOB, null) : principalOf(guard, record));
  }

  /** Throws an {@link IllegalArgumentException} if the record has no usable tickets. */
  static Principal principalOf(Guard guard, ConsumerRecord<?, ?> record) {
    Ticketed<?> job = Jobs.of(guard, record);
    return new Principal(Kind.JOB, job.tickets(), job.readers());
  }

  /** Returns once each job has run or is revoked, or the listener has asked for them again. */
  private void run(Delivery delivery, List<Job> given) {
    Resumed resumed = given.isEmpty() ? null : refetches.at(given.get(0).record());
    if (resumed == null) {
      run(delivery, given, new Attempts(guard), false);
      return;
    }
    int size = Math.min(given.size(), resumed.jobs());
    if (resumed.isHopeless()) {
      keep(given.get(0), resumed.attempts(), "its task was refused");
      run(delivery, given);
      return;
    }
    if (resumed.next() == Next.WAIT && given.get(0).tickets().isEmpty() && !Pause.hasLease(guard)) {
      // The job would start at once, and its task be refused again and again.
      LOG.warn("paused at " + place(given.get(0).record()) + ": it needs a lease");
      Pause.atJob(guard, container, delivery.call().argument(Consumer.class));
    }
    run(delivery, given.subList(0, size), resumed.attempts(), true);
    run(delivery, given.subList(size, given.size()));
  }

  private void run(Delivery delivery, List<Job> given, Attempts attempts, boolean isResumed) {
    ListenerCall call = delivery.call();
    Acknowledgments acknowledgments = delivery.acknowledgments();
    List<Job> jobs = new ArrayList<>(given);
    boolean waited = false;
    for (boolean again = isResumed; !acknowledgments.isNacked(); again = true) {
      if (!awaitTurn(delivery)) {
        return;
      }
      jobs.removeIf(job -> isLeftOut(job, attempts));
      if (jobs.isEmpty()) {
        return;
      }
      List<Ticket> tickets =
          jobs.stream().flatMap(job -> job.tickets().stream()).distinct().toList();
      if (tickets.size() > MAX_TICKETS && jobs.size() > 1) {
        runHalves(delivery, jobs);
        return;
      }
      Principal principal =
          call.isBatch() ? new Principal(Kind.BATCH, tickets, List.of()) : jobs.get(0).principal();
      Work work = Work.ofListener(guard, principal, again);
      var acknowledgment = acknowledgments.attempt(jobs.stream().map(Job::place).toList());
      Runnable restoreHeaders = Refetches.saveHeaders(recordsOf(jobs.stream()));
      Outcome outcome = attempt(delivery, work, jobs, acknowledgment);
      Exception trouble = outcome.trouble();
      if (trouble == null) {
        followTasks(delivery, jobs, attempts, work, acknowledgment::skip);
        acknowledgment.count();
        return;
      }
      Throwable objection = work.objection();
      Next next =
          objection != null
              ? attempts.afterObjection(jobs.size())
              : attempts.after(trouble, jobs.size());
      if (next == Next.FAIL && outcome.thrown() != null && outcome.refused() != null) {
        // It keeps asking for another's revoked data, and a mended listener would not.
        next = Next.KEEP;
      }
      if (next == Next.FAIL) {
        acknowledgment.count();
        if (outcome.thrown() == null) {
          return;
        }
        if (!call.isBatch()) {
          // The listener may have acknowledged its job before it failed.
          acknowledgments.countDown();
        }
        followTasks(delivery, doneBefore(outcome.thrown(), jobs), attempts, work, () -> {});
        RuntimeException failure =
            forErrorHandler(outcome.thrown(), work, call.records(), restoreHeaders);
        throw call.isBatch() ? ofBatch(failure, jobs) : failure;
      }
      restoreHeaders.run();
      delivery.commits().forget();
      work.tasks().abandon();
      if (next == Next.KEEP) {
        if (keep(jobs.get(0), attempts, (objection != null ? objection : trouble).getMessage())) {
          continue;
        }
        next = Next.WAIT;
      }
      if (next == Next.WAIT && !waited) {
        LOG.warn("paused at " + place(jobs.get(0).record()) + ": " + trouble.getMessage());
        waited = true;
      }
      if (work.hasEnded()
          && jobs.stream().map(Job::record).anyMatch(Refetches::mayChange)
          && Recovery.handlesErrorsOf(container)) {
        refetches.note(jobs.get(0).record(), jobs.size(), attempts, next);
        throw Recovery.refetchFrom(jobs.get(0).record());
      } else if (next == Next.SPLIT) {
        runHalves(delivery, jobs);
        return;
      } else if (next == Next.WAIT) {
        Pause.atJob(guard, container, call.argument(Consumer.class));
      }
    }
  }

  /**
   * False if an earlier job's send or task has failed, so that the call's jobs are delivered again.
   */
  private static boolean awaitTurn(Delivery delivery) {
    ListenerSends sends = HeldOffsets.sendsOfThisThread();
    if (sends == null) {
      return true;
    }
    sends.beforeCall();
    return !sends.cutsShort(delivery.redeliveries()) && !delivery.redeliveries().isBehindRefused();
  }

  private void runHalves(Delivery delivery, List<Job> jobs) {
    run(delivery, jobs.subList(0, jobs.size() / 2), new Attempts(guard), false);
    run(delivery, jobs.subList(jobs.size() / 2, jobs.size()), new Attempts(guard), false);
  }

  /** For the tasks that outlive the attempt at these jobs. */
  private void followTasks(
      Delivery delivery, List<Job> jobs, Attempts attempts, Work work, Runnable ifAllRevoked) {
    if (!work.tasks().isEmpty()) {
      delivery.redeliveries().holdFor(work.tasks(), recordsOf(jobs.stream()));
    }
    // No outage holds up the tasks of an unguarded topic.
    work.tasks().outliveCall(areUnguarded(jobs) ? null : HeldOffsets.membershipOfThisThread());
    work.whenSpoiled(why -> {
      var valid = recordsOf(jobs.stream().filter(job -> attempts.ownRevoke(job.tickets()) == null));
      Runnable note =
          () ->
              refetches.note(
                  valid.get(0),
                  valid.size(),
                  attempts,
                  work.objection() != null
                      ? attempts.afterObjection(valid.size())
                      : attempts.after(why, valid.size()));
      delivery.redeliveries().redeliver(valid, String.valueOf(why.getMessage()), note);
      work.tasks().forget();
      if (valid.isEmpty()) {
        ifAllRevoked.run();
      }
    });
  }

  private boolean areUnguarded(List<Job> jobs) {
    return jobs.stream()
        .allMatch(job -> Recovery.unguardedSource(job.record(), unguardedTopics) != null);
  }

  private static List<ConsumerRecord<?, ?>> recordsOf(Stream<Job> jobs) {
    return jobs.<ConsumerRecord<?, ?>>map(Job::record).toList();
  }

  private Outcome attempt(
      Delivery delivery, Work work, List<Job> jobs, Acknowledgment acknowledgment) {
    ListenerCall call = delivery.call();
    List<ConsumerRecord<?, ?>> records = recordsOf(jobs.stream());

    Membership membership = HeldOffsets.membershipOfThisThread();
    if (membership != null) {
      membership.setWithListener(true);
      work.tasks().setClaim(membership.claimFor(delivery.redeliveries().partitions()));
      // Any other container may be unable to ask its group in a pause.
      if (!areUnguarded(jobs) && Recovery.handlesErrorsOf(container)) {
        work.tasks().commitOnlyAs(membership);
      }
    }
    ListenerSends.Call sends = sendsOf(delivery, records);
    work.tasks().setSends(sends);
    if (sends != null) {
      work.tasks().setCall(delivery.redeliveries());
    }
    Outcome outcome = perform(call, work, records, acknowledgment);
    if (sends == null || outcome.thrown() == null || outcome.refused() != null) {
      return outcome;
    }
    // An error handler would finish with the job, and nothing would then repeat a refused send.
    sends.awaitOwn();
    return new Outcome(outcome.thrown(), work.spoiledBy());
  }

  private ListenerSends.@Nullable Call sendsOf(
      Delivery delivery, List<ConsumerRecord<?, ?>> records) {
    ListenerSends sends = HeldOffsets.sendsOfThisThread();
    KeptJobs<?, ?> kept = HeldOffsets.keptOfThisThread();
    return sends == null || kept == null
        ? null
        : sends.new Call(guard, delivery.redeliveries(), kept.laneOf(records));
  }

  private Outcome perform(
      ListenerCall call,
      Work work,
      List<ConsumerRecord<?, ?>> records,
      Acknowledgment acknowledgment) {
    List<Ticket> tickets = work.principal().input();
    ListenerSends.Call sends = work.tasks().sends();
    try {
      work.requirePartition();
      if (tickets.isEmpty()) {
        call.proceed(work, records, acknowledgment);
        return new Outcome(null, work.spoiledBy());
      }
      // The listener, its own error handler or a transaction's event may have caught a refusal.
      return guard.call(
          tickets,
          EffectOptions.DEFAULT,
          permit -> {
            if (sends != null) {
              sends.runsAs(permit);
            }
            call.proceed(work, records, acknowledgment);
            Refused abort =
                Pause.hasLease(guard)
                    ? permit.abortedBy()
                    : Refused.leaseExpired("it ran out during the job, which may be half done");
            return new Outcome(null, abort != null ? abort : work.spoiledBy());
          });
    } catch (Refused refused) {
      return new Outcome(refused.unchecked(), refused);
    } catch (RuntimeException failure) {
      work.failed(failure);
      Refused refused = work.refusalBehind(failure);
      return new Outcome(failure, refused != null ? refused : work.spoiledBy());
    }
  }

  /** What a handler stores for any of the call's records has only that record's tickets. */
  private RuntimeException forErrorHandler(
      RuntimeException failure,
      Work work,
      List<ConsumerRecord<?, ?>> records,
      Runnable restoreHeaders) {
    List<Ticket> quoted = work.holdings().ticketsWithParts();
    if (records.stream().allMatch(record -> ticketsOf(record).containsAll(quoted))) {
      return failure;
    }
    LOG.debug("the call that began at " + place(records.get(0)) + " failed", failure);
    // The listener may also have put what it read into its records.
    restoreHeaders.run();
    try {
      HeldOffsets.undoChanges(records);
    } catch (RuntimeException notNow) {
      throw Recovery.refetchFrom(records.get(0));
    }
    return BlankFailures.of(failure);
  }

  private Set<Ticket> ticketsOf(ConsumerRecord<?, ?> record) {
    try {
      return Set.copyOf(jobOf(record, 0).tickets());
    } catch (IllegalArgumentException noTicket) {
      return Set.of();
    }
  }

  /** The jobs that an error handler takes as done, since the failure names a later one. */
  private static List<Job> doneBefore(RuntimeException failure, List<Job> jobs) {
    BatchListenerFailedException named = Recovery.find(failure, BatchListenerFailedException.class);
    if (named == null) {
      return List.of();
    }
    ConsumerRecord<?, ?> failed = named.getRecord();
    return failed == null
        ? jobs.subList(0, Math.max(0, Math.min(named.getIndex(), jobs.size())))
        : jobs.stream().takeWhile(job -> !place(job.record()).equals(place(failed))).toList();
  }

  /** Names the failed job by its record, since the listener's list is not the container's. */
  private static RuntimeException ofBatch(RuntimeException failure, List<Job> jobs) {
    BatchListenerFailedException named = Recovery.find(failure, BatchListenerFailedException.class);
    if (named == null || named.getRecord() != null) {
      return failure;
    }
    int index = named.getIndex();
    if (index < 0 || index >= jobs.size()) {
      // It must not name a record in the container's list either.
      return new BatchListenerFailedException("the listener named no job", failure, -1);
    }
    return index == jobs.get(index).place()
        ? failure
        : new BatchListenerFailedException(
            String.valueOf(named.getMessage()), named.getCause(), jobs.get(index).record());
  }

  /** Whether the job is revoked, or is kept for later. */
  private static boolean isLeftOut(Job job, Attempts attempts) {
    KeptJobs<?, ?> kept = HeldOffsets.keptOfThisThread();
    if (kept != null && kept.isKept(job.record())) {
      return true;
    }
    Refused why = attempts.ownRevoke(job.tickets());
    if (why != null) {
      LOG.info(place(job.record()) + " " + why.getMessage());
    }
    return why != null || (kept != null && kept.keepIfHeld(job.record(), job.tickets()));
  }

  /** Returns whether the job {@link #isLeftOut} from now on. */
  private boolean keep(Job job, Attempts attempts, @Nullable String why) {
    refetches.forget(job.record());
    KeptJobs<?, ?> kept = HeldOffsets.keptOfThisThread();
    if (attempts.ownRevoke(job.tickets()) != null) {
      return true;
    } else if (kept == null || !kept.keep(job.record(), attempts.hold())) {
      return false;
    }
    LOG.warn("keeping " + place(job.record()) + " to run it later: " + why);
    return true;
  }

  private static String place(ConsumerRecord<?, ?> record) {
    return record.topic() + "-" + record.partition() + "@" + record.offset();
  }
}
