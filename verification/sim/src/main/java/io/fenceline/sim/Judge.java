package io.fenceline.sim;

import static io.fenceline.sim.Timeline.SECONDS;
import static io.fenceline.sim.Timeline.format;
import static io.fenceline.sim.Violation.Kind.EFFECT_AFTER_SEAL;
import static io.fenceline.sim.Violation.Kind.FALSE_RECEIPT;
import static io.fenceline.sim.Violation.Kind.HEALTHY_WORKER_KILLED;
import static io.fenceline.sim.Violation.Kind.LATE_EFFECT;
import static io.fenceline.sim.Violation.Kind.LOST_EPOCH;
import static io.fenceline.sim.Violation.Kind.NO_PROGRESS;
import static io.fenceline.sim.Violation.Kind.WRONG_REFUSAL;
import static io.fenceline.sim.Violation.unless;

import io.fenceline.guard.Refused;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.StoppedWork;
import io.fenceline.sim.Client.Job;
import io.fenceline.sim.Receipts.Member;
import io.fenceline.sim.Receipts.Receipt;
import io.fenceline.sim.Truth.Revoke;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds what really happened against the promises. It uses none of the product's logic. */
final class Judge {
  private static final long PROMISE_NANOS = 5 * SECONDS;

  /** What a grant's end date may add to the bound. */
  private static final long END_DATE_NANOS = 500 * Timeline.MILLIS;

  /** With a silent host, on the slowest clock. */
  private static final long ROLL_CALL_NANOS = 1_500 * Timeline.MILLIS;

  /** Set when no fault is bad enough to excuse refusing a valid job of a worker that is awake. */
  boolean workMustFlow;

  /** Set when the log stays well, so that every receipt is owed within five seconds. */
  boolean receiptsMustBePrompt;

  final Tally tally = new Tally();
  private final World world;
  private final List<Effect> effects = new ArrayList<>();
  private final Map<String, Attachment> attachments = new HashMap<>();

  Judge(World world) {
    this.world = world;
  }

  void attached(Attachment attachment) {
    attachments.put(attachment.name, attachment);
  }

  void began(Effect effect) {
    world.time.trace(() -> "begins " + effect);
    effects.add(effect);
  }

  void refused(Worker worker, List<Job> jobs, Refused refused) {
    world.time.trace(() -> worker.program + " refuses " + jobs + ": " + refused.getMessage());
    if (refused.reason() == Refused.Reason.REVOKED) {
      tally.add("refused as revoked");
      unless(
          jobs.stream().anyMatch(job -> job.ticket().equals(refused.ticket()) && stale(job)),
          WRONG_REFUSAL,
          () -> worker.program + " called " + jobs + " revoked");
    } else {
      tally.add("refused as lease expired");
      if (workMustFlow && worker.hasWorked && neverPausedLately(worker) && !worker.leaving()) {
        unless(
            worker.host.excuse.holdsAt(world.time.now()),
            NO_PROGRESS,
            () -> worker.program + " refused a job for no good reason: " + refused.getMessage());
        tally.add("refused while a table waited for leases to end");
      }
    }
  }

  /** A table that held that position refused a job for a hold. It may hold parts of later ones. */
  void refusedAsHeld(Worker worker, List<Job> jobs, Refused refused, long position) {
    world.time.trace(() -> worker.program + " finds one of " + jobs + " held");
    tally.add("refused as held");
    unless(
        jobs.stream()
            .filter(job -> job.ticket().equals(refused.heldTicket()))
            .flatMap(job -> world.truth.holdsOf(job.grant()))
            .anyMatch(hold -> position < hold.closedPosition),
        WRONG_REFUSAL,
        () -> worker.program + " called " + jobs + " held at position " + position);
  }

  void killedAtDeadline(Worker worker, List<Effect> open) {
    tally.add("killed at a deadline");
    unless(
        !neverPausedLately(worker) || open.stream().anyMatch(e -> e.kind == Effect.Kind.STUBBORN),
        HEALTHY_WORKER_KILLED,
        () -> worker.program + " was killed with " + open + " open");
  }

  /** What a receipt that is still open says of each component must be true already. */
  void toldProgress(long position, Progress progress) {
    Revoke revoke = world.truth.revokes.get((int) position - 1);
    tally.add("open receipts read");
    for (Member member : world.receipts.get(position).members) {
      Cause listed = progress.getComponentsMap().get(member.component());
      boolean expired = progress.getExpiredTablesList().contains(member.table());
      if (listed == null && !progress.getPendingTablesList().contains(member.table())) {
        Cause cause = expired ? Cause.CAUSE_LEASE_EXPIRED : Cause.CAUSE_BLOCKED_AT_HOST;
        judge(revoke, member, cause, world.time.now());
      } else if (listed != null && listed != Cause.CAUSE_UNSPECIFIED) {
        judge(revoke, member, listed, world.time.now());
      }
    }
  }

