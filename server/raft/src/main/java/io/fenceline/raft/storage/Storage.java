package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.group.LocalNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that a node keeps on its disk, checked before the Raft library is given any of it. */
public final class Storage extends DefaultJRaftServiceFactory {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private final VoteStore vote;
  private final LogStore log;
  private final SnapshotFiles snapshots = new SnapshotFiles();

  /**
   * Opens the data. Damaged data is set aside, which leaves an empty disk for the start gate to
   * deal with, unless there is no other node to repair it from.
   */
  public static Storage open(
      DataDirectory directory, DiskMonitor disk, RestartMark mark, LocalNode self)
      throws IOException {
    try {
      return new Storage(directory, disk, mark);
    } catch (CorruptionException e) {
      if (self.configured().current().size() == 1) {
        throw new IOException(
            e.getMessage() + "; no other node has a copy, so restore from a backup", e);
      }
      Path aside = directory.setAside();
      LOG.error(
          "{}: {}. The data is now in {}, and will be fetched again from the other nodes",
          self.name(),
          e.getMessage(),
          aside);
      return new Storage(directory, disk, mark);
    }
  }

  private Storage(DataDirectory directory, DiskMonitor disk, RestartMark mark) throws IOException {
    directory.prepare();
    vote = new VoteStore(directory.vote(), disk, mark);
    long snapshotIndex = verifyLatestSnapshot(directory.snapshots());
    log = new LogStore(directory.entries(), vote.getTerm() == 0 && snapshotIndex == 0, disk, mark);
    boolean hasEntries = snapshotIndex > 0 || log.getLastLogIndex() > 0;
    if (hasEntries && vote.getTerm() == 0) {
      log.close();
      throw new CorruptionException(directory.vote() + " is missing");
    }
    if (log.getFirstLogIndex() > snapshotIndex + 1) {
      log.close();
      throw new CorruptionException(
          "no snapshot in %s covers the entries before %d"
              .formatted(directory.snapshots(), log.getFirstLogIndex()));
    }
    DurableFiles.sync(directory.entries().resolve(".."));
  }

  /** Returns the index of the last entry that it covers, or 0 if there is no snapshot. */
  private long verifyLatestSnapshot(Path directory) throws IOException {
    // What a save or an install left behind when it was cut short.
    FileUtils.deleteDirectory(Files.createDirectories(directory).resolve("temp").toFile());
    String prefix = Snapshot.JRAFT_SNAPSHOT_PREFIX;
    long latest = 0;
    try (DirectoryStream<Path> all = Files.newDirectoryStream(directory, prefix + "*")) {
      for (Path snapshot : all) {
        String index = snapshot.getFileName().toString().substring(prefix.length());
        latest = Math.max(latest, Long.parseLong(index));
      }
    } catch (NumberFormatException e) {
      throw new IOException(directory + " holds something that is not a snapshot", e);
    }
    if (latest > 0) {
      snapshots.verify(directory.resolve(prefix + latest));
    }
    return latest;
  }

  public VoteStore vote() {
    return vote;
  }

  public LogStore log() {
    return log;
  }

  public SnapshotFiles snapshots() {
    return snapshots;
  }

  @Override
  public LogStorage createLogStorage(String uri, com.alipay.sofa.jraft.option.RaftOptions unused) {
    return log;
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(
      String uri, com.alipay.sofa.jraft.option.RaftOptions unused) {
    return vote;
  }
}
