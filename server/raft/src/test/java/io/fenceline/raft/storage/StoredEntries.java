package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The entries on the disk of a node that has stopped in order. */
public record StoredEntries(Path node) {
  public List<LogEntry> withData() throws IOException {
    List<LogEntry> found = new ArrayList<>();
    try (EntryDb db = open()) {
      db.forEachFrom(0, found::add);
    }
    found.removeIf(entry -> entry.getType() != EntryType.ENTRY_TYPE_DATA);
    return found;
  }

  /** As release 0.5.0 did: with no bytes, and with nothing to show that it had any. */
  public void empty(LogEntry entry) throws IOException {
    LogEntry emptied = new LogEntry(entry.getType());
    emptied.setId(entry.getId());
    put(emptied);
  }

  /** As if the bytes had changed in memory, before they were stored. */
  public void alter(LogEntry entry) throws IOException {
    entry.setData(ByteBuffer.wrap(new byte[] {'x'}));
    put(entry);
  }

  private void put(LogEntry entry) throws IOException {
    try (EntryDb db = open()) {
      db.put(List.of(entry));
    }
  }

  private EntryDb open() throws IOException {
    return new EntryDb(node.resolve("data/entries"), false);
  }
}
