package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Target;
import io.fenceline.sim.Client.Job;
import io.fenceline.sim.Receipts.Receipt;
import io.fenceline.sim.Worker.Outcome;
import java.util.ArrayList;
import java.util.List;

/** A calm world of three log nodes, in which one grant has been granted, for a test to script. */
final class Scene {
  static final Target GRANT = Client.target("patient", "app", "read");
  static final Target OTHER = Client.target("other", "app", "read");
  static final long BOUND = 4 * SECONDS;

  final Timeline time;
  final World world;
  final Host host;
  final Worker worker;
  final Job job;

  Scene(long seed, int hosts, int workersEach) {
    this(seed, hosts, workersEach, 60 * SECONDS);
  }

  Scene(long seed, int hosts, int workersEach, long hangUpNanos) {
    time = new Timeline(seed, null);
    world =
        new World(
            time, new World.Shape(3, hosts, workersEach, LeaseTerms.DEFAULT, 1_024, hangUpNanos));
    time.pass(2 * SECONDS);
    host = world.hosts.getFirst();
    worker = host.workers.getFirst();
    job = grant(GRANT);
  }

  Job grant(Target grant) {
    world.client.grant(grant);
    awaitAnswers();
    time.pass(500 * MILLIS);
    return world.client.jobs.getLast();
  }

  /** Returns once it is accepted. */
  Receipt revoke(Target target) {
    world.client.revoke(List.of(target));
    awaitAnswers();
    return world.receipts.get(world.receipts.count());
  }

  /** Has the worker try a short effect now. */
  Outcome attempt(Worker by, Job what) {
    return attempt(by, what, Effect.Kind.DIRECT, MILLIS);
  }

  /** Null if the worker is dead, or died in the attempt. */
  Outcome attempt(Worker by, Job what, Effect.Kind kind, long lengthNanos) {
    List<Outcome> outcomes = new ArrayList<>();
    by.program.run(() -> outcomes.add(by.attempt(List.of(what), kind, lengthNanos)));
    return outcomes.isEmpty() ? null : outcomes.getFirst();
  }

  /**
   * Has the first worker try the first job every 50 ms for so long, and returns what came of it.
   */
  List<Outcome> keepTrying(long nanos) {
    List<Outcome> outcomes = new ArrayList<>();
    for (long until = time.now() + nanos; time.now() < until; time.pass(50 * MILLIS)) {
      outcomes.add(attempt(worker, job));
    }
    return outcomes;
  }

  /** How a complete receipt shows a host's components. */
  static List<Cause> causes(Receipt receipt, Host of) {
    return receipt.members.stream()
        .filter(member -> member.name().startsWith(of + "w"))
        .map(receipt::cause)
        .toList();
  }

  void restartLog(long downNanos) {
    world.consensus.nodes.forEach(node -> node.restartAfter(downNanos));
  }

  private void awaitAnswers() {
    long until = time.now() + 5 * SECONDS;
    while (world.client.unanswered > 0) {
      Violation.unless(time.now() < until, Violation.Kind.NO_PROGRESS, () -> "no answer in 5 s");
      time.pass(MILLIS);
    }
  }
}
