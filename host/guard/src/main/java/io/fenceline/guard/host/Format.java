package io.fenceline.guard.host;

import java.io.IOException;

/** The first word of a shared file: four bytes that say what it is, and four for its version. */
record Format(String name, int magic, int version) {
  void write(Memory memory) {
    Words.put(memory, 0, word());
  }

  boolean matches(Memory memory) {
    return Words.get(memory, 0) == word();
  }

  void check(Memory memory) throws IOException {
    long found = Words.get(memory, 0);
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
