package io.fenceline.agent;

import io.fenceline.agent.core.Slots;
import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Descriptor.Access;
import io.fenceline.guard.internal.linux.LocalSocket;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.GenerationFile;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.WakeFutex;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The slots of one generation. The listener's thread makes them, and the agent's does the rest. */
final class SharedSlots implements Slots, AutoCloseable {
  static final int MAX_SLOTS = 8_192;

  /** No number of guards may keep the agent from dialling the log, or the next from starting. */
  private static final int SPARE_DESCRIPTORS = 64;

  private static final Logger LOG = LoggerFactory.getLogger(SharedSlots.class);

  private final SharedTable table;
  private final GenerationFile generationFile;
  private final FdStore fdStore;
  private final SecureRandom ids = new SecureRandom();
  private final Set<Slot> all = ConcurrentHashMap.newKeySet();

  /** Those of all that the core has not been given yet. */
  private final Queue<Slot> undiscovered = new ConcurrentLinkedQueue<>();

  /** Those that the core has been given, by their ids. */
  private final Map<Long, Filled> given = new HashMap<>();

  private final AtomicBoolean fdStoreIsStale = new AtomicBoolean(true);
  private volatile String listenerError = "";
  private String fdStoreError = "";

  SharedSlots(SharedTable table, FdStore fdStore) {
    this.table = table;
    this.fdStore = fdStore;
    generationFile = table.generationFile();
  }

  /** Takes over an earlier agent's slots. Those of another generation are dropped when read. */
  void adopt(Map<String, Descriptor> kept) throws IOException {
    for (Map.Entry<String, Descriptor> each : kept.entrySet()) {
      if (each.getKey().startsWith(FdBundle.SLOT_LABEL)) {
        Slot slot = new Slot(FdBundle.slotId(each.getKey()), each.getValue());
        // At once, so that a restart needs no more descriptors than serving did.
        each.getValue().close();
        if (GenerationFile.isDismissed(slot.shared.memory())) {
          slot.close();
        } else {
          generationFile.admit(slot.shared.memory());
          add(slot);
        }
      }
    }
  }

  /** Makes a slot for whoever has connected. If there can be none, the guard tries again. */
  void serveGuard(LocalSocket guard) {
    long id = ids.nextLong();
    try (Descriptor fresh = Descriptor.anonymous(FdBundle.label(FdBundle.SLOT_LABEL, id));
        Descriptor readOnly = table.handle.reopen(Access.READ)) {
      if (all.size() >= MAX_SLOTS) {
        throw new IOException("a host may have " + MAX_SLOTS + " at most");
      }
      // The lock travels with the descriptor, and goes when the guard's process does.
      fresh.tryLock();
      Slot slot = new Slot(id, fresh);
      if (slot.handle.numbersAbove() < SPARE_DESCRIPTORS) {
        slot.close();
        throw new IOException("the agent has too few file descriptors left; raise its ulimit -n");
      }
      generationFile.admit(slot.shared.memory());
      if (new FdBundle(fdStore.descriptor(), readOnly, fresh).sendTo(guard)) {
        add(slot);
      } else {
        slot.close();
      }
      listenerError = "";
    } catch (IOException e) {
      listenerError = "cannot serve a component: " + e.getMessage();
    }
  }

  private void add(Slot slot) {
    all.add(slot);
    undiscovered.add(slot);
    fdStoreIsStale.set(true);
  }

  @Override
  public List<Found> discover() {
    List<Found> found = new ArrayList<>();
    List<Slot> lanes = new ArrayList<>();
    for (Slot slot : List.copyOf(undiscovered)) {
      // In this order, since a guard may fill its slot in and then exit.
      boolean exited = slot.hasExited();
      if (AgentSlot.isFilledIn(slot.shared.memory())) {
        undiscovered.remove(slot);
        if (AgentSlot.isLane(slot.shared.memory())) {
          lanes.add(slot);
        } else {
          read(slot, found);
        }
      } else if (exited) {
        undiscovered.remove(slot);
        slot.remove();
      }
    }
    lanes.sort(Comparator.comparingInt(Slot::laneNumber));
    lanes.forEach(this::addLane);
    updateFdStore();
    return found;
  }

