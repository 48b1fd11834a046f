package io.fenceline.history;

import com.google.common.collect.Range;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Reads what can still be read of a store with damaged tables.
 *
 * <p>RocksDB can neither drop a bad block nor merge a table that has one, and a read through the
 * database fails if any table's block does. But records never change, so the store is the union of
 * its tables, and each is read by itself. Only the keys between a table's sound blocks are in
 * doubt.
 */
final class Salvage {
  private final Cursor.Visitor sound;
  private final List<Range<BigInteger>> lost = new ArrayList<>();

  private Salvage(Cursor.Visitor sound) {
    this.sound = sound;
  }

  /** Visits the readable records, older tables' first, and returns where others may have been. */
  static KeyRanges read(RocksDB checkpoint, Cursor.Visitor sound) throws RocksDBException {
    Salvage salvage = new Salvage(sound);
    List<LiveFileMetaData> tables = new ArrayList<>(checkpoint.getLiveFilesMetaData());
    tables.sort(
        Comparator.comparingInt(LiveFileMetaData::level)
            .reversed()
            .thenComparingLong(LiveFileMetaData::largestSeqno));
    for (LiveFileMetaData table : tables) {
      salvage.read(table);
    }
    return KeyRanges.of(salvage.lost);
  }

  private void read(LiveFileMetaData table) throws RocksDBException {
    BigInteger next = KeyRanges.number(table.smallestKey());
    BigInteger end = KeyRanges.number(table.largestKey()).add(BigInteger.ONE);
    try (SstFileReader reader = new SstFileReader(StoreOptions.SEGMENT)) {
      try {
        reader.open(table.path() + table.fileName());
      } catch (RocksDBException e) {
        requireDamage(e);
        lost.add(Range.closedOpen(next, end));
        return;
      }
      while (next.compareTo(end) < 0) {
        BigInteger bad = readFrom(reader, next, end);
        next = firstReadable(reader, bad, end);
        lost.add(Range.closedOpen(bad, next));
      }
    }
  }

  /** Returns where a bad block stopped it, or else the end. */
  private BigInteger readFrom(SstFileReader reader, BigInteger from, BigInteger end)
      throws RocksDBException {
    try (SstFileReaderIterator records = reader.newIterator(StoreOptions.READ)) {
      byte[] last = null;
      for (records.seek(KeyRanges.key(from)); records.isValid(); records.next()) {
        last = records.key();
        sound.visit(last, records.value());
      }
      if (isSound(records)) {
        return end;
      }
      return last == null ? from : KeyRanges.number(last).add(BigInteger.ONE);
    }
  }

  /**
   * Doubles its steps from the bad key, so that it seldom passes over a sound block, then halves.
   */
  private static BigInteger firstReadable(SstFileReader reader, BigInteger from, BigInteger end)
      throws RocksDBException {
    BigInteger bad = from;
    BigInteger good = from.add(BigInteger.ONE).min(end);
    while (good.compareTo(end) < 0 && !isReadable(reader, good)) {
      bad = good;
      good = good.add(good.subtract(from)).min(end);
    }
    while (good.subtract(bad).compareTo(BigInteger.ONE) > 0) {
      BigInteger middle = bad.add(good).shiftRight(1);
      if (isReadable(reader, middle)) {
        good = middle;
      } else {
        bad = middle;
      }
    }
    return good;
  }

  private static boolean isReadable(SstFileReader reader, BigInteger key) throws RocksDBException {
    try (SstFileReaderIterator records = reader.newIterator(StoreOptions.READ)) {
      records.seek(KeyRanges.key(key));
      return isSound(records);
    }
  }

  private static boolean isSound(SstFileReaderIterator records) throws RocksDBException {
    try {
      records.status();
      return true;
    } catch (RocksDBException e) {
      requireDamage(e);
      return false;
    }
  }

  private static void requireDamage(RocksDBException e) throws RocksDBException {
    if (!TableFiles.isDamage(e)) {
      throw e;
    }
  }
}
