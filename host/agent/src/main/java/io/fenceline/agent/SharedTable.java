package io.fenceline.agent;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Descriptor.Access;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.GenerationFile;
import io.fenceline.guard.internal.shm.Storage;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One generation's table, locked and mapped for writing. */
final class SharedTable implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedTable.class);

  /** A few milliseconds of work, for which every receipt waits. */
  private static final int CELLS_BEFORE_TAKING_OVER = 2_000_000;

  final TableWriter writer;

  /** For the fd store. */
  final Descriptor handle;

  private final SharedMemory memory;

  private SharedTable(Descriptor source, Opening opening) throws IOException {
    memory = new SharedMemory(source.reopen(Access.WRITE), TableLayout.MAPPED_BYTES, true);
    try {
      if (!memory.descriptor().tryLock()) {
        throw new IOException("another agent is writing the table");
      }
      writer = opening.open(memory);
      handle = source.reopen(Access.NONE);
    } catch (IOException e) {
      memory.close();
      throw e;
    }
  }

  /** Adopts the table among what was kept, or starts a generation if none can be trusted. */
  static SharedTable open(Map<String, Descriptor> kept, boolean wasWatched) throws IOException {
    for (Map.Entry<String, Descriptor> each : kept.entrySet()) {
      try {
        if (each.getKey().startsWith(FdBundle.TABLE_LABEL)) {
          return new SharedTable(each.getValue(), memory -> adopt(memory, wasWatched));
        }
      } catch (DamagedFileException e) {
        LOG.warn("Building the table anew: {}", e.getMessage());
      }
    }
    long generation = new SecureRandom().nextLong();
    try (Descriptor fresh =
        Descriptor.anonymous(FdBundle.label(FdBundle.TABLE_LABEL, generation))) {
      return new SharedTable(
          fresh, empty -> TableWriter.create(empty.memory(), storageOf(empty), generation));
    }
  }

  /**
   * Nobody watched the cells while no agent ran, so they are checked before the first lease. A
   * standby follows an agent that did, and finishes the check of a large table while it serves.
   */
  private static TableWriter adopt(SharedMemory memory, boolean wasWatched) throws IOException {
    TableWriter writer = TableWriter.adopt(memory.memory(), storageOf(memory));
    try {
      writer.scrub(wasWatched ? CELLS_BEFORE_TAKING_OVER : Integer.MAX_VALUE);
    } catch (DamagedFileException e) {
      writer.setState(Table.State.RETIRED);
      throw e;
    }
    return writer;
  }

  private static Storage storageOf(SharedMemory memory) {
    return new Storage() {
      @Override
      public void allocate(long offset, long bytes) throws IOException {
        memory.allocate(offset, bytes);
      }

      @Override
      public void release(long offset, long bytes) {
        memory.release(offset, bytes);
      }
    };
  }

  GenerationFile generationFile() {
    return new GenerationFile(writer.table().generation(), writer.incarnation());
  }

  @Override
  public void close() {
    handle.close();
    memory.close();
  }

  private interface Opening {
    TableWriter open(SharedMemory memory) throws IOException;
  }
}
