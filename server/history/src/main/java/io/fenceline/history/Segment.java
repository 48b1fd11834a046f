package io.fenceline.history;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import org.rocksdb.EnvOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A closed era's records in one immutable, checksummed file, in RocksDB's table format. */
final class Segment {
  private Segment() {}

  /** Opens the file if it holds this era. */
  static Cursor open(Path file, Era era) {
    Cursor cursor = Cursor.over(file);
    try {
      Optional<Cursor.Entry> header = cursor.ceiling(era.headerKey());
      header.ifPresent(
          found -> Key.requireFormat(found.unpacker().number(), "the segment " + file));
      if (header.filter(found -> Arrays.equals(found.value, era.header())).isEmpty()) {
        throw new HistoryException("the segment " + file + " holds another history");
      }
      return cursor;
    } catch (HistoryException e) {
      cursor.close();
      throw e;
    }
  }

  /** Reads every record, and throws unless they have this digest. */
  static void check(Path file, Era era, ByteString digest) throws RocksDBException {
    try (Cursor cursor = open(file, era)) {
      requireDigest(file, cursor.scan(era.number(), (_, _) -> {}), digest);
    }
  }

  static void requireDigest(Path file, ByteString found, ByteString expected) {
    if (!found.equals(expected)) {
      throw new HistoryException("the segment " + file + " differs from this node's history");
    }
  }

  /**
   * Copies an era into a file, which gets its name only once it is synced and has been read back. A
   * file that had the name is kept beside it.
   */
  static void write(Cursor source, Era era, ByteString digest, Path file, String drafter)
      throws IOException, RocksDBException {
    Path draft = file.resolveSibling(file.getFileName() + "." + drafter + ".draft");
    try (EnvOptions env = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(env, StoreOptions.SEGMENT)) {
      Files.deleteIfExists(draft);
      Files.createFile(
          draft,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
      writer.open(draft.toString());
      source.scan(era.number(), writer::put);
      writer.finish();
      DurableFiles.sync(draft);
      check(draft, era, digest);
      setAsideUnlessSound(file, era, digest);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(file.resolveSibling("."));
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  static boolean isSound(Path file, Era era, ByteString digest) throws RocksDBException {
    try {
      check(file, era, digest);
      return true;
    } catch (HistoryException e) {
      return false;
    }
  }

  /** Another node may have written an intact copy meanwhile, which is simply replaced. */
  private static void setAsideUnlessSound(Path file, Era era, ByteString digest)
      throws IOException, RocksDBException {
    if (Files.exists(file) && !isSound(file, era, digest)) {
      Files.move(
          file, file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".damaged"));
    }
  }
}
