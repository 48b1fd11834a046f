package io.fenceline.checker;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * One line of a drill's history. verification/checker/README.md describes the files.
 *
 * <p>Every time is in microseconds since 1970 on the writing machine's real clock ({@link
 * Recorder#now}), which no fault touches. Grants, patients, apps, jobs, requests and components
 * have the drill's own numbers, from 0. Each start of a component has a number of its own. An epoch
 * is the API's: how many revokes have covered the grant.
 */
public sealed interface Line {
  /** The moment that the line is about. */
  long at();

  /** A last field that older histories lack. It then reads as 0, or as empty. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.RECORD_COMPONENT)
  @interface Added {}

  /** Second 0: set-up is over. Once in a history. */
  record Run(
      long at,
      String name,
      long seed,
      double durationS,
      int components,
      int boundMillis,
      double roundTripMillis)
      implements Line {}

  /** The drill has waited for its receipts, read the epochs back and stopped the fleet. Once. */
  record Finished(long at) implements Line {}

  /** The drill could not do what the workload asks, so the run shows nothing. */
  record Voided(long at, String reason) implements Line {}

  /**
   * At this moment on its own clock, a machine's time plus the offset was the reference machine's
   * time, give or take the error. A history from several machines needs this for each of them.
   */
  record ClockOffset(long at, String machine, long offsetMicros, long errorMicros)
      implements Line {}

  /** What a revoke covers. Numbers that do not apply are -1. */
  enum Scope {
    GRANT,
    PATIENT,
    APP
  }

  /** Written before the first attempt is sent. Latency counts from {@code at}, its due time. */
  record RevokeSent(long at, int request, Scope scope, int grant, int patient, int app)
      implements Line {}

  /** The client heard that the revoke is accepted. The epoch is the one in its receipt. */
  record RevokeAccepted(long at, int request, long position, int epoch) implements Line {}

  /** The client gave up. Unless the service said that nothing changed, the outcome is unknown. */
  record RevokeFailed(long at, int request, boolean nothingChanged, String error) implements Line {}

  /**
   * The client got a receipt that is marked complete. The three other times are the receipt's own:
   * the early edge of the request, and the late edges of acceptance and of the last stale moment.
   *
   * @param registered how many components it says that its registry version has
   * @param acknowledged how many of them it says have acknowledged
   * @param repeats fenced entries that the sets hide: a component that outlived its host's table is
   *     listed under both tables, perhaps with one cause
   * @param blocked how many it says were blocked at their hosts, and not asked
   */
  record Completed(
      long at,
      int request,
      long requestedAt,
      long acceptedAt,
      long lastStaleAt,
      long registryVersion,
      int registered,
      int acknowledged,
      IdSet barred,
      IdSet exited,
      IdSet released,
      IdSet leaseExpired,
      int repeats,
      @Added int blocked)
      implements Line {}

  /**
   * The client has the roll call of the revokes at these positions, which says the same of each.
   *
   * @param confirmed how many components it says have themselves seen the revoke
   * @param gone those among the silent that it shows as exited or released
   * @param repeats silent entries that the set hides, as in {@link Completed}
   * @param problem empty, or what the drill itself found wrong with it
   */
  record RollCall(
      long at,
      long first,
      long last,
      int confirmed,
      IdSet silent,
      IdSet gone,
      int repeats,
      String problem)
      implements Line {}

  /**
   * A sampled receipt, fetched again with every component listed.
   *
   * @param problem what the offline verifier found wrong; empty if it accepted the receipt
   * @param blocked those among the fenced that were blocked at their hosts
   * @param twice those among the blocked that an older table of their host lists with another cause
   */
  record FullReceipt(
      long at,
      int request,
      IdSet acknowledged,
      IdSet fenced,
      IdSet pending,
      String problem,
      @Added IdSet blocked,
      @Added IdSet twice)
      implements Line {}

  /** Written before the first attempt is sent. Holds are numbered apart from revokes. */
  record HoldSent(long at, int hold, Scope scope, int grant, int patient, int app)
      implements Line {}

  /**
   * The client got a hold's complete receipt. The two other times are as in {@link Completed}.
   *
   * @param problem what was wrong with the receipt when it was verified offline; else empty
   */
  record HoldCompleted(long at, int hold, long acceptedAt, long lastStaleAt, String problem)
      implements Line {}

