package io.fenceline.guard.host;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent sends to whoever connects to it.
 *
 * @param vault keeps the table and all slots alive between agents. Only an agent can use them.
 * @param table for reading
 * @param slot a new one, locked for as long as its receiver lives
 */
public record Handout(Descriptor vault, Descriptor table, Descriptor slot)
    implements AutoCloseable {
  public static final String TABLE_LABEL = "fenceline-table-";
  public static final String SLOT_LABEL = "fenceline-slot-";

  /** Null if no agent answers. */
  public static @Nullable Handout fetch(HostDirectory directory) throws IOException {
    if (!Files.isWritable(directory.door())) {
      if (Files.isReadable(directory.door())) {
        throw new IOException(
            "the agent does not admit this user, since %s is open to all users"
                .formatted(directory.root()));
      }
      return null;
    }
    try (LocalSocket door = LocalSocket.connect(directory.door())) {
      List<Descriptor> received = door == null ? List.of() : door.receive(true);
      if (received.size() == 3) {
        return new Handout(received.get(0), received.get(1), received.get(2));
      }
      received.forEach(Descriptor::close);
      return null;
    }
  }

  /** False if the receiver has given up waiting. */
  public boolean sendTo(LocalSocket receiver) {
    return receiver.send(List.of(vault, table, slot));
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
    vault.close();
    table.close();
    slot.close();
  }
}
