package io.fenceline.sidecar;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * A gzip stream that ends only where a member and its input both do. The JDK's takes any trouble
 * between two members for the end: a failed read, and a header that is cut or damaged.
 */
final class WholeGzip extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final Source source;

  /** How much of the source had been read when the inflater last got input. */
  private long filledTo;

  WholeGzip(InputStream body) throws IOException {
    super(new Source(body));
    source = (Source) in;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = source.count;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int count = super.read(bytes, offset, length);
    if (count < 0 && source.count != filledTo - inf.getRemaining() + TRAILER_BYTES) {
      throw new ZipException("what follows a gzip member is cut short or damaged");
    }
    return count;
  }

  /** It counts its bytes, and fails in a way that the JDK does not catch. */
  private static final class Source extends FilterInputStream {
    long count;

    Source(InputStream body) {
      super(body);
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      try {
        int read = in.read(bytes, offset, length);
        count += Math.max(0, read);
        return read;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Some JDKs look for another member only if bytes are at hand. */
    @Override
    public int available() {
      return 1;
    }
  }
}
