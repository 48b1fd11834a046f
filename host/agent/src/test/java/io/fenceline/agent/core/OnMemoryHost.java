package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;

import io.fenceline.agent.FakeLog;
import io.fenceline.agent.Pace;
import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.Clock;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.GuardCore;
import io.fenceline.guard.internal.core.GuardSlot;
import io.fenceline.guard.internal.core.KillTimer;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Storage;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** An agent, its guards and three log nodes in one thread, in steps of a virtual millisecond. */
abstract class OnMemoryHost {
  static final int GRANTS = 100_000;
  static final int NODES = 3;

  private static final Storage ANY_SIZE = (_, _) -> {};

  long hostNanos;
  long logNanos;
  double hostRate = 1;
  final Clock clock = clockOf(() -> hostNanos);

  /** How far ahead the clocks of new guards are, as in another time namespace. */
  long guardsAheadNanos;

  /** The revision that new guards say their slots have. */
  int guardsRevision = SlotLayout.LATEST_REVISION;

  final FakeLog log = new FakeLog(clockOf(() -> logNanos), 3_500, GRANTS);

  /** Messages that fail these tests are lost; those to the agent are kept in {@link #withheld}. */
  BiPredicate<Integer, ToAgent> inbound = (_, _) -> true;

  BiPredicate<Integer, FromAgent> outbound = (_, _) -> true;
  BiConsumer<Integer, NodeState.Builder> nodeStates = (_, _) -> {};
  final List<ToAgent> withheld = new ArrayList<>();
  final List<Component> components = new ArrayList<>();

  /** The connections that the agent has ended in this step. */
  final List<Integer> closing = new ArrayList<>();

  /** How often the agent has woken with nothing to read. */
  int timerTicks;

  TableWriter table;
  AgentCore agent;

  final Memory memory = Memory.allocate(TableLayout.bytesFor(GRANTS));
  private final Deque<Map.Entry<Integer, ToAgent>> arriving = new ArrayDeque<>();
  private int discovered;
  private int slotIds;
  private long tickAtNanos;
  private boolean asleep;

  @BeforeEach
  void start() throws IOException {
    start(TableWriter.create(memory, ANY_SIZE, 42));
  }

  void restartAgent() throws IOException {
    start(TableWriter.adopt(memory, ANY_SIZE));
  }

  private void start(TableWriter writer) {
    table = writer;
    discovered = 0;
    arriving.clear();
    agent =
        new AgentCore(
            table, new MemorySlots(), new MemoryLinks(), 0, NODES, clock, Pace.DEFAULT, "");
  }

  void deliver(int node, ToAgent message) {
    arriving.add(Map.entry(node, message));
  }

  void run(int millis) throws IOException {
    for (int i = 0; i < millis; i++) {
      for (int node = 0; node < NODES && logNanos % (200 * MILLIS) == 0; node++) {
        NodeState.Builder state = log.state().setNode("n" + node).setPreferred(node == 0);
        nodeStates.accept(node, state);
        deliver(node, ToAgent.newBuilder().setNodeState(state).build());
      }
      boolean heard = !arriving.isEmpty();
      while (!arriving.isEmpty()) {
        var next = arriving.remove();
        if (inbound.test(next.getKey(), next.getValue())) {
          agent.received(next.getKey(), next.getValue());
        } else {
          withheld.add(next.getValue());
        }
      }
      closing.forEach(agent::disconnected);
      closing.clear();
      if (heard || hostNanos >= tickAtNanos) {
        timerTicks += heard || !asleep ? 0 : 1;
        tickAtNanos = hostNanos + agent.tick();
        asleep = tickAtNanos > hostNanos;
      }
      components.forEach(Component::step);
      logNanos += MILLIS;
      hostNanos += (long) (MILLIS * hostRate);
    }
  }

  /** Adds a guard, and runs until it is in the roster. */
  Component enrolled() throws IOException {
    Component component = new Component();
    run(300);
    component.number = log.components().getLast();
    return component;
  }

