package io.fenceline.guard.internal.shm;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.LocalSocket;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent sends to whoever connects to it.
 *
 * @param fdStore keeps the table and all slots alive between agents. Only an agent can use them.
 * @param table for reading
 * @param slot a new one, locked for as long as its receiver lives
 */
public record FdBundle(Descriptor fdStore, Descriptor table, Descriptor slot)
    implements AutoCloseable {
  public static final String TABLE_LABEL = "fenceline-table-";
  public static final String SLOT_LABEL = "fenceline-slot-";

  /** Null if no agent answers. */
  public static @Nullable FdBundle fetch(HostDirectory directory) throws IOException {
    if (!Files.isWritable(directory.listener())) {
      if (Files.isReadable(directory.listener())) {
        throw new IOException(
            "the agent does not admit this user, since %s is open to all users"
                .formatted(directory.root()));
      }
      return null;
    }
    try (LocalSocket listener = LocalSocket.connect(directory.listener())) {
      List<Descriptor> received = listener == null ? List.of() : listener.receive(true);
      if (received.size() == 3) {
        return new FdBundle(received.get(0), received.get(1), received.get(2));
      }
      received.forEach(Descriptor::close);
      return null;
    }
  }

  /** False if the receiver has given up waiting. */
  public boolean sendTo(LocalSocket receiver) {
    return receiver.send(List.of(fdStore, table, slot));
  }

  /** The label of a table, by its generation, or of a slot, by its id. */
  public static String label(String kind, long id) {
    return kind + HexFormat.of().toHexDigits(id);
  }

  public static long slotId(String label) {
    return HexFormat.fromHexDigitsToLong(label.substring(SLOT_LABEL.length()));
  }

  @Override
  public void close() {
    fdStore.close();
    table.close();
    slot.close();
  }
}
