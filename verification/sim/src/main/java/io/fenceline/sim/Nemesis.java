package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.PackedWords;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Injects faults into a world. */
final class Nemesis {
  /** What a fault may cost. Each level includes those before it. */
  enum Harm {
    /** Nothing, if faults come one at a time: no valid job is refused. */
    NONE,
    /** A host's work. The log stays well, so receipts are still due in five seconds. */
    HOSTS,
    /** Anything but safety. */
    ALL
  }

  /** The kinds of fault. */
  enum Fault {
    CLOCK_RATE(Harm.NONE),
    CLOCK_STEP(Harm.NONE),
    ELECTION(Harm.NONE),
    LEADER_LOST(Harm.NONE),
    SNAPSHOT(Harm.NONE),
    AGENT_UPGRADE(Harm.NONE),
    AGENT_HANDOVER(Harm.NONE),
    CONNECTIONS_RESET(Harm.NONE),
    WORKER_PAUSE(Harm.NONE),
    PAUSE_IN_CHECK(Harm.NONE),
    WORKER_BUSY(Harm.NONE),
    WORKER_KILL(Harm.NONE),
    WORKER_JOIN(Harm.NONE),
    WORKER_LEAVE(Harm.NONE),
    HOST_JOIN(Harm.NONE),
    FEEDER_LOST(Harm.NONE),
    FEEDER_DELAY(Harm.HOSTS),
    AGENT_STOP(Harm.HOSTS),
    AGENT_PAUSE(Harm.HOSTS),
    AGENT_KILL(Harm.HOSTS),
    HOST_SUSPEND(Harm.HOSTS),
    HOST_REBOOT(Harm.HOSTS),
    HOST_SPLIT(Harm.HOSTS),
    HOST_DELAY(Harm.HOSTS),
    FEED_DELAY(Harm.HOSTS),
    LEASE_DELAY(Harm.HOSTS),
    ROSTER_DELAY(Harm.HOSTS),
    TWIN_HOST(Harm.HOSTS),
    FILE_LOSS(Harm.HOSTS),
    BIT_FLIP(Harm.HOSTS),
    TABLE_PUT_BACK(Harm.HOSTS),
    SLOT_PUT_BACK(Harm.HOSTS),
    SLOT_LOSES_EFFECT(Harm.HOSTS),
    BUSY_SLOT_LOSES_EFFECT(Harm.HOSTS),
    NODE_PAUSE(Harm.ALL),
    NODE_KILL(Harm.ALL),
    NODE_DISK_LOSS(Harm.ALL),
    LEADER_STALL(Harm.ALL),
    SLOW_COMMITS(Harm.ALL),
    PROPOSALS_DROPPED(Harm.ALL),
    LOG_RESTART(Harm.ALL),
    LOG_SPLIT(Harm.ALL),
    ANY_SPLIT(Harm.ALL),
    ANY_DELAY(Harm.ALL);

    final Harm harm;

    Fault(Harm harm) {
      this.harm = harm;
    }
  }

  static final long LONGEST_NANOS = 9 * SECONDS;
  private static final int MOST_HOSTS = 5;

  private final World world;
  private final Timeline time;

  Nemesis(World world) {
    this.world = world;
    time = world.time;
  }

