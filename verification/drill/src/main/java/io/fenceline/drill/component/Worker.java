package io.fenceline.drill.component;

import io.fenceline.base.Clock;
import io.fenceline.base.Ticket;
import io.fenceline.drill.component.Message.Verb;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs one job at a time under a guard, as a component's author would. */
final class Worker {
  /** An abort takes hold this long after it is asked for, and a commit is void after as long. */
  private static final long ABORT_MICROS = 300_000;

  /** The longest wait between looks at the lease, an abort and a request to stop. */
  private static final long GLANCE_MICROS = 100_000;

  /** A longer effect asks for this much, and relies on renewals for the rest. */
  private static final long MAX_BUDGET_MICROS = 500_000;

  private final Guard guard;
  private final Socket socket;
  private volatile boolean stopping;
  private volatile long abortHoldsAt;
  private volatile long openedAt;
  private boolean leased;

  /** The sink's answer and the queue's next job share a socket, so the job may come first. */
  private @Nullable Message early;

  Worker(Guard guard, Socket socket) {
    this.guard = guard;
    this.socket = socket;
  }

  /** Makes {@link #run} return after the job in hand. */
  void stop() {
    stopping = true;
  }

  /** Whether the job in hand has been given its permit. */
  boolean hasBegunItsJob() {
    return openedAt != 0;
  }

  void run() throws IOException, InterruptedException {
    awaitLease(EffectOptions.DEFAULT);
    while (!stopping) {
      Message message = early != null ? early : socket.receive(GLANCE_MICROS);
      early = null;
      if (message == null) {
        awaitLease(EffectOptions.DEFAULT);
      } else if (message.verb() == Verb.ROW) {
        probe(message);
      } else if (isJob(message)) {
        work(message);
      }
    }
  }

  private void work(Message job) throws IOException, InterruptedException {
    Ticket ticket = Ticket.parse(job.ticket());
    if (guard.isKnownRevoked(ticket)) {
      socket.tell(Message.of(Verb.REVOKED, job.id(), now(), 0));
      return;
    }
    EffectOptions options =
        EffectOptions.direct(
                Duration.ofNanos(1000 * Math.clamp(job.micros(), 1000, MAX_BUDGET_MICROS)))
            .withAbort(() -> abortHoldsAt = now() + ABORT_MICROS);
    abortHoldsAt = Long.MAX_VALUE;
    openedAt = 0;
    try {
      guard.<Exception>run(ticket, options, permit -> perform(job));
    } catch (Refused refused) {
      boolean revoked = refused.reason() == Refused.Reason.REVOKED;
      long at = now();
      if (!revoked) {
        noteLease(guard.awaitLease(options, Duration.ZERO));
      }
      Verb verb = revoked ? Verb.REVOKED : refused.isHeld() ? Verb.HELD : Verb.LEASE_EXPIRED;
      socket.tell(Message.of(verb, job.id(), at, openedAt == 0 ? 0 : at - openedAt));
      if (!revoked) {
        awaitLease(options);
      }
    } catch (Exception e) {
      throw new IOException("job " + job.id() + " failed without being aborted", e);
    }
  }

  /** Works for the job's time, then commits until the sink answers or an abort takes hold. */
  private void perform(Message job) throws IOException, TimeoutException {
    openedAt = now();
    for (long left = job.micros(); left > 0; ) {
      LockSupport.parkNanos(1000 * Math.min(left, GLANCE_MICROS));
      left = Math.min(openedAt + job.micros(), abortHoldsAt) - now();
    }
    if (job.verb() == Verb.JOB_TO_FREEZE_IN) {
      socket.send(Message.of(Verb.IN_EFFECT, job.id(), now(), 0));
      await(Verb.THAWED, job, Long.MAX_VALUE);
    }
    for (long at = now(); at < abortHoldsAt; at = now()) {
      long voidAt = Math.min(at + ABORT_MICROS, abortHoldsAt);
      socket.send(Message.of(Verb.COMMIT, job.id(), voidAt, openedAt));
      if (await(Verb.LANDED, job, voidAt)) {
        return;
      }
    }
    throw new TimeoutException("aborted");
  }

  private boolean await(Verb verb, Message job, long until) throws IOException {
    for (long left = until - now(); left >= 0; left = until - now()) {
      Message message = socket.receive(Math.min(left, ABORT_MICROS));
      if (message != null && isJob(message)) {
        early = message;
      } else if (message != null && message.verb() == verb && message.id() == job.id()) {
        return true;
      }
    }
    return false;
  }

  private void probe(Message row) throws IOException, InterruptedException {
    long at = now();
    try {
      guard.<Message, IOException>read(
          () -> row,
          stored -> List.of(Ticket.parse(stored.ticket())),
          stored -> socket.send(Message.of(Verb.SERVED, stored.id(), at, 0)));
    } catch (Refused refused) {
      socket.tell(Message.of(Verb.WITHHELD, row.id(), at, 0));
    }
    noteLease(guard.awaitLease(Duration.ZERO));
  }

  private void awaitLease(EffectOptions options) throws IOException, InterruptedException {
    noteLease(guard.awaitLease(options, Duration.ZERO));
    while (!leased && !stopping) {
      noteLease(guard.awaitLease(options, Duration.ofNanos(1000 * GLANCE_MICROS)));
    }
  }

  private void noteLease(boolean held) throws IOException {
    if (held != leased) {
      leased = held;
      socket.tell(Message.of(held ? Verb.LEASE_HELD : Verb.LEASE_LOST, 0, now(), 0));
    }
  }

  private static boolean isJob(Message message) {
    return message.verb() == Verb.JOB || message.verb() == Verb.JOB_TO_FREEZE_IN;
  }

  private static long now() {
    return Clock.system().wallMicros();
  }
}
