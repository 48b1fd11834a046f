package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MICROS;
import static io.fenceline.sim.Timeline.MILLIS;

import io.fenceline.agent.Pace;
import io.fenceline.agent.core.AgentCore;
import io.fenceline.agent.core.Outbox;
import io.fenceline.agent.core.Slots;
import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.sim.Host.SlotFile;
import io.fenceline.sim.Host.TableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** One run of an agent: the product's core, with files and sockets that the simulator owns. */
final class AgentRun implements Slots, Outbox, Connection.Child {
  /** Something to tell the core. */
  interface Input {
    void into(AgentCore core) throws IOException;
  }

  final Host host;
  final Program program;
  private final Timeline time;
  private final Truth truth;
  private final TableFile file;
  private final TableWriter table;
  final AgentCore core;
  private final Connections connections;
  private final List<SlotFile> opened = new ArrayList<>();
  private final Map<Long, AgentSlot> byId = new HashMap<>();
  private long timerNanos = Long.MAX_VALUE;
  private long downNanos;
  private int hangUps;

  AgentRun(Host host, World world) {
    this.host = host;
    time = world.time;
    truth = world.truth;
    host.excuse.agentStarted(time.now());
    program = new Program(host + "'s agent", host.machine, time);
    try {
      table = openTable();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    file = Objects.requireNonNull(host.table);
    core =
        new AgentCore(
            table,
            this,
            this,
            world.parentsOf(host).size() - world.consensus.nodes.size(),
            world.consensus.nodes.size(),
            program,
            Pace.DEFAULT,
            world.siteOf(host.machine));
    connections = new Connections(world, this, world.dialledBy(host));
  }

  void input(Input input) {
    program.run(() -> {
      try {
        input.into(core);
        tickIn(core.tick());
        if (core.hasStopped()) {
          host.restartAgentAfter(downNanos);
        }
      } catch (DamagedFileException e) {
        retireTable(e);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /** Stops in order. The next run starts so long after this one has ended. */
  void stopFor(long nanos) {
    downNanos = nanos;
    input(running -> running.stop(() -> false));
  }

  /** The same beside a waiting standby, which takes so long to serve. */
  void handOverIn(long nanos) {
    downNanos = nanos;
    input(running -> running.stop(() -> true));
  }

  /** The same after a drain. */
  void drainFor(long nanos) {
    downNanos = nanos;
    input(running -> running.drain(false));
  }

  String complaint() {
    return core.status().trouble();
  }

  void kill() {
    program.kill();
    dropConnections();
  }

  void dropConnections() {
    connections.hangUpAll();
  }

  @Override
  public List<Found> discover() {
    List<Found> found = new ArrayList<>();
    for (SlotFile slot : List.copyOf(host.slots)) {
      try {
        if (!opened.contains(slot)) {
          long generation = table.table().generation();
          AgentSlot contents = slot.open(generation);
          found.add(new Opened(slot, contents));
          byId.put(slot.id(), contents);
          opened.add(slot);
        }
      } catch (IOException _) {
        host.slots.remove(slot);
      }
    }
    List.copyOf(host.lanes).stream().filter(lane -> !opened.contains(lane)).forEach(this::addLane);
    return found;
  }

  private void addLane(SlotFile lane) {
    opened.add(lane);
    AgentSlot owner = byId.get(AgentSlot.slotOf(lane.memory()));
    try {
      if (owner != null) {
        owner.addLane(lane.memory(), lane.length()::get, lane.id());
      }
    } catch (IOException _) {
      host.lanes.remove(lane);
    }
  }

  private TableWriter openTable() throws IOException {
    try {
      if (host.table != null) {
        return TableWriter.adopt(host.table.memory, (_, _) -> {});
      }
    } catch (DamagedFileException e) {
      time.trace(() -> host + " builds its table anew: " + e.getMessage());
    }
    host.table = host.newTable();
    return TableWriter.create(host.table.memory, (_, _) -> {}, time.random.nextLong());
  }

  private void retireTable(DamagedFileException cause) {
    time.trace(() -> host + " retires its table: " + cause.getMessage());
    if (!host.wasDamagedBy(time.now())) {
      throw new UncheckedIOException(cause);
    }
    host.table = null;
    table.setState(Table.State.RETIRED);
    opened.forEach(slot -> slot.futex().run());
    host.restartAgentAfter(0);
  }

  /** Timers fire somewhat late, as on a busy machine. */
  private void tickIn(long nanos) {
    long dueNanos = time.now() + nanos + time.span(50 * MICROS, 4 * MILLIS);
    if (time.now() + nanos + 4 * MILLIS < timerNanos) {
      timerNanos = dueNanos;
      program.after(dueNanos - time.now(), () -> onTimer(dueNanos));
    }
  }

  private void onTimer(long dueNanos) {
    if (dueNanos == timerNanos) {
      timerNanos = Long.MAX_VALUE;
      input(_ -> {});
    }
  }

  @Override
  public void hangUp(int node) {
    hangUps++;
    connections.hangUp(node);
  }

  @Override
  public void send(int node, FromAgent message) {
    file.position.reached(table.position(), time.now());
    program.mayBeHeldUp();
    connections.send(node, message);
  }

  @Override
  public Program program() {
    return program;
  }

  @Override
  public String certified() {
    return host.certified;
  }

  @Override
  public FromAgent hello() {
    return core.hello();
  }

  @Override
  public void received(int parent, ToAgent message, BooleanSupplier wanted) {
    input(running -> {
      if (wanted.getAsBoolean()) {
        long before = table.position();
        int hangUpsBefore = hangUps;
        running.received(parent, message);
        long offered = message.getTablePart().getPosition();
        if (message.hasLease()) {
          host.excuse.leased(message.getLease().getPosition(), before, time.now());
        } else if (hangUps > hangUpsBefore
            && complaint().contains("lifts a hold")
            && truth.closedAHoldBetween(before, offered)) {
          host.excuse.refusedTable(offered, time.now());
        }
      }
    });
  }

  @Override
  public void disconnected(int parent) {
    input(running -> running.disconnected(parent));
  }

  @Override
  public long holdBackNanos(ToAgent message) {
    return host.holdBackNanos.applyAsLong(message);
  }

  private final class Opened implements Found {
    private final SlotFile slotFile;
    private final AgentSlot slot;

    Opened(SlotFile slotFile, AgentSlot slot) {
      this.slotFile = slotFile;
      this.slot = slot;
    }

    @Override
    public long id() {
      return slotFile.id();
    }

    @Override
    public AgentSlot slot() {
      program.mayBeHeldUp();
      return slot;
    }

    @Override
    public void wake() {
      slotFile.futex().run();
      program.mayBeHeldUp();
    }

    @Override
    public boolean hasExited() {
      return !slotFile.owner().alive();
    }

    @Override
    public void remove() {
      host.slots.remove(slotFile);
    }
  }
}
