package io.fenceline.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies old eras into the archive directories, says when the store may drop one, and repairs the
 * archive. It never deletes a segment there.
 *
 * <p>An era may be dropped only once directories on two or more file systems each hold a copy that
 * this node has just compared with its own records, and that another node has vouched for <em>in
 * that directory</em>. The second rule proves that the directories are shared: were they local
 * disks, the era would vanish as nodes were replaced. {@link Dropping} says when the backups alone
 * will do, and when nothing will.
 */
final class Archiver {
  /** Has the store keep only this of an era. */
  interface Dropper {
    void drop(Era era, Remnant remnant) throws RocksDBException;
  }

  static final int MIN_COPIES = 2;

  static final String NOT_BACKED_UP =
      "old history stays on this node until a backup holds it; run 'fenceline backup NODE --to DIR'";

  /** The newest eras stay in the store, since most requests are for them. */
  private static final int HOT_ERAS = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  private final HistoryStore store;
  private final List<Path> directories;
  private final Path own;
  private final Dropping dropping;
  private final String node;
  private final String drafter;

  /** While a directory is absent, or all may fail together, nothing more is archived. */
  private final List<String> unfit = new ArrayList<>();

  /**
   * Throws unless the directories are enough.
   *
   * @param own where this node keeps a second copy of each era while there is no archive
   * @param drafter names its unfinished files, and no other archiver's
   */
  Archiver(
      HistoryStore store,
      List<Path> directories,
      Path own,
      Dropping dropping,
      String node,
      String drafter)
      throws IOException {
    Set<Path> distinct = new LinkedHashSet<>();
    Set<Object> devices = new HashSet<>();
    for (Path directory : directories) {
      if (directory.isAbsolute() && Files.isDirectory(directory)) {
        distinct.add(directory.toRealPath());
        devices.add(Files.getAttribute(directory, "unix:dev"));
      } else {
        unfit.add(directory + " is not the absolute path of a directory");
      }
    }
    if (dropping == Dropping.ONCE_BACKED_UP) {
      if (!devices.add(Files.getAttribute(store.directory(), "unix:dev"))) {
        unfit.add("the backups are on this node's own file system, so it keeps its history");
      }
    } else if (distinct.size() < MIN_COPIES && unfit.isEmpty()) {
      throw new IOException("the archive needs at least " + MIN_COPIES + " different directories");
    }
    if (devices.size() < MIN_COPIES && unfit.isEmpty()) {
      unfit.add(
          "the directories are all on one file system, so nothing more is moved there; add one on other storage");
    }
    this.store = store;
    this.own = own;
    this.dropping = dropping;
    this.directories = List.copyOf(distinct);
    this.node = node;
    this.drafter = drafter;
  }

  /**
   * Does what is due, and returns what went wrong.
   *
   * @param scrub picks one archived era to read in full, if it is not negative
   * @param earlierTrouble the last round's result. The eras that it names are read in full too.
   */
  List<String> round(
      long scrub, List<String> earlierTrouble, Dropper dropper, BooleanSupplier ended) {
    List<Era> eras = store.head().eras();
    List<Era> old = eras.subList(0, Math.max(0, eras.size() - HOT_ERAS));
    List<String> trouble = new ArrayList<>(unfit);
    if (dropping == Dropping.NEVER && !old.stream().allMatch(Era::archived)) {
      trouble.add(NOT_BACKED_UP);
    }
    for (Era era : old) {
      if (ended.getAsBoolean()) {
        break;
      }
      if (store.head().lost().meets(KeyRanges.era(era.number()))) {
        // Its segment would lack records, and displace the sound ones of other nodes.
        continue;
      }
      boolean inFull =
          (scrub >= 0 && scrub % old.size() == era.number() - 1)
              || earlierTrouble.stream().anyMatch(cause -> cause.startsWith(era.segmentName()));
      try {
        if (!era.archived()) {
          if (unfit.isEmpty()) {
            archive(era, dropper);
          }
        } else if (inFull
            || !copies(era).stream()
                .allMatch(copy -> TableFiles.opens(copy) && !Files.exists(doubt(copy)))) {
          repair(era);
        }
        if (era.archived() && unfit.isEmpty()) {
          settleOwnCopy(era, inFull, trouble);
        }
      } catch (IOException | RocksDBException | HistoryException e) {
        trouble.add(era.segmentName() + ": " + e.getMessage());
      }
    }
    for (Era era : old) {
      boolean troubled = trouble.stream().anyMatch(cause -> cause.startsWith(era.segmentName()));
      try {
        // One in each round, since an archive may be terabytes.
        if (ended.getAsBoolean() || (era.archived() && !troubled && regainRemnant(era, dropper))) {
          break;
        }
      } catch (RocksDBException | HistoryException e) {
        trouble.add(era.segmentName() + ": " + e.getMessage());
      }
    }
    return trouble.stream().distinct().toList();
  }

