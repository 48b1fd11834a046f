package io.fenceline.agent;

import io.fenceline.agent.core.Slots;
import io.fenceline.guard.host.AgentSlot;
import io.fenceline.guard.host.Bell;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.Descriptor;
import io.fenceline.guard.host.Descriptor.Access;
import io.fenceline.guard.host.Handout;
import io.fenceline.guard.host.LocalSocket;
import io.fenceline.guard.host.Notice;
import io.fenceline.guard.host.SharedMemory;
import io.fenceline.guard.host.SlotLayout;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The slots of one generation. The door's thread makes them, and the agent's does the rest. */
final class SharedSlots implements Slots, AutoCloseable {
  static final int MAX_SLOTS = 8_192;

  /** No number of guards may keep the agent from dialling the log, or the next from starting. */
  private static final int SPARE_DESCRIPTORS = 64;

  private static final Logger LOG = LoggerFactory.getLogger(SharedSlots.class);

  private final SharedTable table;
  private final Notice notice;
  private final Vault vault;
  private final SecureRandom ids = new SecureRandom();
  private final Set<Slot> all = ConcurrentHashMap.newKeySet();

  /** Those of all that the core has not been given yet. */
  private final Queue<Slot> undiscovered = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean vaultIsStale = new AtomicBoolean(true);
  private volatile String doorTrouble = "";
  private String vaultTrouble = "";

  SharedSlots(SharedTable table, Vault vault) {
    this.table = table;
    this.vault = vault;
    notice = table.notice();
  }

  /** Takes over an earlier agent's slots. Those of another generation are dropped when read. */
  void adopt(Map<String, Descriptor> kept) throws IOException {
    for (Map.Entry<String, Descriptor> each : kept.entrySet()) {
      if (each.getKey().startsWith(Handout.SLOT_LABEL)) {
        Slot slot = new Slot(Handout.slotId(each.getKey()), each.getValue());
        // At once, so that a restart needs no more descriptors than serving did.
        each.getValue().close();
        if (Notice.isDismissed(slot.shared.memory())) {
          slot.close();
        } else {
          notice.admit(slot.shared.memory());
          add(slot);
        }
      }
    }
  }

  /** Makes a slot for whoever has connected. If there can be none, the guard tries again. */
  void welcome(LocalSocket guard) {
    long id = ids.nextLong();
    try (Descriptor fresh = Descriptor.anonymous(Handout.label(Handout.SLOT_LABEL, id));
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
      notice.admit(slot.shared.memory());
      if (new Handout(vault.descriptor(), readOnly, fresh).sendTo(guard)) {
        add(slot);
      } else {
        slot.close();
      }
      doorTrouble = "";
    } catch (IOException e) {
      doorTrouble = "cannot serve a component: " + e.getMessage();
    }
  }

  private void add(Slot slot) {
    all.add(slot);
    undiscovered.add(slot);
    vaultIsStale.set(true);
  }

  @Override
  public List<Found> discover() {
    List<Found> found = new ArrayList<>();
    for (Slot slot : List.copyOf(undiscovered)) {
      // In this order, since a guard may fill its slot in and then exit.
      boolean exited = slot.hasExited();
      if (AgentSlot.isFilledIn(slot.shared.memory())) {
        undiscovered.remove(slot);
        read(slot, found);
      } else if (exited) {
        undiscovered.remove(slot);
        slot.remove();
      }
    }
    updateVault();
    return found;
  }

  private void read(Slot slot, List<Found> found) {
    try {
      SharedMemory shared = slot.shared;
      var contents = new AgentSlot(shared.memory(), shared::length, slot.id, notice.generation());
      found.add(new Filled(slot, contents));
    } catch (IOException e) {
      LOG.info("Dropping a slot: {}", e.getMessage());
      if (!(e instanceof DamagedFileException)) {
        doorTrouble = "a component needs this release's guard: " + e.getMessage();
      }
      slot.remove();
    }
  }

  void updateVault() {
    if (vaultIsStale.getAndSet(false) || !vaultTrouble.isEmpty()) {
      List<Descriptor> handles = new ArrayList<>(List.of(table.handle));
      all.forEach(slot -> handles.add(slot.handle));
      vaultTrouble =
          vault.store(handles) ? "" : "the next agent would miss some slots; raise ulimit -n";
    }
  }

  void wakeAll() {
    all.forEach(slot -> slot.bell.ring());
  }

  @Override
  public String trouble() {
    return doorTrouble.isEmpty() ? vaultTrouble : doorTrouble;
  }

  /** Only once the door is closed. The slots live on in the vault. */
  @Override
  public void close() {
    all.forEach(Slot::close);
    all.clear();
  }

  private final class Slot {
    final long id;
    final SharedMemory shared;
    final Descriptor handle;
    final Bell bell;

    Slot(long id, Descriptor source) throws IOException {
      this.id = id;
      shared = new SharedMemory(source.reopen(Access.WRITE), SlotLayout.MAPPED_BYTES, true);
      bell = new Bell(shared.memory());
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

    void remove() {
      Notice.dismiss(shared.memory());
      all.remove(this);
      vaultIsStale.set(true);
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
      home.bell.ring();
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
