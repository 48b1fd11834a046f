package io.fenceline.guard;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.LocalSocket;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.GenerationFile;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.util.List;

/**
 * A table and a slot that the agent sent, with the fd store that carries them to the next agent.
 *
 * @param generationLock tells an agent that starts that someone has the fd store
 */
record GuardMapping(
    HostDirectory directory,
    SharedMemory table,
    SharedMemory slot,
    long slotId,
    Descriptor fdStore,
    Descriptor generationLock)
    implements AutoCloseable {

  /** Throws {@code ConnectException} while there is no agent. */
  static GuardMapping open(HostDirectory directory) throws IOException {
    // For its errors alone: a directory that this user may not enter, or a later format.
    GenerationFile.read(directory.generationFile());
    FdBundle bundle = FdBundle.fetch(directory);
    if (bundle == null) {
      throw new ConnectException(
          "no agent has set up %s, or it does not answer".formatted(directory.root()));
    }
    SharedMemory table = null;
    SharedMemory slot = null;
    try {
      long id = FdBundle.slotId(bundle.slot().label());
      table = new SharedMemory(bundle.table(), TableLayout.MAPPED_BYTES, false);
      // The mapping is all that a reader needs.
      bundle.table().close();
      slot = new SharedMemory(bundle.slot(), SlotLayout.MAPPED_BYTES, true);
      return new GuardMapping(
          directory, table, slot, id, bundle.fdStore(), lockGenerationFile(directory));
    } catch (IOException e) {
      try (bundle;
          var unused = table;
          var ignored = slot) {
        throw e;
      }
    }
  }

  private static Descriptor lockGenerationFile(HostDirectory directory) throws IOException {
    Descriptor generationFile = Descriptor.open(directory.generationFile(), Descriptor.Access.READ);
    generationFile.tryLockShared();
    return generationFile;
  }

  /** Whether no agent will ever lease to the slot, as when its generation is over. */
  boolean isDismissed(long generation) {
    try {
      GenerationFile generationFile = GenerationFile.read(directory.generationFile());
      return generationFile != null && generationFile.dismisses(generation, slot.memory());
    } catch (IOException laterFormat) {
      return true;
    }
  }

  /** Passes the host's memory on, if an agent has started and is waiting for it. */
  void sendFdStore() {
    if (Files.isWritable(directory.successor())) {
      try (LocalSocket successor = LocalSocket.connect(directory.successor())) {
        if (successor != null) {
          successor.send(List.of(fdStore));
        }
      } catch (IOException e) {
        // It is tried again shortly, and by every other guard.
      }
    }
  }

  @Override
  public void close() {
    slot.close();
    table.close();
    fdStore.close();
    generationLock.close();
  }
}
