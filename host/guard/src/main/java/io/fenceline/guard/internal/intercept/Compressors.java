package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Empties gzip and zip streams, whose own {@code flush} leaves the data in the deflater.
 *
 * <p>These streams are not safe for threads, and the guard empties one when the effect has ended,
 * outside any lock of the program's. So each that an effect writes to gets a lock here, which all
 * of its methods take.
 */
final class Compressors {
  private static final Field DEFLATER = Interception.field(DeflaterOutputStream.class, "def");
  private static final Field CLOSED = Interception.field(DeflaterOutputStream.class, "closed");
  private static final Field OUT = Interception.field(FilterOutputStream.class, "out");

  /** By deflater, since a pool may give one to several streams in turn. */
  private static final WeakIdentityMap<Use> USES = new WeakIdentityMap<>();

  /** One for each hooked call that this thread is in, and null where that took no lock. */
  private static final ThreadLocal<List<@Nullable Use>> CALLS =
      ThreadLocal.withInitial(ArrayList::new);

  private static final class Use {
    final ReentrantLock lock = new ReentrantLock();

    /** The stream whose bytes the deflater has. */
    WeakReference<@Nullable Object> stream = new WeakReference<>(null);
  }

  private Compressors() {}

  static boolean leadsOut(DeflaterOutputStream stream) {
    return FileHooks.leadsOut(Interception.read(OUT, stream));
  }

  /** Call it before an effect writes. It throws if no reader could get to those bytes. */
  static void follow(DeflaterOutputStream stream) throws IOException {
    ChainedStreams.follow(stream);
    // A subclass may let go of its deflater when it is closed.
    Object deflater = Interception.read(DEFLATER, stream);
    if (deflater != null && USES.get(deflater) == null) {
      USES.computeIfAbsent(deflater, Use::new);
    }
  }

  static void using(@Nullable Object stream) {
    var unused = enter(stream);
  }

  static void writing(@Nullable Object stream) {
    Use use = enter(stream);
    if (use != null && !use.stream.refersTo(stream)) {
      use.stream = new WeakReference<>(stream);
    }
  }

  static void finishing(@Nullable Object stream) {
    Use use = enter(stream);
    if (use != null && use.stream.refersTo(stream)) {
      use.stream.clear();
    }
  }

  private static @Nullable Use enter(@Nullable Object stream) {
    if (!(stream instanceof DeflaterOutputStream compressor)) {
      return null;
    }
    // A subclass may let go of its deflater when it is closed, and be closed again.
    Object deflater = Interception.read(DEFLATER, compressor);
    Use use = deflater == null ? null : USES.get(deflater);
    CALLS.get().add(use);
    if (use != null) {
      use.lock.lock();
    }
    return use;
  }

  static void leave(@Nullable Object result) {
    List<@Nullable Use> calls = CALLS.get();
    Use use = calls.isEmpty() ? null : calls.remove(calls.size() - 1);
    if (use != null) {
      use.lock.unlock();
    }
  }

  static void flush(DeflaterOutputStream stream) throws IOException {
    OutputStream out = (OutputStream) requireNonNull(Interception.read(OUT, stream));
    Use use = enter(stream);
    try {
      if (use != null && hasBytes(use, stream)) {
        drain(stream, out);
      }
      if (!Boolean.TRUE.equals(Interception.read(CLOSED, stream))) {
        // Another thread may have taken the bytes as far as the next buffer.
        out.flush();
      }
    } finally {
      leave(null);
    }
  }

  private static void drain(DeflaterOutputStream stream, OutputStream out) throws IOException {
    byte[] chunk = new byte[4096];
    try {
      if (ChainedStreams.isDamaged(stream)) {
        throw new IOException("another job's write to this compressed stream failed");
      }
      for (int length = chunk.length; length == chunk.length; ) {
        length = deflater(stream).deflate(chunk, 0, chunk.length, Deflater.SYNC_FLUSH);
        out.write(chunk, 0, length);
      }
    } catch (IOException | RuntimeException e) {
      FailedWrites.dropped(stream, e);
      throw e;
    }
  }

  /** Returns whether it is damaged. Closing it must not write what it still holds then. */
  static boolean discardIfDamaged(DeflaterOutputStream stream) {
    Use use = enter(stream);
    try {
      boolean damaged = ChainedStreams.isDamaged(stream);
      if (damaged && use != null && hasBytes(use, stream)) {
        deflater(stream).reset();
      }
      return damaged;
    } finally {
      leave(null);
    }
  }

  /** Between a zip file's entries it has none, and a flush would damage the file. */
  @SuppressWarnings("CatchingUnchecked")
  private static boolean hasBytes(Use use, DeflaterOutputStream stream) {
    try {
      Deflater deflater = deflater(stream);
      return use.stream.refersTo(stream) && deflater.getBytesRead() > 0 && !deflater.finished();
    } catch (RuntimeException closed) {
      // Its type depends on the JDK.
      return false;
    }
  }

  private static Deflater deflater(DeflaterOutputStream stream) {
    return (Deflater) requireNonNull(Interception.read(DEFLATER, stream));
  }
}