  void inflict(Fault fault) {
    long nanos =
        time.chance(0.5) ? time.span(MILLIS, LONGEST_NANOS) : time.span(3 * SECONDS, LONGEST_NANOS);
    Host host = time.pick(world.hosts);
    Node leader = world.consensus.leadingNode();
    Node node = time.chance(0.5) ? leader : time.pick(world.consensus.nodes);
    time.trace(() -> "FAULT %s: %s or %s, %s".formatted(fault, host, node, Timeline.format(nanos)));
    switch (fault) {
      case CLOCK_RATE -> skew(time.pick(world.machines()));
      case CLOCK_STEP -> time.pick(world.machines()).wallStepMicros = time.random.nextInt();
      case ELECTION -> world.consensus.elect();
      case LEADER_LOST -> loseLeader(leader);
      case SNAPSHOT -> node.run().save();
      case AGENT_UPGRADE -> host.restartAgentAfter(time.span(MILLIS, SECONDS));
      case CONNECTIONS_RESET -> host.agent().dropConnections();
      case WORKER_PAUSE -> withWorker(worker -> pause(worker.program, nanos));
      case PAUSE_IN_CHECK -> withWorker(worker -> pauseInCheck(worker, nanos, 0));
      case WORKER_BUSY -> withWorker(worker -> keepBusy(worker, nanos));
      case WORKER_KILL -> withWorker(worker -> worker.replaceAfter(nanos));
      case WORKER_JOIN -> host.addWorker();
      case WORKER_LEAVE -> withWorker(Worker::leave);
      case HOST_JOIN -> addHost("h" + (world.hosts.size() + 1));
      case FEEDER_LOST -> withFeeder(this::loseFeeder);
      case FEEDER_DELAY ->
          withFeeder(
              each -> disturb(List.of(each.machine), time.span(MILLIS, LONGEST_NANOS), nanos));
      case TWIN_HOST -> addHost(host.certified);
      case AGENT_HANDOVER -> host.agent().stopFor(time.span(MILLIS, SECONDS));
      case AGENT_STOP -> stopAgent(host, nanos);
      case AGENT_PAUSE -> pause(host.agent().program, nanos);
      case AGENT_KILL -> host.restartAgentAfter(nanos);
      case HOST_SUSPEND -> host.suspend(nanos);
      case HOST_REBOOT -> host.reboot(nanos);
      case HOST_SPLIT -> disturb(List.of(host.machine), Network.CUT, nanos);
      case HOST_DELAY -> disturb(List.of(host.machine), time.span(MILLIS, LONGEST_NANOS), nanos);
      case FEED_DELAY -> holdBack(host, ToAgent::hasFeed, nanos);
      case LEASE_DELAY -> holdBack(host, ToAgent::hasLease, nanos);
      case ROSTER_DELAY -> joinUnheard(host, nanos);
      case FILE_LOSS -> loseFile(host);
      case BIT_FLIP -> flipBit(host);
      case TABLE_PUT_BACK -> putBackTable(host, nanos);
      case SLOT_PUT_BACK -> putBackSlot(host, nanos);
      case SLOT_LOSES_EFFECT -> withWorker(worker -> loseEffect(worker, nanos));
      case BUSY_SLOT_LOSES_EFFECT -> withWorker(worker -> loseEffectWhileBusy(worker, nanos));
      case NODE_PAUSE -> pause(node.run().program, nanos);
      case NODE_KILL -> node.restartAfter(nanos);
      case NODE_DISK_LOSS -> loseDisk(node, nanos);
      case LEADER_STALL -> leader.run().stalledUntilNanos = time.now() + nanos;
      case SLOW_COMMITS -> slowCommits(nanos);
      case PROPOSALS_DROPPED -> dropProposals(nanos);
      case LOG_RESTART -> world.consensus.nodes.forEach(n -> n.restartAfter(time.span(1, nanos)));
      case LOG_SPLIT -> disturb(world.logMachines(), Network.CUT, nanos);
      case ANY_SPLIT -> disturb(anySide(node), Network.CUT, nanos);
      case ANY_DELAY -> disturb(anySide(node), time.span(MILLIS, LONGEST_NANOS), nanos);
    }
  }

  /** Mostly to an edge of the permitted range, where the arithmetic is tight. */
  void skew(Machine machine) {
    double between = time.random.nextDouble(LeaseTerms.SLOWEST_RATE, LeaseTerms.FASTEST_RATE);
    machine.setRate(time.pick(List.of(LeaseTerms.SLOWEST_RATE, LeaseTerms.FASTEST_RATE, between)));
  }

  /** Often with a worker stopped inside its check, and a revoke of that grant to follow. */
  private void stopAgent(Host host, long nanos) {
    long downNanos = time.chance(0.5) ? time.span(MILLIS, SECONDS) : nanos;
    boolean drains = downNanos % 3 == 0;
    time.after(
        0, drains ? () -> host.agent().drainFor(downNanos) : () -> host.agent().stopFor(downNanos));
    if (time.chance(0.5) && !host.living().isEmpty()) {
      pauseInCheck(time.pick(host.living()), SECONDS, time.span(MILLIS, SECONDS));
    }
  }

  private void slowCommits(long nanos) {
    world.consensus.slownessNanos = time.span(100 * MILLIS, SECONDS);
    time.after(nanos, () -> world.consensus.slownessNanos = 0);
  }