  static Clock clockOf(LongSupplier nanos) {
    return new Clock() {
      @Override
      public long bootNanos() {
        return nanos.getAsLong();
      }

      @Override
      public long wallMicros() {
        throw new AssertionError("a host must not read the wall clock");
      }

      @Override
      public long kernelNanosAt(long bootNanos) {
        return bootNanos;
      }
    };
  }

  private final class MemoryLinks implements Outbox {
    @Override
    public void send(int node, FromAgent message) {
      if (outbound.test(node, message)) {
        log.receive(agent.hello().getHello(), message, reply -> deliver(node, reply));
      }
    }

    @Override
    public void hangUp(int node) {
      closing.add(node);
    }
  }

  private final class MemorySlots implements Slots {
    @Override
    public List<Found> discover() {
      List<Found> found = List.copyOf(components.subList(discovered, components.size()));
      discovered = components.size();
      return found;
    }
  }

  final class Component implements Slots.Found, KillTimer {
    final Memory slotMemory = Memory.allocate(SlotLayout.MAPPED_BYTES);
    final GuardCore guard;
    int number;
    boolean paused;
    boolean exited;
    boolean removed;
    int wakeCount;

    private final long id = ++slotIds;
    private final AtomicLong length = new AtomicLong();
    private final AgentSlot slot;
    private long killAtNanos = Long.MAX_VALUE;
    private final long aheadNanos = guardsAheadNanos;
    private long wakeAtNanos;
    private int wakeCountSeen;
    private boolean inexact;

    Component() throws IOException {
      GuardOptions options = GuardOptions.of(Path.of(""), "c" + id, "test", "tests");
      GuardSlot own = new GuardSlot(slotMemory, ANY_SIZE, this::lengthen, id, 42, options);
      Clock ahead = clockOf(() -> hostNanos + aheadNanos);
      guard = new GuardCore(table.table(), own, this, ahead, options.abortLead(), Runnable::run);
      CheckedWords.write(slotMemory, SlotLayout.REVISION, id, guardsRevision);
      slot = new AgentSlot(slotMemory, length::get, id, 42);
      components.add(this);
    }

    /** From now on the length is inexact, as that of a busy guard of release 0.2.0 is. */
    void stopTellingTheKernel() {
      inexact = true;
      length.decrementAndGet();
    }

    private void lengthen(long bytes) {
      if (!inexact) {
        length.set(bytes);
      }
    }

    Permit begin(int grant) throws Refused {
      return guard.tryBegin(List.of(log.ticket(grant)), EffectOptions.DEFAULT.withAbort(() -> {}));
    }

    Permit begin(IntStream grants) throws Refused {
      List<Ticket> tickets = grants.mapToObj(log::ticket).toList();
      return guard.tryBegin(tickets, EffectOptions.DEFAULT.withAbort(() -> {}));
    }

    boolean hasLease() {
      return guard.hasRoom(EffectOptions.DEFAULT);
    }

    FakeLog.Outcome outcome(long revoke) {
      return log.outcome(number, revoke);
    }

    FakeLog.Outcome receipt(long revoke) {
      return log.receipt(number, revoke);
    }

    private void step() {
      exited |= hostNanos + aheadNanos >= killAtNanos;
      if (!paused && !exited && (wakeCountSeen != wakeCount || hostNanos >= wakeAtNanos)) {
        wakeCountSeen = wakeCount;
        wakeAtNanos = hostNanos + guard.wake();
      }
    }

    @Override
    public long id() {
      return id;
    }

    @Override
    public AgentSlot slot() {
      return slot;
    }

    @Override
    public void wake() {
      wakeCount++;
    }

    @Override
    public boolean hasExited() {
      return exited;
    }

    @Override
    public void remove() {
      removed = true;
    }

    @Override
    public void arm(long deadlineNanos) {
      killAtNanos = deadlineNanos;
    }

    @Override
    public void disarm() {
      killAtNanos = Long.MAX_VALUE;
    }
  }
}