  /** Written before the first attempt is sent. */
  record LiftSent(long at, int hold) implements Line {}

  /** The client got a lift's receipt. */
  record LiftCompleted(long at, int hold, String problem) implements Line {}

  /** How a grant request ended. */
  enum GrantOutcome {
    GRANTED,
    OTHER_EPOCH,
    UNKNOWN
  }

  /** A grant request made during the run. The epoch is the answer's, or else the one asked for. */
  record GrantAnswered(
      long at, long sentAt, int grant, int patient, int app, int epoch, GrantOutcome outcome)
      implements Line {}

  /**
   * An epoch read back from the log, asked for at {@code at}. After the last revoke, the drill
   * reads every grant that was revoked singly, and at least one of each revoked patient and app.
   */
  record EpochRead(long at, int grant, int patient, int app, int epoch) implements Line {}

  /** A job entered a queue, held back or not. Jobs are numbered without large gaps. */
  record JobQueued(long at, int job, int grant, int epoch) implements Line {}

  /** Jobs that the queues still held, or had out on loan, when the fleet was stopped. */
  record JobsLeft(long at, IdSet jobs) implements Line {}

  /** An effect landed at {@code at}. Its permit had been open for {@code openMicros}. */
  record Effect(
      long at, long openMicros, int job, int component, int grant, int patient, int app, int epoch)
      implements Line {}

  /** The reason given with a refusal. */
  enum Reason {
    REVOKED,
    LEASE_EXPIRED,
    /** The drill's effect overran the time that it had asked for, and was aborted. */
    OVER_BUDGET,
    /** As lease expired, with a hold as the cause. */
    HELD
  }

  /**
   * A job was refused, timed after the refusal. Only {@code REVOKED} ends the job.
   *
   * @param openMicros how long its effect had been open if it was aborted, or else 0
   */
  record Refused(
      long at,
      long openMicros,
      int job,
      int component,
      int grant,
      int patient,
      int app,
      int epoch,
      Reason reason)
      implements Line {}

  /** The probe began a read at {@code at}. The epoch is that of the record it got, or -1. */
  record ProbeRead(long at, String store, int grant, int patient, int app, int epoch)
      implements Line {}

  /** In a workload with holds: the probe had got a record by {@code at}, in a read of that long. */
  record ProbeServed(long at, long tookMicros, int grant, int patient, int app) implements Line {}

  /** A machine's wall clock jumped by this much within the second before {@code at}. */
  record ClockJumped(long at, long byMicros) implements Line {}

  /** Timed before the component's process is started. */
  record ComponentStarted(long at, int component, String kind, String host) implements Line {}

  /** The component saw that it holds a lease, for the first time or again. */
  record LeaseHeld(long at, int component) implements Line {}

  /** The component saw that it may not act. */
  record LeaseLost(long at, int component) implements Line {}

  /** Why a component's process ended. */
  enum Ending {
    /** The drill asked it to stop. */
    STOPPED,
    /** The drill killed it. */
    KILLED,
    /** A SIGKILL that the drill did not send. */
    KILLED_AT_DEADLINE,
    CRASHED
  }

  /** Timed after the component's process was seen to have ended. */
  record ComponentEnded(long at, int component, Ending ending) implements Line {}

  /** One occurrence of a workload's fault, due at {@code at}. Kind and target are the file's. */
  record FaultPlanned(long at, int fault, String kind, String target) implements Line {}

  /**
   * A fault was not yet in force at {@code beganAt}, and was by {@code at}. Several machines may
   * each write one for their share of the victims.
   *
   * @param components the components that it hit, themselves or through their host or their sink;
   *     all of them if it hit the whole log
   */
  record FaultApplied(long at, long beganAt, int fault, String victims, IdSet components)
      implements Line {}

  /** Timed just before a fault is lifted. */
  record FaultLifted(long at, int fault) implements Line {}

  /** What a gauge measures. Sources are summed, except for {@code TERM}. */
  enum Metric {
    QUEUE_DEPTH,
    /** Cores' worth of CPU since the source's last reading. */
    CPU_CORES,
    /** Renewals and resumes a second that a log node took from agents since its last reading. */
    LOG_REQUESTS_PER_S,
    TERM
  }

  /** A reading, taken about once a second. */
  record Gauge(long at, Metric metric, String source, double value) implements Line {}
}
