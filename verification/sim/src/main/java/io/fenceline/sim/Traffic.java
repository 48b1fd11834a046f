package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import io.fenceline.protocol.pb.Target;
import io.fenceline.sim.Client.Job;
import io.fenceline.sim.Effect.Kind;
import java.util.List;
import java.util.stream.Stream;

/** Grants, revokes and jobs over so few grants that they keep meeting. */
final class Traffic {
  private final World world;
  private final Timeline time;
  private final long untilNanos;
  private final int patients;
  private final double stubbornShare;
  private final double endingShare;

  Traffic(World world, long untilNanos) {
    this.world = world;
    this.untilNanos = untilNanos;
    time = world.time;
    patients = time.random.nextInt(1, 8);
    stubbornShare = time.pick(List.of(0.0, 0.02, 0.2));
    endingShare = time.pick(List.of(0.0, 0.0, 0.3));
    every(150 * MILLIS, this::grant);
    every(time.span(100 * MILLIS, 2 * SECONDS), this::revoke);
    every(time.span(10 * MILLIS, 60 * MILLIS), this::work);
  }

  void addHolds() {
    every(
        time.span(100 * MILLIS, 2 * SECONDS),
        new HoldTraffic(world, this::anyTarget, untilNanos)::hold);
  }

  private void every(long meanNanos, Runnable action) {
    time.after(
        (long) (meanNanos * time.random.nextExponential()),
        () -> {
          if (time.now() < untilNanos) {
            every(meanNanos, action);
            action.run();
          }
        });
  }

  private void grant() {
    long endNanos = time.chance(endingShare) ? time.now() + time.span(10 * MILLIS, 4 * SECONDS) : 0;
    world.client.grant(anyGrant(), endNanos / Timeline.MICROS);
  }

  private void revoke() {
    int count = time.chance(0.15) ? time.random.nextInt(2, 6) : 1;
    time.after(time.span(MILLIS, 5 * SECONDS), world.client::readReceipt);
    world.client.revoke(Stream.generate(this::anyTarget).limit(count).toList());
  }

  private void work() {
    List<Worker> workers = world.workers();
    if (workers.isEmpty() || world.client.jobs.isEmpty()) {
      return;
    }
    Worker worker = time.pick(workers);
    List<Job> jobs = Stream.generate(this::anyJob).limit(time.chance(0.1) ? 2 : 1).toList();
    Kind kind =
        time.chance(stubbornShare) ? Kind.STUBBORN : time.chance(0.3) ? Kind.REMOTE : Kind.DIRECT;
    long longestNanos =
        world.judge.workMustFlow && kind == Kind.REMOTE ? 200 * MILLIS : 8 * SECONDS;
    long lengthNanos = time.span(MILLIS, longestNanos);
    if (worker.program.awake()) {
      worker.program.run(() -> worker.attempt(jobs, kind, lengthNanos));
    }
  }

  /** Mostly a recent ticket, and sometimes one of any age. */
  private Job anyJob() {
    List<Job> jobs = world.client.jobs;
    int reach = time.chance(0.2) ? jobs.size() : Math.min(jobs.size(), 8);
    return jobs.get(jobs.size() - 1 - time.random.nextInt(reach));
  }

  private Target anyTarget() {
    Target grant = anyGrant();
    if (time.chance(0.1)) {
      return Client.target("", grant.getApp(), "");
    }
    return time.chance(0.15) ? Client.target(grant.getPatient(), "", "") : grant;
  }

  private Target anyGrant() {
    return Client.target(
        "p" + time.random.nextInt(patients),
        "a" + time.random.nextInt(2),
        time.pick(List.of("r", "w")));
  }
}
