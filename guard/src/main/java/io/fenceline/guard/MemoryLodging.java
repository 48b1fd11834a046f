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
record MemoryLodging(
    HostDirectory directory,
    SharedMemory table,
    SharedMemory slot,
    long slotId,
    Descriptor vault,
    Descriptor noticeLock)
    implements Lodging {

  static Lodging open(HostDirectory directory) throws IOException {
    // For its errors alone: a directory that this user may not enter, or a later format.
    Notice.read(directory.notice());
    Handout handout = Handout.fetch(directory);
    if (handout == null) {
      throw new ConnectException();
    }
    SharedMemory table = null;
    SharedMemory slot = null;
    try {
      long id = Handout.slotId(handout.slot().label());
      table = new SharedMemory(handout.table(), TableLayout.MAPPED_BYTES, false);
      // The mapping is all that a reader needs.
      handout.table().close();
      slot = new SharedMemory(handout.slot(), SlotLayout.MAPPED_BYTES, true);
      return new MemoryLodging(directory, table, slot, id, handout.vault(), lockNotice(directory));
    } catch (IOException e) {
      try (handout;
          var _ = table;
          var _ = slot) {
        throw e;
      }
    }
  }

  private static Descriptor lockNotice(HostDirectory directory) throws IOException {
    Descriptor notice = Descriptor.open(directory.notice(), Descriptor.Access.READ);
    notice.tryLockShared();
    return notice;
  }

  @Override
  public boolean isDismissed(long generation) {
    try {
      Notice notice = Notice.read(directory.notice());
      return notice == null
          ? Notice.isOldTable(directory.notice())
          : notice.dismisses(generation, slot.memory());
    } catch (IOException laterFormat) {
      return true;
    }
  }

  @Override
  public void bequeath() {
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
