package io.fenceline.raft.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.storage.pb.Mark;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link RestartMark} in a file in memory, and after an orderly stop on the disk too. Each
 * holds a length, the mark and a checksum. One that cannot be understood counts as none.
 */
public final class MarkFiles implements AutoCloseable {
  private final Path onDisk;
  private final RandomAccessFile inMemory;
  private final Consumer<Throwable> fatal;
  private final VmGeneration generation;
  private final RestartMark mark;
  private boolean onDiskIsOld = true;

  public MarkFiles(Path memoryFile, Path onDisk, VmGeneration generation, Consumer<Throwable> fatal)
      throws IOException {
    this.generation = generation;
    this.onDisk = onDisk;
    this.fatal = fatal;
    Mark left = read(memoryFile);
    Mark stopped = read(onDisk);
    // Other users can write to the directory, so the file is always one of this run's making.
    Path own = Files.createTempFile(memoryFile.getParent(), "fenceline-", ".partial");
    inMemory = new RandomAccessFile(own.toFile(), "rw");
    mark =
        new RestartMark(
            left == null || isFromAnImage(left) ? null : left,
            stopped,
            new SecureRandom(),
            this::write);
    Files.move(own, memoryFile, ATOMIC_MOVE);
    if (stopped != null && stopped.getEarlierPeersCount() > 0) {
      // This run may spend a kept lineage, and a power cut must not bring that back.
      DurableFiles.replace(onDisk, encode(stopped.toBuilder().clearEarlierPeers().build()));
    }
  }

  private boolean isFromAnImage(Mark left) {
    return left.hasVmGeneration()
        && generation.atStart().stream().anyMatch(now -> now != left.getVmGeneration());
  }

  /** Call once the node takes part. Until then, a start that fails has used nothing up. */
  public synchronized void dropFromDisk() throws IOException {
    if (onDiskIsOld) {
      onDiskIsOld = false;
      Files.deleteIfExists(onDisk);
    }
  }

  public RestartMark mark() {
    return mark;
  }

  /** Call once the node has stopped in order. */
  public void leaveOnDisk(Map<String, Long> silentMillis) throws IOException {
    Mark last = mark.end(silentMillis);
    if (last != null) {
      dropFromDisk();
      DurableFiles.replace(onDisk, encode(last));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    inMemory.close();
  }

  /** A failure is thrown as well, so that what the mark lacks is never promised. */
  private synchronized void write(Mark next) {
    Mark.Builder stamped = next.toBuilder();
    generation.atStart().ifPresent(stamped::setVmGeneration);
    try {
      generation.requireUnchanged();
      inMemory.seek(0);
      inMemory.write(encode(stamped.build()));
    } catch (IllegalStateException | UncheckedIOException e) {
      fatal.accept(e);
      throw e;
    } catch (IOException e) {
      var failure = new IllegalStateException("cannot keep the restart mark in /dev/shm: " + e, e);
      fatal.accept(failure);
      throw failure;
    }
  }

  private static byte[] encode(Mark mark) {
    byte[] sealed = Checksums.seal(mark.toByteArray());
    return ByteBuffer.allocate(Integer.BYTES + sealed.length)
        .putInt(sealed.length)
        .put(sealed)
        .array();
  }

  public static @Nullable Mark read(Path file) throws IOException {
    if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      return null;
    }
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length < Integer.BYTES ? 0 : ByteBuffer.wrap(bytes).getInt();
    if (length <= 0 || length > bytes.length - Integer.BYTES) {
      return null;
    }
    try {
      byte[] sealed = Arrays.copyOfRange(bytes, Integer.BYTES, Integer.BYTES + length);
      Mark mark = Mark.parseFrom(Checksums.unseal(sealed, file));
      return mark.getVersion() >= 1 && mark.getVersion() <= RestartMark.VERSION ? mark : null;
    } catch (CorruptionException | InvalidProtocolBufferException e) {
      return null;
    }
  }
}
