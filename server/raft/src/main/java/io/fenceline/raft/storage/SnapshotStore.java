package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.google.common.io.MoreFiles;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** The library's store of snapshots, which takes the leader's by way of a {@link SnapshotCopy}. */
final class SnapshotStore extends LocalSnapshotStorage {
  private static final Duration ABANDONED = Duration.ofHours(1);

  private final DataDirectory directory;

  SnapshotStore(DataDirectory directory, RaftOptions options) {
    super(directory.snapshots().toString(), "", options);
    this.directory = directory;
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    SnapshotCopy copy = new SnapshotCopy(this, uri, options);
    copy.start();
    return copy;
  }

  /** A node that makes its own snapshots has caught up, and will never finish an earlier copy. */
  @Override
  public SnapshotWriter create() {
    var left = directory.incoming().toFile();
    if (left.exists() && System.currentTimeMillis() - left.lastModified() > ABANDONED.toMillis()) {
      FileUtils.deleteQuietly(left);
    }
    return super.create();
  }

  /** Makes room for these files. Tables that this node seems to have already are not sent again. */
  IncomingFiles expect(Map<String, String> checksums) throws IOException {
    IncomingFiles incoming = new IncomingFiles(directory.incoming(), checksums);
    Path latest = SnapshotFiles.at(directory.snapshots(), getLastSnapshotIndex());
    for (Map.Entry<String, String> file : checksums.entrySet()) {
      Path own = SnapshotFiles.within(latest, file.getKey());
      if (SnapshotFiles.isTableOfSize(own, file.getValue())
          && Files.notExists(incoming.path(file.getKey()))) {
        Files.createLink(incoming.path(file.getKey()), own);
      }
    }
    return incoming;
  }

  /** Makes files that have all arrived, and are synced, the latest snapshot. */
  SnapshotReader adopt(LocalSnapshotMetaTable list, IncomingFiles incoming) throws IOException {
    SnapshotWriter writer = super.create();
    if (writer == null) {
      throw new IOException("cannot write in " + directory.snapshots());
    }
    for (String name : list.listFiles()) {
      Path file = Path.of(writer.getPath(), name);
      MoreFiles.createParentDirectories(file);
      Files.move(incoming.path(name), file);
      writer.addFile(name, list.getFileMeta(name));
    }
    try (Stream<Path> tree = Files.walk(Path.of(writer.getPath()))) {
      for (Path folder : tree.filter(Files::isDirectory).toList()) {
        DurableFiles.sync(folder);
      }
    }
    writer.saveMeta(list.getMeta());
    writer.close();
    Files.delete(directory.incoming());
    return open();
  }
}
