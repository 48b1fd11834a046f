package io.fenceline.raft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.google.common.primitives.Longs;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checksums a snapshot's files. The replica's are under {@code state/}. The library's list of them
 * has no checksum of its own, so the file {@code contents} repeats it.
 */
public final class SnapshotFiles {
  public static final String CONTENTS = "contents";
  public static final String LIST = Snapshot.JRAFT_SNAPSHOT_META_FILE;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFiles.class);
  private static final int BUFFER_BYTES = 128 << 10;

  /** A file on this disk. Names will not do: RocksDB gives one name to different files. */
  private record Inode(Object key, long size, FileTime modified) {
    Inode(BasicFileAttributes file) {
      this(file.fileKey(), file.size(), file.lastModifiedTime());
    }
  }

  /** The checksums of the latest snapshot's unchanging files, which are also known to be synced. */
  private Map<Inode, String> known = Map.of();

  private final StateChecks checks;

  /** A state's files: their checksums by name, and those that fail their own checks. */
  private record Found(SortedMap<String, String> sums, Set<Path> damaged) {}

  SnapshotFiles(StateChecks checks) {
    this.checks = checks;
  }

  public static Path state(Path snapshot) {
    return snapshot.resolve("state");
  }

  public static Path at(Path snapshots, long index) {
    return snapshots.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
  }

  /** The index of the last entry that the latest snapshot covers, or 0 if there is none. */
  public static long latest(Path snapshots) throws IOException {
    String prefix = Snapshot.JRAFT_SNAPSHOT_PREFIX;
    long latest = 0;
    try (DirectoryStream<Path> all = Files.newDirectoryStream(snapshots, prefix + "*")) {
      for (Path snapshot : all) {
        String index = snapshot.getFileName().toString().substring(prefix.length());
        latest = Math.max(latest, Long.parseLong(index));
      }
    } catch (NumberFormatException e) {
      throw new IOException(snapshots + " holds something that is not a snapshot", e);
    }
    return latest;
  }

  public static String checksum(long size, CRC32C crc) {
    return size + ":" + HexFormat.of().toHexDigits((int) crc.getValue());
  }

  /** The files that a finished snapshot lists, with their checksums. */
  public static SortedMap<String, String> listed(Path snapshot) throws IOException {
    LocalSnapshotMetaTable table = table(snapshot);
    SortedMap<String, String> files = checksums(table);
    String contents = new String(readPart(snapshot.resolve(CONTENTS)), UTF_8);
    if (!files.containsKey(CONTENTS)
        || !withAsciiDigits(contents).equals(contents(table.getMeta(), files))) {
      throw new CorruptionException(
          snapshot.resolve(LIST) + " does not match " + snapshot.resolve(CONTENTS));
    }
    return files;
  }

  static SortedMap<String, String> checksums(LocalSnapshotMetaTable table) {
    SortedMap<String, String> files = new TreeMap<>();
    for (String name : table.listFiles()) {
      files.put(name, withAsciiDigits(table.getFileMeta(name).getChecksum()));
    }
    return files;
  }

  /** Resolves a name that another node has listed. */
  public static Path within(Path snapshot, String name) throws CorruptionException {
    Path file = snapshot.resolve(name).normalize();
    if (!file.startsWith(snapshot)) {
      throw new CorruptionException(name + " is outside the snapshot");
    }
    return file;
  }

  public static long size(String checksum) throws CorruptionException {
    Long size = Longs.tryParse(checksum.substring(0, Math.max(0, checksum.indexOf(':'))));
    if (size == null) {
      throw new CorruptionException("'" + checksum + "' is not a checksum");
    }
    return size;
  }

  static boolean isTableOfSize(Path file, String checksum) throws IOException {
    return file.toString().endsWith(".sst")
        && Files.isRegularFile(file)
        && Files.size(file) == size(checksum);
  }

  /** Has the next check take these tables, and only these, to match their checksums unread. */
  synchronized void presume(Path snapshot, Map<String, String> checksums) throws IOException {
    known = new HashMap<>();
    for (Map.Entry<String, String> table : checksums.entrySet()) {
      known.put(
          new Inode(
              Files.readAttributes(snapshot.resolve(table.getKey()), BasicFileAttributes.class)),
          table.getValue());
    }
  }

  /** The last entry that a snapshot covers, and the members as of then. */
  static SnapshotMeta meta(Path snapshot) throws IOException {
    return table(snapshot).getMeta();
  }

  /**
   * The library's own reader fails alike on damage and on a file that it cannot open. The file is a
   * message's type and then the message, each after its length.
   */
  private static LocalSnapshotMetaTable table(Path snapshot) throws IOException {
    ByteBuffer list = ByteBuffer.wrap(readPart(snapshot.resolve(LIST)));
    byte[] type = LocalSnapshotPbMeta.getDescriptor().getFullName().getBytes(UTF_8);
    int start = type.length + 2 * Integer.BYTES;
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(new RaftOptions());
    if (list.limit() < start
        || list.getInt(0) != type.length
        || !list.slice(Integer.BYTES, type.length).equals(ByteBuffer.wrap(type))
        || list.getInt(start - Integer.BYTES) != list.limit() - start
        || !table.loadFromIoBufferAsRemote(
            ByteBuffer.wrap(Arrays.copyOfRange(list.array(), start, list.limit())))
        || !table.hasMeta()) {
      throw new CorruptionException(snapshot.resolve(LIST) + " is damaged");
    }
    return table;
  }

  private static byte[] readPart(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      throw new CorruptionException(file + " is missing", e);
    }
  }

  /** Releases up to 0.3.0 wrote numbers in the digits of the process's locale. */
  private static String withAsciiDigits(String text) {
    StringBuilder ascii = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            c -> ascii.appendCodePoint(Character.isDigit(c) ? '0' + Character.digit(c, 10) : c));
    return ascii.toString();
  }

  /** Syncs and lists what the replica has saved. Returns its damaged files, and then lists none. */
  public Set<Path> finish(SnapshotWriter writer) throws IOException {
    return finish(Path.of(writer.getPath()), writer.getCurrentMeta(), writer::addFile);
  }

  /** The same for a snapshot that the library is not making. */
  void finish(Path snapshot, SnapshotMeta meta) throws IOException {
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(new RaftOptions());
    table.setMeta(meta);
    Set<Path> damaged = finish(snapshot, meta, table::addFile);
    if (!damaged.isEmpty()) {
      throw new CorruptionException(damaged + " is damaged");
    }
    if (!table.saveToFile(snapshot.resolve(LIST).toString())) {
      throw new IOException("cannot write " + snapshot.resolve(LIST));
    }
    DurableFiles.sync(snapshot.resolve(LIST));
    DurableFiles.sync(snapshot);
  }

  private synchronized Set<Path> finish(
      Path snapshot, SnapshotMeta meta, BiConsumer<String, LocalFileMeta> list) throws IOException {
    Found found = syncAndChecksum(snapshot, false);
    if (found.damaged().isEmpty()) {
      checks.checkState(state(snapshot), Set.of());
      Path contents = Files.writeString(snapshot.resolve(CONTENTS), contents(meta, found.sums()));
      found.sums().put(CONTENTS, syncAndRead(contents));
      found
          .sums()
          .forEach((name, sum) ->
              list.accept(name, LocalFileMeta.newBuilder().setChecksum(sum).build()));
    }
    return found.damaged();
  }

  /**
   * Checks the files that a snapshot lists, and removes any others. Returns whether it is whole,
   * and false if it has damage that the replica can salvage it from.
   */
  public synchronized boolean verify(Path snapshot) throws IOException {
    SortedMap<String, String> expected = listed(snapshot);
    expected.remove(CONTENTS);
    Files.createDirectories(state(snapshot));
    Found found = syncAndChecksum(snapshot, true);
    for (Map.Entry<String, String> file : expected.entrySet()) {
      Path path = snapshot.resolve(file.getKey());
      if (!file.getValue().equals(found.sums().remove(file.getKey()))
          && !found.damaged().contains(path)) {
        throw new CorruptionException(path + " is missing or has changed");
      }
    }
    // When an install is cancelled, the library leaves the file it was copying to the next one.
    for (String stray : found.sums().keySet()) {
      Files.delete(snapshot.resolve(stray));
      found.damaged().remove(snapshot.resolve(stray));
    }
    checks.checkState(state(snapshot), found.damaged());
    return found.damaged().isEmpty();
  }

  /** A node that loads a snapshot serves nobody, and so may use every core. */
  private Found syncAndChecksum(Path snapshot, boolean inParallel) throws IOException {
    List<Path> tree;
    try (Stream<Path> paths = Files.walk(state(snapshot))) {
      tree = paths.toList();
    }
    Found found = new Found(new ConcurrentSkipListMap<>(), ConcurrentHashMap.newKeySet());
    Map<Inode, String> unchanging = new ConcurrentHashMap<>();
    IOConsumer<Path> read =
        path -> {
          BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
          if (file.isDirectory()) {
            DurableFiles.sync(path);
            return;
          }
          String name = snapshot.relativize(path).toString();
          Inode inode = new Inode(file);
          String sum = known.containsKey(inode) ? known.get(inode) : syncAndRead(path);
          found.sums().put(name, sum);
          if (!name.endsWith(".sst") && !name.endsWith(".seg")) {
            return;
          }
          // After the checksum, so that damage which comes between the two fails one of them.
          if (known.containsKey(inode) || isSound(path)) {
            unchanging.put(inode, sum);
          } else {
            found.damaged().add(path);
          }
        };
    try {
      (inParallel ? tree.parallelStream() : tree.stream()).forEach(read.asConsumer());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    known = unchanging;
    return found;
  }

  boolean isSound(Path file) throws IOException {
    try {
      checks.checkFile(file);
      return true;
    } catch (CorruptionException e) {
      LOG.error("{}", e.getMessage());
      return false;
    }
  }

  /** Syncs a file, and returns its checksum as a snapshot lists it. */
  public static String syncAndRead(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path);
        Arena memory = Arena.ofConfined()) {
      file.force(true);
      ByteBuffer buffer = memory.allocate(BUFFER_BYTES).asByteBuffer();
      CRC32C crc = new CRC32C();
      while (file.read(buffer.clear()) >= 0) {
        crc.update(buffer.flip());
      }
      return checksum(file.position(), crc);
    }
  }

  private static String contents(SnapshotMeta meta, SortedMap<String, String> files) {
    StringBuilder text =
        new StringBuilder(
            "entry %s of term %s\nmembers %s\nold members %s\n"
                .formatted(
                    meta.getLastIncludedIndex(),
                    meta.getLastIncludedTerm(),
                    String.join(" ", meta.getPeersList()),
                    String.join(" ", meta.getOldPeersList())));
    files.forEach((name, sum) -> {
      if (!name.equals(CONTENTS)) {
        text.append(sum).append(' ').append(name).append('\n');
      }
    });
    return text.toString();
  }
}
