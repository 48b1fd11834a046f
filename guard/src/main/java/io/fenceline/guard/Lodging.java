package io.fenceline.guard;

import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.SharedMemory;
import java.io.IOException;

/** What a guard has from its host's agent: the table, and a slot that is still empty. */
interface Lodging extends AutoCloseable {
  /** Throws {@code NoSuchFileException} or {@code ConnectException} while there is no agent. */
  static Lodging find(HostDirectory directory) throws IOException {
    return FileLodging.isNeeded(directory)
        ? FileLodging.open(directory)
        : MemoryLodging.open(directory);
  }

  SharedMemory table();

  SharedMemory slot();

  long slotId();

  /** Called once the slot is filled in. */
  default void announce() throws IOException {}

  /** Whether no agent will ever lease to the slot, as when its generation is over. */
  boolean isDismissed(long generation);

  /** Passes the host's memory on, if an agent has started and is waiting for it. */
  default void bequeath() {}

  @Override
  void close();
}