  /** Dropping all ends and nothing else is the worst that the log can do to an end date. */
  private void dropProposals(long nanos) {
    world.consensus.drops =
        time.chance(0.5) ? entry -> entry.parsed().hasExpiry() : _ -> time.chance(0.3);
    time.after(nanos, () -> world.consensus.drops = _ -> false);
  }

  private void loseLeader(Node leader) {
    long nanos = 3 * SECONDS;
    switch (time.random.nextInt(3)) {
      case 0 -> leader.restartAfter(nanos);
      case 1 -> leader.run().program.pause(nanos);
      default -> world.network.isolate(List.of(leader.machine), nanos);
    }
  }

  private void withFeeder(Consumer<Feeder> action) {
    if (!world.feeders.isEmpty()) {
      action.accept(time.pick(world.feeders));
    }
  }

  private void loseFeeder(Feeder feeder) {
    long nanos = 3 * SECONDS;
    switch (time.random.nextInt(3)) {
      case 0 -> feeder.restartAfter(nanos);
      case 1 -> feeder.run().program().pause(nanos);
      default -> disturb(List.of(feeder.machine), Network.CUT, nanos);
    }
  }

  private void addHost(String certified) {
    if (world.hosts.size() < MOST_HOSTS) {
      world.addHost(1).certified = certified;
    }
  }

  private void loseDisk(Node node, long nanos) {
    node.restartAfter(nanos);
    node.loseSnapshot();
  }

  private void withWorker(Consumer<Worker> action) {
    if (!world.workers().isEmpty()) {
      action.accept(time.pick(world.workers()));
    }
  }

  private void pause(Program program, long nanos) {
    if (time.chance(0.3)) {
      program.pause(nanos);
    } else {
      program.pauseMidway(time.random.nextInt(1, 12), nanos);
    }
  }

  private List<Machine> anySide(Node including) {
    return world.machines().stream()
        .filter(machine -> machine.equals(including.machine) || time.chance(0.3))
        .toList();
  }

  /** Troubles the traffic into a side, out of it, or both. */
  private void disturb(List<Machine> side, long extraNanos, long nanos) {
    int way = time.random.nextInt(4);
    time.trace(() -> side + " is troubled " + List.of("in", "out", "both", "both").get(way));
    world.network.disturb(
        (from, to) ->
            side.contains(from) != side.contains(to)
                && (way > 1 || side.contains(to) == (way == 0)),
        extraNanos,
        nanos);
  }

  private void holdBack(Host host, Predicate<ToAgent> which, long nanos) {
    long untilNanos = time.now() + nanos;
    host.holdBackNanos = message -> which.test(message) ? untilNanos - time.now() : 0;
  }

  private void joinUnheard(Host host, long nanos) {
    holdBack(host, ToAgent::hasRoster, nanos);
    host.addWorker();
  }

  /**
   * Stops a worker somewhere inside the guard, and meanwhile revokes the grant that it is using.
   */
  private void pauseInCheck(Worker worker, long nanos, long revokeAfterNanos) {
    if (!world.client.jobs.isEmpty() && worker.program.awake()) {
      Client.Job job = world.client.jobs.getLast();
      time.after(revokeAfterNanos, () -> world.client.revoke(List.of(job.grant())));
      worker.program.pauseMidway(time.random.nextInt(1, 8), nanos);
      Effect.Kind kind = time.pick(List.of(Effect.Kind.values()));
      worker.program.run(() -> worker.attempt(List.of(job), kind, 100 * MILLIS));
    }
  }

  /** Half of the time it then freezes. */
  private void keepBusy(Worker worker, long nanos) {
    if (!world.client.jobs.isEmpty() && worker.program.awake()) {
      worker.program.run(() -> worker.keepBusy(world.client.jobs.getLast()));
      worker.program.pause(time.chance(0.5) ? nanos : 0);
    }
  }

