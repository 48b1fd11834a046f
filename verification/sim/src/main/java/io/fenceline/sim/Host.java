package io.fenceline.sim;

import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A machine of the fleet: its agent, its workers, and the directory that they share. */
final class Host {
  static final int MOST_GRANTS = 256;

  /** One generation of the table. */
  static final class TableFile {
    private static final long BYTES = TableLayout.bytesFor(MOST_GRANTS);

    final Memory memory;
    final Milestones position = new Milestones();

    TableFile() {
      this(Memory.allocate(BYTES));
    }

    private TableFile(Memory memory) {
      this.memory = memory;
    }

    /** It takes only the pages that are used, and one open file until the process ends. */
    static TableFile sparse() throws IOException {
      SharedMemory file = new SharedMemory(Descriptor.anonymous("table"), BYTES, true);
      file.lengthen(BYTES);
      return new TableFile(file.memory());
    }
  }

  /** One guard's slot. The kernel holds a lock on it while its owner lives. */
  record SlotFile(long id, Memory memory, AtomicLong length, Program owner, Runnable futex) {
    static SlotFile create(long id, Program owner, Runnable futex) {
      // A real slot grows when a guard has more tickets open than its first part holds.
      Memory memory = Memory.allocate(8 * SlotLayout.FIRST_BYTES);
      return new SlotFile(id, memory, new AtomicLong(), owner, futex);
    }

    /** The kernel shortens it for nobody. */
    void lengthen(long bytes) {
      owner.mayBeHeldUp();
      length.accumulateAndGet(bytes, Math::max);
    }

    AgentSlot open(long generation) throws IOException {
      return new AgentSlot(memory, length::get, id, generation);
    }
  }

  final Machine machine;
  final List<SlotFile> slots = new ArrayList<>();
  final List<SlotFile> lanes = new ArrayList<>();
  final List<Worker> workers = new ArrayList<>();
  @Nullable TableFile table;

  /** How long to hold back a message for the agent, while later ones overtake it. */
  ToLongFunction<ToAgent> holdBackNanos = _ -> 0;

  final TableExcuse excuse;

  /** The name in its certificate. Two hosts may have been given the same one. */
  String certified;

  /**
   * When a fault first damaged one of its files. An agent that finds damage earlier has caused it.
   */
  private long damagedNanos = Long.MAX_VALUE;

  private final World world;
  private final List<AgentRun> earlierAgents = new ArrayList<>();
  private AgentRun agent;

  Host(String name, World world) {
    this.world = world;
    certified = name;
    machine = new Machine(name, world.time);
    excuse = new TableExcuse(world.terms);
    agent = new AgentRun(this, world);
  }

  /** Thousands of whole tables would take tens of gigabytes. */
  TableFile newTable() throws IOException {
    return world.wide ? TableFile.sparse() : new TableFile();
  }

  /** The latest run, which may have been killed. */
  AgentRun agent() {
    return agent;
  }

  /** A fault damages one of its files now. */
  void damaged() {
    damagedNanos = Math.min(damagedNanos, world.time.now());
  }

  boolean wasDamagedBy(long nanos) {
    return damagedNanos <= nanos;
  }

  boolean lostItsAgentBetween(long fromNanos, long untilNanos) {
    return earlierAgents.stream()
        .map(run -> run.program.diedNanos())
        .anyMatch(died -> fromNanos <= died && died <= untilNanos);
  }

  /** The workers that are alive. */
  List<Worker> living() {
    return workers.stream().filter(worker -> worker.program.alive()).toList();
  }

  Worker addWorker() {
    Worker worker = new Worker(machine.name + "w" + workers.size(), this, world);
    workers.add(worker);
    return worker;
  }

  void restartAgentAfter(long nanos) {
    AgentRun old = agent;
    old.kill();
    earlierAgents.add(old);
    world.time.after(nanos, () -> agent = agent.equals(old) ? new AgentRun(this, world) : agent);
  }

  /** Everything on it dies, and its table is of no use afterwards. */
  void reboot(long downNanos) {
    living().forEach(worker -> worker.replaceAfter(downNanos));
    restartAgentAfter(downNanos);
    table = null;
  }

  /** Its processes stop, and its boot clock runs on. */
  void suspend(long nanos) {
    agent.program.pause(nanos);
    living().forEach(worker -> worker.program.pause(nanos));
  }

  @Override
  public String toString() {
    return machine.name;
  }
}