  /** Returns whether the store lacked it. The next round repairs a copy that fails here. */
  private boolean regainRemnant(Era era, Dropper dropper) throws RocksDBException {
    try (Cursor hot = store.cursor()) {
      if (directories.isEmpty() || Remnant.isIn(hot, era)) {
        return false;
      }
    }
    Path copy = copies(era).getFirst();
    try (Cursor source = Segment.open(copy, era)) {
      Remnant remnant = Remnant.of(era, source);
      Segment.requireDigest(copy, remnant.digest(), era.archivedDigest());
      dropper.drop(era, remnant);
    }
    return true;
  }

  private void archive(Era era, Dropper dropper) throws IOException, RocksDBException {
    boolean compared = copies(era).stream().allMatch(copy -> Files.exists(voucher(copy, node)));
    if (compared && dropping == Dropping.NEVER) {
      return;
    }
    if (compared && !isVouchedByOthers(era)) {
      throw new IOException(
          "kept on this node until another node has read it in each archive directory; are they shared?");
    }
    Remnant remnant;
    boolean drops;
    try (Cursor hot = store.cursor()) {
      remnant = Remnant.of(era, hot);
      ByteString digest = remnant.digest();
      for (Path copy : copies(era)) {
        if (!Segment.isSound(copy, era, digest)) {
          Segment.write(hot, era, digest, copy, drafter);
        }
        Files.write(voucher(copy, node), new byte[0]);
      }
      drops = dropping != Dropping.NEVER && isVouchedByOthers(era);
      if (drops && dropping == Dropping.ONCE_BACKED_UP) {
        writeOwnCopy(era, hot, digest);
      }
    }
    if (drops) {
      dropper.drop(era, remnant);
    }
  }

  private void writeOwnCopy(Era era, Cursor source, ByteString digest)
      throws IOException, RocksDBException {
    Path copy = era.fileIn(Files.createDirectories(own));
    if (!Segment.isSound(copy, era, digest)) {
      Segment.write(source, era, digest, copy, drafter);
    }
  }

  /** Fetches this node's copy of a dropped era if it needs one, and deletes it if it does not. */
  private void settleOwnCopy(Era era, boolean inFull, List<String> trouble)
      throws IOException, RocksDBException {
    Path copy = era.fileIn(own);
    if (dropping == Dropping.ONCE_ARCHIVED && Files.exists(copy)) {
      repair(era);
      Files.delete(copy);
    } else if (dropping == Dropping.ONCE_BACKED_UP && (inFull || !TableFiles.opens(copy))) {
      FileStore disk = Files.getFileStore(store.directory());
      if (!TableFiles.opens(copy) && disk.getUsableSpace() < disk.getTotalSpace() / 2) {
        trouble.add("this node has no room for a second copy of its old history; set an archive");
        return;
      }
      try (Cursor source = Segment.open(copies(era).getFirst(), era)) {
        writeOwnCopy(era, source, era.archivedDigest());
      }
    }
  }

  private void repair(Era era) throws IOException, RocksDBException {
    List<Path> intact = new ArrayList<>();
    for (Path copy : copies(era)) {
      if (Segment.isSound(copy, era, era.archivedDigest())) {
        intact.add(copy);
      }
    }
    if (intact.isEmpty() && Segment.isSound(era.fileIn(own), era, era.archivedDigest())) {
      intact.add(era.fileIn(own));
    }
    if (intact.isEmpty()) {
      IOException lost =
          new IOException("no archive directory has a sound copy; restore one from a backup");
      for (Path copy : copies(era)) {
        try {
          Files.write(doubt(copy), new byte[0]);
        } catch (IOException e) {
          lost.addSuppressed(e);
        }
      }
      throw lost;
    }
    // One directory that cannot be written must not keep the others from their copies.
    List<String> failures = new ArrayList<>();
    for (Path copy : copies(era)) {
      try {
        if (!intact.contains(copy)) {
          LOG.warn("{} is missing or damaged; copying it from {}", copy, intact.getFirst());
          try (Cursor source = Segment.open(intact.getFirst(), era)) {
            Segment.write(source, era, era.archivedDigest(), copy, drafter);
          }
        }
        Files.write(voucher(copy, node), new byte[0]);
        Files.deleteIfExists(doubt(copy));
      } catch (IOException | RocksDBException e) {
        failures.add("cannot write in " + copy.getParent() + ": " + e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
  }

  private boolean isVouchedByOthers(Era era) throws IOException {
    for (Path copy : copies(era)) {
      try (var vouchers =
          Files.newDirectoryStream(copy.getParent(), voucher(copy, "*").getFileName().toString())) {
        if (com.google.common.collect.Iterables.all(vouchers, voucher(copy, node)::equals)) {
          return false;
        }
      }
    }
    return true;
  }

  private List<Path> copies(Era era) {
    return directories.stream().map(era::fileIn).toList();
  }

  /** Has every node read the era in each round, so that no restart forgets its damage. */
  private static Path doubt(Path copy) {
    return copy.resolveSibling(copy.getFileName() + ".unsound");
  }

  private static Path voucher(Path copy, String node) {
    return copy.resolveSibling(copy.getFileName() + ".read-by-" + node);
  }
}
