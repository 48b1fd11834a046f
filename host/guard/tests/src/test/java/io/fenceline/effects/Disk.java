package io.fenceline.effects;

import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.file.Path;

/** A file whose writes fail for as long as a test wants, as on a full disk. */
final class Disk extends FilterOutputStream {
  volatile boolean full;

  Disk(Path file) throws IOException {
    super(new FileOutputStream(file.toFile()));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (full) {
      throw new IOException("No space left on device");
    }
    out.write(bytes, offset, length);
  }
}
