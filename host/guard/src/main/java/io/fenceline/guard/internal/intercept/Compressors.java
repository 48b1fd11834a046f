package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/** Empties gzip and zip streams, whose own {@code flush} leaves the data in the deflater. */
final class Compressors {
  private static final Field DEFLATER = Interception.field(DeflaterOutputStream.class, "def");
  private static final Field OUT = Interception.field(FilterOutputStream.class, "out");

  private Compressors() {}

  static boolean leadsOut(DeflaterOutputStream stream) {
    return FileHooks.leadsOut(Interception.read(OUT, stream));
  }

  static void flush(DeflaterOutputStream stream) throws IOException {
    Deflater deflater = (Deflater) requireNonNull(Interception.read(DEFLATER, stream));
    OutputStream out = (OutputStream) requireNonNull(Interception.read(OUT, stream));
    // The JDK's gzip and zip streams write under this lock.
    synchronized (stream) {
      if (isUnderWay(deflater)) {
        byte[] chunk = new byte[4096];
        for (int length = chunk.length; length == chunk.length; ) {
          length = deflater.deflate(chunk, 0, chunk.length, Deflater.SYNC_FLUSH);
          out.write(chunk, 0, length);
        }
      }
    }
  }

  /** Between a zip file's entries it is not, and a flush would damage the file. */
  @SuppressWarnings("CatchingUnchecked")
  private static boolean isUnderWay(Deflater deflater) {
    try {
      return deflater.getBytesRead() > 0 && !deflater.finished();
    } catch (RuntimeException closed) {
      // Its type depends on the JDK.
      return false;
    }
  }
}
