package io.fenceline.agent.core;

import io.fenceline.agent.shm.AgentSlot;
import java.util.List;

/** The host's guards, as the agent reaches them. */
public interface Slots {
  /** The slots that have appeared since the last call. */
  List<Found> discover();

  /** Why some slot cannot be read, or empty. */
  default String trouble() {
    return "";
  }

  /** One guard's slot. */
  interface Found {
    long id();

    AgentSlot slot();

    /** Has the guard acknowledge, ask for a lease if one is offered, and abort what is stale. */
    void wake();

    /** True only if the guard's process will never run again. */
    boolean hasExited();

    /** Removes the slot for good. A guard that still lives registers again with a new one. */
    void remove();
  }
}
