package io.fenceline.guard.internal.core;

import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Storage;
import java.io.IOException;
import java.util.function.LongConsumer;

/** A file that is to be a guard's next side lane, once the agent has taken it. One at a time. */
public final class OfferedLane {
  final GuardEntries entries;
  final long id;
  private final Memory memory;

  /** Fills in what the agent sent as a new slot. */
  public OfferedLane(
      GuardCore guard, Memory memory, Storage storage, LongConsumer lengthen, long id)
      throws IOException {
    this.memory = memory;
    this.id = id;
    entries = new GuardEntries(memory, storage, lengthen, id, SlotLayout.LANE_ENTRIES);
    guard.slot().bind(memory, id);
  }

  /** Using it sooner would be safe, but would have the agent take the slot for damaged. */
  public boolean isTaken() {
    return SlotLayout.agentKnowsLanes(memory, id);
  }
}