  private void addLane(Slot lane) {
    Memory memory = lane.shared.memory();
    Filled owner = given.get(AgentSlot.slotOf(memory));
    try {
      if (owner == null) {
        throw new DamagedFileException("its slot has gone");
      }
      owner.slot.addLane(memory, lane.shared::length, lane.id);
      Slot replaced = owner.home.lanes.put(lane.laneNumber(), lane);
      if (replaced != null) {
        replaced.remove();
      }
    } catch (DamagedFileException e) {
      LOG.info("Dropping a lane: {}", e.getMessage());
      lane.remove();
    }
  }

  private void read(Slot slot, List<Found> found) {
    try {
      SharedMemory shared = slot.shared;
      shared.memory().compareAndSetLong(SlotLayout.LANE_KEY, 0, ids.nextLong());
      var contents =
          new AgentSlot(shared.memory(), shared::length, slot.id, generationFile.generation());
      Filled filled = new Filled(slot, contents);
      found.add(filled);
      given.put(slot.id, filled);
    } catch (IOException e) {
      LOG.info("Dropping a slot: {}", e.getMessage());
      if (!(e instanceof DamagedFileException)) {
        listenerError = "a component needs this release's guard: " + e.getMessage();
      }
      slot.remove();
    }
  }

  void updateFdStore() {
    if (fdStoreIsStale.getAndSet(false) || !fdStoreError.isEmpty()) {
      List<Descriptor> handles = new ArrayList<>(List.of(table.handle));
      all.forEach(slot -> handles.add(slot.handle));
      fdStoreError =
          fdStore.store(handles) ? "" : "the next agent would miss some slots; raise ulimit -n";
    }
  }

  void wakeAll() {
    all.forEach(slot -> slot.futex.wake());
  }

  @Override
  public String trouble() {
    return listenerError.isEmpty() ? fdStoreError : listenerError;
  }

  /** Only once the listener is closed. The slots stay open in the fd store. */
  @Override
  public void close() {
    all.forEach(Slot::close);
    all.clear();
  }

  private final class Slot {
    final long id;
    final SharedMemory shared;
    final Descriptor handle;
    final WakeFutex futex;

    /** Its side lanes, by their numbers. */
    final Map<Integer, Slot> lanes = new HashMap<>();

    Slot(long id, Descriptor source) throws IOException {
      this.id = id;
      shared = new SharedMemory(source.reopen(Access.WRITE), SlotLayout.MAPPED_BYTES, true);
      futex = new WakeFutex(shared.memory());
      try {
        shared.allocate(0, SlotLayout.FIRST_BYTES);
        handle = source.reopen(Access.NONE);
      } catch (IOException e) {
        shared.close();
        throw e;
      }
    }

    /** The lock goes when the guard's process does, in whichever PID namespace it ran. */
    boolean hasExited() {
      return shared.descriptor().tryLock();
    }

    int laneNumber() {
      return AgentSlot.numberOf(shared.memory(), id);
    }

    void remove() {
      lanes.values().forEach(Slot::remove);
      lanes.clear();
      given.remove(id);
      GenerationFile.dismiss(shared.memory());
      all.remove(this);
      fdStoreIsStale.set(true);
      close();
    }

    void close() {
      handle.close();
      shared.close();
    }
  }

  private record Filled(Slot home, AgentSlot slot) implements Found {
    @Override
    public long id() {
      return home.id;
    }

    @Override
    public void wake() {
      home.futex.wake();
    }

    @Override
    public boolean hasExited() {
      return home.hasExited();
    }

    @Override
    public void remove() {
      home.remove();
    }
  }
}
