package io.fenceline.raft.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.protocol.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A file of fixed size, which makes a small write durable with one sync and no change of metadata.
 *
 * <p>A last write that has rotted looks like one that a power cut tore. Instead of telling them
 * apart, each record is written into both halves of the file, and either copy will do. A record
 * starts on a page of its own, so a torn write harms no earlier one. It begins with the file's
 * random tag, so that nothing inside an item can pass for a record. Page 0 has only that tag.
 *
 * <p>One thread at a time.
 */
final class Tail implements Closeable {
  static final int PAGE_BYTES = 4 << 10;
  static final int HALF_BYTES = 1 << 20;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final long tag = new SecureRandom().nextLong();
  private final FileChannel channel;
  private int next = PAGE_BYTES;
  private int limit = drawLimit();

  /** Makes an empty one, in the place of any that is there. */
  Tail(Path file) throws IOException {
    byte[] first = record(List.of());
    byte[] empty = new byte[PAGE_BYTES];
    Path partial = file.resolveSibling(file.getFileName() + ".partial");
    // Linux may cache a large write as one unit, and then go through all of it at each sync.
    try (OutputStream out = Files.newOutputStream(partial)) {
      for (int at = 0; at < 2 * HALF_BYTES; at += PAGE_BYTES) {
        out.write(at % HALF_BYTES == 0 ? first : empty);
      }
    }
    DurableFiles.publish(partial, file);
    channel = FileChannel.open(file, WRITE);
  }

  /** The items of every record that can be read, also those from before a {@link #rewind}. */
  static List<byte[]> read(Path file) throws IOException {
    byte[] bytes = Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
    ByteBuffer first = bytes.length == 2 * HALF_BYTES ? soundCopy(bytes, 0, null) : null;
    if (first == null) {
      throw new CorruptionException(file + " is missing or damaged");
    }
    List<byte[]> items = new ArrayList<>();
    for (int page = PAGE_BYTES; page < HALF_BYTES; page += PAGE_BYTES) {
      ByteBuffer record = soundCopy(bytes, page, first.getLong(0));
      while (record != null && record.hasRemaining()) {
        items.add(new byte[record.getInt()]);
        record.get(items.getLast());
      }
    }
    return items;
  }

  /** Writes all or none, and syncs. False if there is no room. */
  boolean append(List<byte[]> items) throws IOException {
    byte[] pages = record(items);
    if (next + pages.length > limit) {
      return false;
    }
    for (long at = next; at < 2 * HALF_BYTES; at += HALF_BYTES) {
      for (ByteBuffer copy = ByteBuffer.wrap(pages); copy.hasRemaining(); ) {
        channel.write(copy, at + copy.position());
      }
    }
    channel.force(false);
    next += pages.length;
    return true;
  }

  /** Lets later records take the place of all so far. */
  void rewind() {
    next = PAGE_BYTES;
    limit = drawLimit();
  }

  /**
   * All nodes get the same appends, and a majority should seldom run out of room at the same one.
   */
  private static int drawLimit() {
    return ThreadLocalRandom.current().nextInt(HALF_BYTES / 2, HALF_BYTES);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private byte[] record(List<byte[]> items) {
    int length = HEADER_BYTES;
    for (byte[] item : items) {
      length += Integer.BYTES + item.length;
    }
    ByteBuffer record = ByteBuffer.allocate(length).putLong(tag).putInt(length);
    items.forEach(item -> record.putInt(item.length).put(item));
    byte[] sealed = Checksums.seal(record.array());
    return Arrays.copyOf(sealed, Math.ceilDiv(sealed.length, PAGE_BYTES) * PAGE_BYTES);
  }

  /** The record on this page, positioned at its first item. With no tag, any will do. */
  private static @Nullable ByteBuffer soundCopy(byte[] file, int page, @Nullable Long tag) {
    ByteBuffer view = ByteBuffer.wrap(file);
    for (int at = page; at < file.length; at += HALF_BYTES) {
      int length = view.getInt(at + Long.BYTES);
      if ((tag == null || tag == view.getLong(at))
          && length >= HEADER_BYTES
          && length <= HALF_BYTES - page - Integer.BYTES
          && Checksums.isSealed(file, at, length)) {
        return view.slice(at, length).position(HEADER_BYTES);
      }
    }
    return null;
  }
}
