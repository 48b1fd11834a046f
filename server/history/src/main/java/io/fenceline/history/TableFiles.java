package io.fenceline.history;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/** Checks RocksDB's files against the checksums inside them, and changes nothing. */
public final class TableFiles {
  /** A file is not what was written. Any other failure proves nothing about it. */
  public static final class DamageException extends IOException {
    DamageException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  private TableFiles() {}

  /** Reads every block of a table. */
  public static void check(Path table) throws IOException {
    try (SstFileReader reader = new SstFileReader(StoreOptions.SEGMENT)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw failure(table, e);
    }
  }

  /** Reads only a table's end, which one that was cut short lacks. */
  public static boolean opens(Path table) {
    try (SstFileReader reader = new SstFileReader(StoreOptions.SEGMENT)) {
      reader.open(table.toString());
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  /** Checks that a checkpoint's manifest can be read, and lists just the tables beside it. */
  public static void checkManifest(Path checkpoint) throws IOException {
    Set<String> present = new HashSet<>();
    try (DirectoryStream<Path> tables = Files.newDirectoryStream(checkpoint, "*.sst")) {
      tables.forEach(table -> present.add("/" + table.getFileName()));
    }
    try (RocksDB db = StoreOptions.inspect(checkpoint)) {
      if (!present.equals(
          Set.copyOf(Lists.transform(db.getLiveFilesMetaData(), LiveFileMetaData::fileName)))) {
        throw new DamageException("the manifest in " + checkpoint + " lists other tables", null);
      }
    } catch (RocksDBException e) {
      throw failure(checkpoint, e);
    }
  }

  static IOException failure(Path file, RocksDBException e) {
    return isDamage(e)
        ? new DamageException(file + " is damaged: " + e.getMessage(), e)
        : new IOException("cannot read " + file + ": " + e.getMessage(), e);
  }

  /** A changed footer can also look like a format that is not supported. */
  static boolean isDamage(RocksDBException e) {
    Status.Code code = e.getStatus() == null ? null : e.getStatus().getCode();
    return code == Status.Code.Corruption || code == Status.Code.NotSupported;
  }
}
