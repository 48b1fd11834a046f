package io.fenceline.bench.size;

import com.google.common.io.MoreFiles;
import io.fenceline.log.ledger.GeneratedRows;
import io.fenceline.log.ledger.Store;
import io.fenceline.raft.storage.ChangedSnapshots;
import io.fenceline.raft.storage.SnapshotFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * Adds generated grants to the snapshot of a stopped node, whose own few rows it holds meanwhile.
 */
final class GeneratedLedger implements Store {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  private GeneratedLedger(Path ledger) throws RocksDBException {
    try (RocksDB db = RocksDB.openReadOnly(ledger.toString());
        RocksIterator all = db.newIterator()) {
      for (all.seekToFirst(); all.isValid(); all.next()) {
        rows.put(all.key(), all.value());
      }
    }
  }

  /** The node gets hard links to the tables, so several nodes share them. */
  static void install(GeneratedTables tables, Path raft) throws IOException, RocksDBException {
    Path snapshots = raft.resolve("data/snapshots");
    Path snapshot = SnapshotFiles.at(snapshots, SnapshotFiles.latest(snapshots));
    Path ledger = SnapshotFiles.state(snapshot).resolve("ledger");
    Path work = raft.resolveSibling("generating");
    GeneratedLedger own = new GeneratedLedger(ledger);
    own.account(tables.contents);
    MoreFiles.deleteRecursively(ledger);
    byte[] afterCells = {'h'};
    try (Options options = new Options()) {
      options.setDisableAutoCompactions(true).setMaxOpenFiles(100).setTargetFileSizeBase(16 << 20);
      options.setCreateIfMissing(true).setCompressionType(CompressionType.ZSTD_COMPRESSION);
      try (RocksDB db = RocksDB.open(options, work.toString());
          Checkpoint checkpoint = Checkpoint.create(db)) {
        put(own.rows.headMap(afterCells), db);
        db.compactRange();
        for (int level = 0; level < GeneratedTables.LEVELS; level++) {
          ingest(tables.files(level), work, db);
        }
        // These span the tables' keys, and would have kept them from the lowest level.
        put(own.rows.tailMap(afterCells), db);
        checkpoint.createCheckpoint(ledger.toString());
      }
    }
    MoreFiles.deleteRecursively(work);
    ChangedSnapshots.listAgain(snapshot);
  }

  private static void ingest(List<String> files, Path work, RocksDB db)
      throws IOException, RocksDBException {
    String[] links = new String[files.size()];
    for (int i = 0; i < links.length; i++) {
      links[i] = Files.createLink(work.resolve("link-" + i), Path.of(files.get(i))).toString();
    }
    try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
      if (links.length > 0) {
        db.ingestExternalFile(
            List.of(links), options.setMoveFiles(true).setWriteGlobalSeqno(false));
      }
    }
  }

  private void account(GeneratedTables.Contents contents) {
    int numbers = Nation.FIRST_NUMBER + contents.nation().generated();
    int[] lately = IntStream.range(0, numbers).parallel().filter(Nation::isRevokedLately).toArray();
    GeneratedRows.account(
        this,
        numbers,
        contents.liveByApp().stream().mapToInt(Integer::intValue).toArray(),
        number -> Nation.isRevoked(number) && !Nation.isRevokedLately(number),
        IntStream.range(0, lately.length)
            .map(i -> lately[(int) Nation.pick(0, i, lately.length)])
            .toArray());
  }

  private static void put(Map<byte[], byte[]> rows, RocksDB db) throws RocksDBException {
    try (WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
      for (var row : rows.entrySet()) {
        db.put(unlogged, row.getKey(), row.getValue());
      }
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(byte family, BiConsumer<byte[], byte[]> visitor) {
    rows.subMap(new byte[] {family}, new byte[] {(byte) (family + 1)}).forEach(visitor);
  }

  @Override
  public List<Put> range(byte[] from, byte[] to, int most) {
    return rows.subMap(from, to).entrySet().stream()
        .limit(most)
        .map(row -> new Put(row.getKey(), row.getValue()))
        .toList();
  }

  /** The ledger deletes only rows that would do no harm. */
  @Override
  public void write(List<Change> changes) {
    for (Change change : changes) {
      if (change instanceof Put put) {
        rows.put(put.key(), put.value());
      }
    }
  }
}