  /** Judges everything so far. */
  void safety() {
    effects.forEach(this::judge);
    for (Revoke revoke : world.truth.revokes) {
      Receipt receipt = receiptOf(revoke);
      if (receipt != null) {
        judge(revoke, receipt);
      }
    }
  }

  /** Once every fault has been over for a while, nothing may be left waiting. */
  void liveness() {
    unless(world.client.unanswered == 0, NO_PROGRESS, () -> "a request is still unanswered");
    for (Revoke revoke : world.truth.revokes) {
      Receipt receipt = receiptOf(revoke);
      unless(receipt != null && receipt.complete(), NO_PROGRESS, () -> revoke + " is still open");
      unless(receipt != null && receipt.called(), NO_PROGRESS, () -> revoke + " has no roll call");
    }
    for (Job job : world.client.jobs) {
      long endNanos = world.truth.endMicros(job.grant(), job.epoch()) * Timeline.MICROS;
      unless(
          endNanos == 0 || endNanos > world.time.now() || stale(job),
          NO_PROGRESS,
          () -> job + " has outlived its end date");
    }
    for (Host host : world.hosts) {
      for (Worker worker : host.living()) {
        unless(
            worker.leased(),
            NO_PROGRESS,
            () -> worker.program + " has no lease. Its agent says: " + host.agent().complaint());
      }
    }
  }

  private void judge(Effect effect) {
    tally.add("effects");
    long landed = effect.landedNanos(world.time.now());
    for (Job job : effect.jobs) {
      long endNanos = world.truth.endMicros(job.grant(), job.epoch()) * Timeline.MICROS;
      unless(
          endNanos == 0 || landed <= endNanos + END_DATE_NANOS + boundNanos(),
          LATE_EFFECT,
          () ->
              "%s, could land at %s; it ended at %s"
                  .formatted(effect, format(landed), format(endNanos)));
      for (Revoke revoke : world.truth.after(job.grant(), job.epoch())) {
        if (landed > Math.max(revoke.acceptedNanos(), effect.beganNanos)) {
          tally.add("effects that met a revoke");
          judgeStale(effect, landed, revoke);
        }
      }
      world.truth.holdsOf(job.grant()).forEach(hold -> judgeHeld(effect, landed, hold));
    }
  }

  /** Until it is closed, a hold makes every promise that a revoke does. */
  private void judgeHeld(Effect effect, long landed, Truth.Hold hold) {
    long whileHeld = Math.min(landed, hold.closedNanos);
    if (whileHeld > Math.max(hold.placed.acceptedNanos(), effect.beganNanos)) {
      tally.add("effects that met a hold");
      judgeStale(effect, whileHeld, hold.placed);
    }
  }

  private void judgeStale(Effect effect, long landed, Revoke revoke) {
    String what = "%s, could land at %s; %s".formatted(effect, format(landed), revoke);
    long bound = boundNanos();
    unless(landed <= revoke.acceptedNanos() + bound, LATE_EFFECT, () -> what);
    Receipt receipt = receiptOf(revoke);
    if (receipt != null) {
      unless(landed <= receipt.acceptedNanos + bound, LATE_EFFECT, () -> what + " by its receipt");
      unless(
          landed <= receipt.sealedNanos,
          EFFECT_AFTER_SEAL,
          () -> what + ", was sealed at " + format(receipt.sealedNanos));
      unless(
          receipt.members.stream().anyMatch(member -> member.name().equals(effect.by.name)),
          FALSE_RECEIPT,
          () -> what + ", does not list it");
      receipt.members.stream()
          .filter(member -> receipt.complete() && member.name().equals(effect.by.name))
          .forEach(member -> judgeOpenWork(effect, landed, revoke, receipt, member));
    }
  }

  /** Only a host that lost its agent or its memory, or was not heard, may fail to name work. */
  private void judgeOpenWork(
      Effect effect, long landed, Revoke revoke, Receipt receipt, Member member) {
    StoppedWork work = receipt.openWork(member).orElse(null);
    long tookNanos = effect.by.file.position.nanosOf(revoke.position());
    if (work == null) {
      unless(
          landed <= tookNanos
              || effect.by.worker.host.wasDamagedBy(receipt.sealedNanos)
              || effect.by.worker.host.lostItsAgentBetween(effect.beganNanos, receipt.sealedNanos)
              || receipt.lacksReportOn(member),
          FALSE_RECEIPT,
          () ->
              "%s, was open at %s; %s does not name it".formatted(effect, format(landed), revoke));
    } else if (work.hasStoppedMicros()) {
      tally.add("named as open work");
      unless(
          landed <= work.getStoppedMicros() * Timeline.MICROS,
          FALSE_RECEIPT,
          () -> "%s, could land at %s; %s has %s".formatted(effect, format(landed), revoke, work));
    }
  }

