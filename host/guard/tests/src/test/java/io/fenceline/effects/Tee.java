package io.fenceline.effects;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** As libraries make one: a filter, with a second branch in a field of its own. */
final class Tee extends FilterOutputStream {
  private final OutputStream branch;

  Tee(OutputStream first, OutputStream branch) {
    super(first);
    this.branch = branch;
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
    branch.write(bytes, offset, length);
  }

  @Override
  public void flush() throws IOException {
    out.flush();
    branch.flush();
  }

  @Override
  public void close() throws IOException {
    try (branch) {
      super.close();
    }
  }
}
