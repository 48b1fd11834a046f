package io.fenceline.guard;

import io.fenceline.guard.host.Descriptor;
import io.fenceline.guard.host.Handout;
import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.LocalSocket;
import io.fenceline.guard.host.Notice;
import io.fenceline.guard.host.SharedMemory;
import io.fenceline.guard.host.SlotLayout;
import io.fenceline.guard.host.TableLayout;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.util.List;

/**
 * A table and a slot that the agent sent, with the vault that carries them to the next agent.
 *
 * @param noticeLock tells an agent that starts that someone has the vault
 */
record Lodging(
    HostDirectory directory,
    SharedMemory table,
    SharedMemory slot,
    long slotId,
    Descriptor vault,
    Descriptor noticeLock)
    implements AutoCloseable {

  /** Throws {@code ConnectException} while there is no agent. */
  static Lodging open(HostDirectory directory) throws IOException {
    // For its errors alone: a directory that this user may not enter, or a later format.
    Notice.read(directory.notice());
    Handout handout = Handout.fetch(directory);
    if (handout == null) {
      throw new ConnectException(
          Notice.isOldTable(directory.notice())
              ? "the table in %s has format version 1, and this release reads only version 2; upgrade the host's agent"
                  .formatted(directory.root())
              : "no agent has set up %s, or it does not answer".formatted(directory.root()));
    }
    SharedMemory table = null;
    SharedMemory slot = null;
    try {
      long id = Handout.slotId(handout.slot().label());
      table = new SharedMemory(handout.table(), TableLayout.MAPPED_BYTES, false);
      // The mapping is all that a reader needs.
      handout.table().close();
      slot = new SharedMemory(handout.slot(), SlotLayout.MAPPED_BYTES, true);
      return new Lodging(directory, table, slot, id, handout.vault(), lockNotice(directory));
    } catch (IOException e) {
      try (handout;
          var unused = table;
          var ignored = slot) {
        throw e;
      }
    }
  }

  private static Descriptor lockNotice(HostDirectory directory) throws IOException {
    Descriptor notice = Descriptor.open(directory.notice(), Descriptor.Access.READ);
    notice.tryLockShared();
    return notice;
  }

  /** Whether no agent will ever lease to the slot, as when its generation is over. */
  boolean isDismissed(long generation) {
    try {
      Notice notice = Notice.read(directory.notice());
      return notice != null && notice.dismisses(generation, slot.memory());
    } catch (IOException laterFormat) {
      return true;
    }
  }

  /** Passes the host's memory on, if an agent has started and is waiting for it. */
  void bequeath() {
    if (Files.isWritable(directory.heir())) {
      try (LocalSocket heir = LocalSocket.connect(directory.heir())) {
        if (heir != null) {
          heir.send(List.of(vault));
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
    vault.close();
    noticeLock.close();
  }
}
