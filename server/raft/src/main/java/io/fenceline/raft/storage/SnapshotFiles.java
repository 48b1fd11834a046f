package io.fenceline.raft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.IOConsumer;

/**
 * Checksums a snapshot's files. The replica's are under {@code state/}. The library's list of them
 * has no checksum of its own, so the file {@code contents} repeats it.
 */
public final class SnapshotFiles {
  private static final String CONTENTS = "contents";
  private static final int BUFFER_BYTES = 128 << 10;

  /** A file on this disk. Names will not do: RocksDB gives one name to different files. */
  private record Inode(Object key, long size, FileTime modified) {}

  /** The checksums of the latest snapshot's unchanging files, which are also known to be synced. */
  private Map<Inode, String> known = Map.of();

  public static Path state(Path snapshot) {
    return snapshot.resolve("state");
  }

  public static String checksum(long size, CRC32C crc) {
    return "%d:%08x".formatted(size, crc.getValue());
  }

  /** The files that a finished snapshot lists, with their checksums. */
  public static SortedMap<String, String> listed(Path snapshot) throws IOException {
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(new RaftOptions());
    Path list = snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    try {
      if (!table.loadFromFile(list.toString()) || !table.hasMeta()) {
        throw new IOException("it is missing or empty");
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      // The library allocates whatever length it reads.
      throw new CorruptionException("cannot read " + list + ": " + e.getMessage(), e);
    }
    SortedMap<String, String> files = new TreeMap<>();
    table.listFiles().forEach(name -> files.put(name, table.getFileMeta(name).getChecksum()));
    Path contents = snapshot.resolve(CONTENTS);
    if (!files.containsKey(CONTENTS)
        || !Files.exists(contents)
        || !Arrays.equals(Files.readAllBytes(contents), contents(table.getMeta(), files))) {
      throw new CorruptionException(list + " does not match " + contents);
    }
    return files;
  }

  /** Syncs and lists what the replica has saved. */
  public synchronized void finish(SnapshotWriter writer) throws IOException {
    Path snapshot = Path.of(writer.getPath());
    SortedMap<String, String> files = syncAndChecksum(snapshot, false);
    Path contents = snapshot.resolve(CONTENTS);
    Files.write(contents, contents(writer.getCurrentMeta(), files));
    files.put(CONTENTS, syncAndRead(contents));
    files.forEach(
        (name, sum) -> writer.addFile(name, LocalFileMeta.newBuilder().setChecksum(sum).build()));
  }

  /** Checks the files that a snapshot lists, and removes any others. */
  public synchronized void verify(Path snapshot) throws IOException {
    SortedMap<String, String> expected = listed(snapshot);
    expected.remove(CONTENTS);
    Files.createDirectories(state(snapshot));
    SortedMap<String, String> found = syncAndChecksum(snapshot, true);
    for (Map.Entry<String, String> file : expected.entrySet()) {
      if (!file.getValue().equals(found.remove(file.getKey()))) {
        throw new CorruptionException(
            snapshot.resolve(file.getKey()) + " is missing or has changed");
      }
    }
    // When an install is cancelled, the library leaves the file it was copying to the next one.
    for (String stray : found.keySet()) {
      Files.delete(snapshot.resolve(stray));
    }
  }

  /** A node that loads a snapshot serves nobody, and so may use every core. */
  private SortedMap<String, String> syncAndChecksum(Path snapshot, boolean inParallel)
      throws IOException {
    List<Path> tree;
    try (Stream<Path> paths = Files.walk(state(snapshot))) {
      tree = paths.toList();
    }
    SortedMap<String, String> files = new ConcurrentSkipListMap<>();
    Map<Inode, String> unchanging = new ConcurrentHashMap<>();
    IOConsumer<Path> read =
        path -> {
          BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
          if (file.isDirectory()) {
            DurableFiles.sync(path);
            return;
          }
          String name = snapshot.relativize(path).toString();
          Inode inode = new Inode(file.fileKey(), file.size(), file.lastModifiedTime());
          String sum = known.containsKey(inode) ? known.get(inode) : syncAndRead(path);
          files.put(name, sum);
          if (name.endsWith(".sst") || name.endsWith(".seg")) {
            unchanging.put(inode, sum);
          }
        };
    try {
      (inParallel ? tree.parallelStream() : tree.stream()).forEach(read.asConsumer());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    known = unchanging;
    return files;
  }

  private static String syncAndRead(Path path) throws IOException {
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

  private static byte[] contents(SnapshotMeta meta, SortedMap<String, String> files) {
    StringBuilder text =
        new StringBuilder(
            "entry %d of term %d\nmembers %s\nold members %s\n"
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
    return text.toString().getBytes(UTF_8);
  }
}