  /**
   * Wipes an effect from its slot as it begins, and revokes its grant while its guard is frozen.
   */
  private void loseEffect(Worker worker, long nanos) {
    Host.SlotFile slot = worker.slot();
    if (slot != null && !world.client.jobs.isEmpty() && worker.program.awake()) {
      Client.Job job = world.client.jobs.getLast();
      putBack(worker.host, slot.memory(), time.chance(0.5) ? 0 : time.span(1, 20 * MILLIS));
      worker.program.run(() -> worker.attempt(List.of(job), Effect.Kind.STUBBORN, nanos));
      worker.program.pause(nanos);
      world.client.revoke(List.of(job.grant()));
    }
  }

  /** The same under a busy guard, which half of the time stays awake. */
  private void loseEffectWhileBusy(Worker worker, long nanos) {
    Host.SlotFile slot = worker.slot();
    if (slot != null && !world.client.jobs.isEmpty() && worker.program.awake()) {
      Client.Job job = world.client.jobs.getLast();
      worker.program.run(() -> worker.keepBusy(job));
      worker.program.run(worker::askForLane);
      time.after(time.span(300 * MILLIS, SECONDS), () -> loseLane(worker, nanos));
      putBack(worker.host, slot.memory(), time.chance(0.5) ? 0 : time.span(1, 20 * MILLIS));
      worker.program.run(() -> worker.attempt(List.of(job), Effect.Kind.STUBBORN, nanos));
      worker.program.pause(time.chance(0.5) ? nanos : 0);
      world.client.revoke(List.of(job.grant()));
    }
  }

  /** The next agent does not get the side lane in which a frozen guard has an effect. */
  private void loseLane(Worker worker, long nanos) {
    if (worker.program.awake() && worker.host.lanes.remove(worker.slot())) {
      Client.Job job = world.client.jobs.getLast();
      worker.host.damaged();
      worker.program.run(() -> worker.attempt(List.of(job), Effect.Kind.STUBBORN, nanos));
      worker.program.pause(nanos);
      worker.host.restartAgentAfter(MILLIS);
      world.client.revoke(List.of(job.grant()));
    }
  }

  private void loseFile(Host host) {
    host.damaged();
    if (!host.lanes.isEmpty() && time.chance(0.5)) {
      host.lanes.remove(time.pick(host.lanes));
    } else if (host.slots.isEmpty() || time.chance(0.3)) {
      host.table = null;
    } else {
      host.slots.remove(time.pick(host.slots));
    }
    host.restartAgentAfter(time.span(MILLIS, SECONDS));
  }

  /** Flips a bit in a table's header or first cells, or in a slot's counters or first entries. */
  private void flipBit(Host host) {
    host.damaged();
    if (host.table != null && time.chance(0.5)) {

      flip(
          host.table.memory,
          time.chance(0.5)
              ? time.random.nextLong(8, 160)
              : amongCells(host.table.memory, time.random.nextLong(-8, 64)));
    } else if (!host.slots.isEmpty()) {
      long offset =
          time.chance(0.5) ? time.random.nextLong(8, 144) : time.random.nextLong(1024, 1072);
      flip(time.pick(host.slots).memory(), offset);
    }
  }

  /**
   * The apps' cells, then the first record of a word that has spilled, and then the first words.
   */
  private static long amongCells(Memory table, long index) {
    long recordBytes = 4L * PackedWords.CELLS;
    return index < recordBytes
        ? TableLayout.offset(0) + index
        : TableLayout.firstWord(table.byteSize()) + index - recordBytes;
  }

  private void putBackTable(Host host, long ageNanos) {
    if (host.table != null) {
      putBack(host, host.table.memory, ageNanos);
    }
  }

  private void putBackSlot(Host host, long ageNanos) {
    if (!host.slots.isEmpty()) {
      putBack(host, time.pick(host.slots).memory(), ageNanos);
    }
  }

  /** Copies a file now, and later overwrites it in place with that copy. */
  private void putBack(Host host, Memory memory, long ageNanos) {
    byte[] copy = memory.toArray();
    time.after(
        ageNanos,
        () -> {
          time.trace(() -> "puts back a file of " + memory.byteSize() + " bytes");
          host.damaged();
          memory.setBytes(0, copy);
        });
  }

  private void flip(Memory memory, long offset) {
    time.trace(() -> "flips a bit at " + offset + " of " + memory.byteSize());
    byte[] flipped = memory.getBytes(offset, 1);
    flipped[0] ^= (byte) (1 << time.random.nextInt(8));
    memory.setBytes(offset, flipped);
  }
}
