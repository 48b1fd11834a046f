package io.fenceline.guard.internal.shm;

import io.fenceline.guard.internal.linux.Memory;
import java.io.IOException;

/** The first word of a shared file: four bytes that say what it is, and four for its version. */
public record Format(String name, int magic, int version) {
  public void write(Memory memory) {
    CheckedWords.put(memory, 0, word());
  }

  public boolean matches(Memory memory) {
    return CheckedWords.get(memory, 0) == word();
  }

  public void check(Memory memory) throws IOException {
    long found = CheckedWords.get(memory, 0);
    if ((int) found != magic) {
      throw new DamagedFileException("the " + name + " does not start like one");
    }
    if (found != word()) {
      throw new IOException(
          "the %s has format version %d, and this release reads only version %d"
              .formatted(name, found >>> 32, version));
    }
  }

  private long word() {
    return ((long) version << 32) | magic;
  }
}