  private void judgeKill(Revoke revoke, Member member, StoppedWork work) {
    tally.add("named as killed");
    Attachment it = Objects.requireNonNull(attachments.get(member.name()));
    unless(
        it.worker.program.diedNanos() <= work.getKilledMicros() * Timeline.MICROS,
        FALSE_RECEIPT,
        () -> "%s, says of %s, which was alive, %s".formatted(revoke, it.name, work));
  }

  private void judge(Revoke revoke, Receipt receipt) {
    tally.add(revoke.action().name().toLowerCase(Locale.ROOT) + "s");
    if (revoke.byEndDate()) {
      tally.add("revokes by end date");
    }
    unless(receipt.item.getTarget().equals(revoke.target()), LOST_EPOCH, () -> revoke + " moved");
    if (revoke.action() == Truth.Action.REVOKE && !revoke.target().getScope().isEmpty()) {
      long earlier =
          world.truth.after(revoke.target(), 0).stream()
              .filter(other -> other.position() <= revoke.position())
              .count();
      unless(
          receipt.item.getEpoch() == earlier, LOST_EPOCH, () -> revoke + " gave " + receipt.item);
    }
    long doneNanos = Math.min(receipt.sealedNanos, world.time.now());
    unless(
        !receiptsMustBePrompt || doneNanos - revoke.acceptedNanos() <= PROMISE_NANOS,
        NO_PROGRESS,
        () -> revoke + ", was open until " + format(doneNanos));
    if (receipt.complete()) {
      for (Member member : receipt.members) {
        judge(revoke, member, receipt.cause(member), receipt.sealedNanos);
        receipt
            .openWork(member)
            .filter(StoppedWork::hasKilledMicros)
            .ifPresent(work -> judgeKill(revoke, member, work));
      }
    }
    long calledNanos = Math.min(receipt.calledNanos, world.time.now());
    unless(
        !receiptsMustBePrompt || calledNanos - revoke.acceptedNanos() <= ROLL_CALL_NANOS,
        NO_PROGRESS,
        () -> revoke + ", had no roll call until " + format(calledNanos));
    if (receipt.called()) {
      receipt.members.forEach(member -> judgeRollCall(revoke, member, receipt));
    }
  }

  /** A silent table is no claim about any one of its components. */
  private void judgeRollCall(Revoke revoke, Member member, Receipt receipt) {
    Cause silence = receipt.silence(member);
    if (silence == Cause.CAUSE_BARRED) {
      tally.add("shown as CAUSE_BARRED");
      Attachment it = Objects.requireNonNull(attachments.get(member.name()));
      unless(
          it.worker.host.wasDamagedBy(receipt.calledNanos)
              || !it.worker.program.awakeSince(0)
              || !it.worker.program.alive(),
          FALSE_RECEIPT,
          () -> revoke + ", has a roll call that calls " + it.name + " silent");
    } else if (silence != Cause.CAUSE_UNSPECIFIED || receipt.acknowledgedBy(member)) {
      judge(revoke, member, silence, receipt.calledNanos);
    }
  }

  private void judge(Revoke revoke, Member member, Cause cause, long at) {
    Attachment it = Objects.requireNonNull(attachments.get(member.name()));
    boolean truthful =
        switch (cause) {
          case CAUSE_UNSPECIFIED -> it.seen.reachedBy(revoke.position(), at);
          case CAUSE_BARRED, CAUSE_BLOCKED_AT_HOST ->
              it.file.position.reachedBy(revoke.position(), at);
          case CAUSE_EXITED -> it.worker.program.diedNanos() <= at;
          case CAUSE_RELEASED -> it.retiredNanos <= at;
          case CAUSE_LEASE_EXPIRED -> !actedWithout(it, revoke, at);
          case UNRECOGNIZED -> false;
        };
    String shown = cause == Cause.CAUSE_UNSPECIFIED ? "acknowledged" : cause.name();
    tally.add("shown as " + shown);
    unless(
        truthful,
        FALSE_RECEIPT,
        () -> "%s, at %s, shows %s as %s".formatted(revoke, format(at), it.name, shown));
  }

  /**
   * Whether the guard, after that moment, let anything through on a table that lacked the revoke.
   */
  private boolean actedWithout(Attachment attachment, Revoke revoke, long afterNanos) {
    return effects.stream()
        .anyMatch(effect ->
            effect.by.equals(attachment)
                && effect.beganNanos > afterNanos
                && effect.position >= 0
                && effect.position < revoke.position());
  }

  private @Nullable Receipt receiptOf(Revoke revoke) {
    return revoke.position() <= world.receipts.count()
        ? world.receipts.get(revoke.position())
        : null;
  }

  private long boundNanos() {
    return Math.min(PROMISE_NANOS, world.terms.boundMillis() * Timeline.MILLIS);
  }

  private boolean stale(Job job) {
    return world.truth.epoch(job.grant()) > job.epoch();
  }

  private boolean neverPausedLately(Worker worker) {
    return worker.program.awakeSince(world.time.now() - PROMISE_NANOS);
  }
}
