package io.fenceline.guard.internal.file;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A file in which a write that fails leaves nothing, as half a record would spoil the next. If the
 * part cannot be cut off, the file takes no more.
 */
public abstract class WholeWrites extends OutputStream {
  private boolean torn;

  /** Opens a file to add to, and creates it if need be. */
  public static WholeWrites append(Path path) throws IOException {
    return new OfPath(path);
  }

  /** Writes at the position of a channel. */
  public static WholeWrites of(FileChannel channel) {
    return new OfChannel(channel);
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b});
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (torn) {
      throw new IOException(
          "this file ends in part of a record whose write failed. Mend it, and open it again");
    }
    ByteBuffer rest = ByteBuffer.wrap(bytes, offset, length).slice();
    long start = end();
    try {
      put(rest);
    } catch (IOException failure) {
      torn = true;
      try {
        torn = !cut(start, rest);
      } catch (IOException uncut) {
        failure.addSuppressed(uncut);
      }
      throw failure;
    }
  }

  /** Where the next write will start, or -1 if the file is a pipe or the like. */
  abstract long end() throws IOException;

  abstract void put(ByteBuffer bytes) throws IOException;

  /** Undoes a {@link #put} that failed. False if it cannot, as another writer has added to it. */
  abstract boolean cut(long start, ByteBuffer bytes) throws IOException;

  abstract void force() throws IOException;

  /** Unlike a channel, its streams survive anybody's interrupt. */
  private static final class OfPath extends WholeWrites {
    private final FileOutputStream out;
    private final @Nullable RandomAccessFile same;

    OfPath(Path path) throws IOException {
      out = new FileOutputStream(path.toFile(), true);
      same = Files.isRegularFile(path) ? openToCut(path) : null;
    }

    private static @Nullable RandomAccessFile openToCut(Path path) {
      try {
        return new RandomAccessFile(path.toFile(), "rw");
      } catch (IOException onlyForAppending) {
        return null;
      }
    }

    @Override
    long end() throws IOException {
      return same == null ? -1 : same.length();
    }

    @Override
    void put(ByteBuffer bytes) throws IOException {
      out.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
    }

    @Override
    boolean cut(long start, ByteBuffer bytes) throws IOException {
      long added = end() - start;
      if (same == null || added < 0 || added >= bytes.limit()) {
        return false;
      }
      byte[] tail = new byte[(int) added];
      same.seek(start);
      same.readFully(tail);
      int from = bytes.arrayOffset();
      boolean own = Arrays.equals(tail, 0, tail.length, bytes.array(), from, from + tail.length);
      if (own && added > 0) {
        same.setLength(start);
      }
      return own;
    }

    @Override
    void force() throws IOException {
      out.getFD().sync();
    }

    @Override
    public void close() throws IOException {
      try (same) {
        out.close();
      }
    }
  }

  private static final class OfChannel extends WholeWrites {
    private final FileChannel channel;

    OfChannel(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    long end() {
      try {
        return channel.position();
      } catch (IOException pipeOrClosed) {
        return -1;
      }
    }

    @Override
    void put(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }

    @Override
    boolean cut(long start, ByteBuffer bytes) throws IOException {
      if (bytes.position() == 0) {
        return true;
      }
      boolean own = start >= 0 && channel.size() == start + bytes.position();
      if (own) {
        channel.truncate(start);
      }
      return own;
    }

    @Override
    void force() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
