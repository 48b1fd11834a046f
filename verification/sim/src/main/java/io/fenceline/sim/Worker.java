package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.sim.Client.Job;
import io.fenceline.sim.Effect.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A component's process. It may have several effects open, as one with many threads has. */
final class Worker {
  private static final long ATTACH_NANOS = 50 * MILLIS;
  private static final long ABORT_NANOS = 300 * MILLIS;
  private static final int BUSY_EFFECTS = 4_100;
  private static final Duration BUDGET = Duration.ofMillis(100);

  /** What came of asking the guard. */
  enum Outcome {
    STARTED,
    REVOKED,
    LEASE_EXPIRED,
    /** The ticket is newer than the table, so the guard would wait. */
    NOT_YET
  }

  final Host host;
  final Program program;

  /** Whether any effect of this process was let through. */
  boolean hasWorked;

  private final World world;
  private final Timeline time;
  private final List<Running> running = new ArrayList<>();
  private @Nullable Attachment current;
  private boolean leaving;
  private int attachments;

  Worker(String name, Host host, World world) {
    this.host = host;
    this.world = world;
    time = world.time;
    program = new Program(name, host.machine, time);
    program.after(0, this::keepAttached);
  }

  /** Asks the guard, and if allowed, works for so long. Only on this process's own thread. */
  Outcome attempt(List<Job> jobs, Kind kind, long lengthNanos) {
    Attachment attachment = current;
    if (attachment == null) {
      return Outcome.LEASE_EXPIRED;
    }
    Running run = new Running(new Effect(attachment, jobs, kind, time.now(), attachment.look()));
    List<Ticket> tickets = jobs.stream().map(Job::ticket).toList();
    try {
      Permit permit = attachment.core.tryBegin(tickets, run.options(lengthNanos));
      if (permit == null) {
        return Outcome.NOT_YET;
      }
      run.start(permit, lengthNanos);
      return Outcome.STARTED;
    } catch (Refused refused) {
      if (refused.isHeld()) {
        world.judge.refusedAsHeld(this, jobs, refused, run.effect.position);
      } else {
        world.judge.refused(this, jobs, refused);
      }
      return refused.reason() == Refused.Reason.REVOKED ? Outcome.REVOKED : Outcome.LEASE_EXPIRED;
    }
  }

  /** Sends something to a receiver and never hears of it again. Only on its own thread. */
  void abandon(Job job, long limitNanos) {
    if (attempt(List.of(job), Kind.REMOTE, limitNanos / 2) == Outcome.STARTED) {
      running.getLast().finish(false);
    }
  }

  /** Starts and ends thousands of effects at once. Only on its own thread. */
  void keepBusy(Job job) {
    Attachment attachment = current;
    EffectOptions options = EffectOptions.receiverEnforced(BUDGET);
    for (int i = 0; attachment != null && i < BUSY_EFFECTS; i++) {
      attachment.look();
      try (Permit permit = attachment.core.tryBegin(List.of(job.ticket()), options)) {
        if (permit == null) {
          return;
        }
      } catch (Refused _) {
        return;
      }
    }
  }

  /** As when its threads wait for each other. Only on its own thread. */
  void askForLane() {
    if (current != null) {
      current.offerLane();
    }
  }

  /** Where its guard shows new effects, if it has a guard. */
  Host.@Nullable SlotFile slot() {
    return current == null ? null : current.newestLane;
  }

  /** Whether its guard would let a valid job through. */
  boolean leased() {
    return current != null && current.core.hasRoom(EffectOptions.direct(BUDGET));
  }

  /** Closes its guard, and exits after a while. */
  void leave() {
    program.run(() -> {
      leaving = true;
      if (current != null) {
        current.retire("the guard is closed");
      }
      time.after(time.span(MILLIS, 2 * SECONDS), program::kill);
    });
  }

  boolean leaving() {
    return leaving;
  }

  /** Kills it, and starts another in its place. */
  void replaceAfter(long nanos) {
    if (program.alive()) {
      program.kill();
      time.after(nanos, host::addWorker);
    }
  }

  /** Its kernel timer has fired, and it dies after this long. */
  void killAtDeadline(long slackNanos) {
    if (program.alive()) {
      world.judge.killedAtDeadline(this, running.stream().map(run -> run.effect).toList());
      if (slackNanos == 0) {
        replaceAfter(SECONDS);
      } else {
        time.after(slackNanos, () -> replaceAfter(SECONDS));
      }
    }
  }

  private void keepAttached() {
    if (leaving) {
      return;
    }
    program.after(ATTACH_NANOS, this::keepAttached);
    if (current != null && current.core.isRetired()) {
      current = null;
    }
    try {
      if (current == null && host.table != null) {
        current = new Attachment(program + "." + attachments++, this, host.table, time);
        world.judge.attached(current);
      }
    } catch (IOException e) {
      time.trace(() -> program + " cannot attach: " + e.getMessage());
    }
  }

  /** An effect, as the worker carries it out. */
  private final class Running {
    private final Effect effect;
    private @Nullable Permit permit;

    Running(Effect effect) {
      this.effect = effect;
    }

    EffectOptions options(long lengthNanos) {
      if (effect.kind != Kind.REMOTE) {
        return EffectOptions.direct(BUDGET).withAbort(this::abort);
      }
      long limitNanos = Math.clamp(2 * lengthNanos, MILLIS, world.terms.leaseNanos() * 3 / 4);
      effect.receiversLimitNanos = time.now() + (long) (limitNanos / LeaseTerms.SLOWEST_RATE);
      return EffectOptions.receiverEnforced(Duration.ofNanos(limitNanos)).withAbort(this::abort);
    }

    void start(Permit granted, long lengthNanos) {
      permit = granted;
      hasWorked = true;
      running.add(this);
      world.judge.began(effect);
      program.after(
          lengthNanos, () -> finish(time.chance(effect.kind == Kind.REMOTE ? 0.7 : 0.97)));
    }

    private void abort() {
      if (effect.kind != Kind.STUBBORN) {
        program.after(time.span(MILLIS, ABORT_NANOS), () -> finish(effect.kind == Kind.DIRECT));
      }
    }

    private void finish(boolean outcomeKnown) {
      Permit open = permit;
      permit = null;
      if (open == null) {
        return;
      }
      time.trace(() -> "ends, " + (outcomeKnown ? "" : "outcome unknown, ") + effect);
      if (outcomeKnown) {
        effect.endedNanos = time.now();
      } else {
        long deadlineNanos = host.machine.bootNanos() + open.remaining().toNanos();
        effect.abandoned = true;
        if (effect.kind != Kind.REMOTE) {
          host.machine.at(deadlineNanos, () -> true, () -> effect.endedNanos = time.now());
        }
        open.outcomeUnknown();
      }
      open.close();
      running.remove(this);
    }
  }
}
