package io.fenceline.guard.internal.shm;

import io.fenceline.guard.internal.linux.Memory;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code table}, format 2: which table is the host's, and which agent took it over last. A
 * wrong generation file can make an agent fetch a new table or a guard register again, and nothing
 * else.
 */
public record GenerationFile(long generation, int incarnation) {
  private static final Format FORMAT = new Format("table", TableLayout.FORMAT.magic(), 2);

  private static final int BYTES = 24;
  private static final long GENERATION = 8;
  private static final long INCARNATION = 16;

  /**
   * Null if the file is missing or damaged, or is a table itself, as in format 1.
   *
   * @throws IOException if it is of a later format
   */
  public static @Nullable GenerationFile read(Path path) throws IOException {
    try {
      Memory words = load(path);
      if (TableLayout.FORMAT.matches(words)) {
        return null;
      }
      FORMAT.check(words);
      long generation = CheckedWords.get(words, GENERATION);
      long incarnation = CheckedWords.read(words, INCARNATION, generation, Integer.MAX_VALUE);
      return incarnation < 0 ? null : new GenerationFile(generation, (int) incarnation);
    } catch (NoSuchFileException | DamagedFileException e) {
      return null;
    }
  }

  /** Through streams, since an interrupt would close a channel. */
  private static Memory load(Path path) throws IOException {
    path.getFileSystem().provider().checkAccess(path, AccessMode.READ);
    try (InputStream in = new FileInputStream(path.toFile())) {
      Memory words = Memory.allocate(BYTES);
      words.setBytes(0, in.readNBytes(BYTES));
      return words;
    }
  }

  /** Makes the file say this, in place, so that the guards' locks on it last. */
  public void post(Path path) throws IOException {
    Memory words = Memory.allocate(BYTES);
    FORMAT.write(words);
    CheckedWords.put(words, GENERATION, generation);
    CheckedWords.write(words, INCARNATION, generation, incarnation);
    // A file of format 1 may still be mapped, so it is replaced and not overwritten.
    if (!Files.isWritable(path) || TableLayout.FORMAT.matches(load(path))) {
      Files.deleteIfExists(path);
    }
    if (Files.notExists(path) || !Arrays.equals(load(path).toArray(), words.toArray())) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        Files.setAttribute(path, "unix:mode", 0644);
        file.write(words.toArray());
        file.setLength(BYTES);
      }
    }
  }

  /** Whether the agent that posted this has no use for that slot, and will never lease to it. */
  public boolean dismisses(long tableGeneration, Memory slot) {
    return tableGeneration != generation
        || CheckedWords.get(slot, SlotLayout.SERVED_BY) < incarnation;
  }

  /** Marks a slot as served by this agent. Do so before posting. */
  public void admit(Memory slot) {
    CheckedWords.put(slot, SlotLayout.SERVED_BY, incarnation);
  }

  /** Marks a slot as given up by every agent. */
  public static void dismiss(Memory slot) {
    CheckedWords.put(slot, SlotLayout.SERVED_BY, 0);
  }

  public static boolean isDismissed(Memory slot) {
    return CheckedWords.get(slot, SlotLayout.SERVED_BY) == 0;
  }
}
