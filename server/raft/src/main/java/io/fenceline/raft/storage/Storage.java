package io.fenceline.raft.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.Replica;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that a node keeps on its disk, checked before the Raft library is given any of it. */
public final class Storage extends DefaultJRaftServiceFactory {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private final VoteStore vote;
  private final LogStore log;
  private final SnapshotFiles snapshots;
  private final DeferredChecks deferred;
  private final DataDirectory directory;
  private long snapshotIndex;

  /** The other nodes, as one with a damaged snapshot and a sound log needs them. */
  public interface Lenders {
    /**
     * Waits until another node's snapshot that covers this index is in the directory and has passed
     * the check. Returns false instead once enough others have shown that they hold every accepted
     * entry.
     */
    boolean borrow(long index, Path directory, IOConsumer<Path> check) throws IOException;
  }

  /**
   * Opens the data. A damaged snapshot is replaced, and the log and the vote are kept. Failing
   * that, or if those are damaged, all is set aside, which leaves an empty disk for the start gate
   * to deal with. A node that has no other to repair it from does neither.
   *
   * @param checkedBytes how much of its tables it reads now, and does not leave to {@link
   *     #deferred}
   */
  public static Storage open(
      DataDirectory directory,
      DiskMonitor disk,
      RestartMark mark,
      LocalNode self,
      Replica replica,
      Lenders lenders,
      long checkedBytes)
      throws IOException {
    boolean alone = self.configured().current().size() == 1;
    try {
      Storage storage =
          new Storage(
              directory, disk, mark, replica, alone ? (_, _, _) -> false : lenders, checkedBytes);
      if (alone) {
        storage.log.bypassTail();
      }
      return storage;
    } catch (CorruptionException e) {
      if (alone) {
        throw new IOException(
            e.getMessage() + "; no other node has a copy, so restore from a backup", e);
      }
      Path aside = directory.setAside();
      LOG.error(
          "{}: {}. The data is now in {}, and will be fetched again from the other nodes",
          self.name(),
          e.getMessage(),
          aside);
      return new Storage(directory, disk, mark, replica, lenders, checkedBytes);
    }
  }

  private Storage(
      DataDirectory directory,
      DiskMonitor disk,
      RestartMark mark,
      Replica replica,
      Lenders lenders,
      long checkedBytes)
      throws IOException {
    this.directory = directory;
    snapshots = new SnapshotFiles(replica);
    deferred = new DeferredChecks(directory.unchecked(), snapshots);
    directory.prepare();
    vote = new VoteStore(directory.vote(), disk, mark);
    // What a save or an install left behind when it was cut short.
    FileUtils.deleteDirectory(
        Files.createDirectories(directory.snapshots()).resolve("temp").toFile());
    snapshotIndex = SnapshotFiles.latest(directory.snapshots());
    log = new LogStore(directory, vote.getTerm() == 0 && snapshotIndex == 0, disk, mark, replica);
    try {
      if ((snapshotIndex > 0 || log.getLastLogIndex() > 0) && vote.getTerm() == 0) {
        throw new CorruptionException(directory.vote() + " is missing");
      }
      verifyOrReplaceSnapshot(lenders, checkedBytes);
      FileUtils.deleteDirectory(directory.nextSnapshot().toFile());
      DurableFiles.sync(directory.entries().resolve(".."));
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  private void verifyOrReplaceSnapshot(Lenders lenders, long checkedBytes) throws IOException {
    long beforeLog = log.getFirstLogIndex() - 1;
    try {
      if (beforeLog > snapshotIndex) {
        throw new CorruptionException(
            "no snapshot in " + directory.snapshots() + " covers the entries through " + beforeLog);
      }
      if (snapshotIndex > 0) {
        deferred.verify(SnapshotFiles.at(directory.snapshots(), snapshotIndex), checkedBytes);
      }
    } catch (CorruptionException e) {
      LOG.error("{}. Looking for a sound snapshot on the other nodes", e.getMessage());
      // With the log, it must hold all that the damaged one did.
      long needed = log.getLastLogIndex() >= snapshotIndex ? beforeLog : snapshotIndex;
      if (!lenders.borrow(Math.max(1, needed), directory.nextSnapshot(), snapshots::verify)) {
        throw e;
      }
      Path aside = directory.setSnapshotsAside();
      adoptNextSnapshot();
      LOG.warn("another node's snapshot has replaced the damaged one, which is now in {}", aside);
    }
  }

  /**
   * Has a replica that has no snapshot {@link Replica#begin}. If it has a state and the log is new,
   * that becomes the snapshot of entry 1. No node is then ever sent the entries without the state.
   */
  public void begin(Replica replica, Membership founders) throws IOException {
    boolean isNew = log.getLastLogIndex() == 0 && vote.getTerm() <= 1 && !directory.isRepairing();
    Path next = directory.nextSnapshot();
    Path first = SnapshotFiles.at(directory.snapshots(), 1);
    SnapshotMeta meta =
        SnapshotMeta.newBuilder()
            .setLastIncludedIndex(1)
            .setLastIncludedTerm(1)
            .addAllPeers(
                founders.current().stream()
                    .map(member -> member.peerId().toString())
                    .sorted()
                    .toList())
            .build();
    if (snapshotIndex == 0 && replica.begin() && isNew) {
      replica.save(Files.createDirectories(SnapshotFiles.state(next))).join();
      snapshots.finish(next, meta);
      adoptNextSnapshot();
    } else if (snapshotIndex == 1
        && isNew
        && vote.getVotedFor().isEmpty()
        && !SnapshotFiles.meta(first).equals(meta)) {
      // Until there has been an election, an operator may still correct the members.
      FileUtils.copyDirectory(
          SnapshotFiles.state(first).toFile(), SnapshotFiles.state(next).toFile());
      snapshots.finish(next, meta);
      Files.move(first, directory.snapshots().resolve("temp"), ATOMIC_MOVE);
      adoptNextSnapshot();
    }
  }

  /** Leaves the disk as a crash does between the install of a snapshot and the log's reset. */
  private void adoptNextSnapshot() throws IOException {
    SnapshotMeta meta = SnapshotFiles.meta(directory.nextSnapshot());
    long term = meta.getLastIncludedTerm();
    if (term > vote.getTerm() && !vote.setTermAndVotedFor(term, PeerId.emptyPeer())) {
      throw new IOException("cannot write " + directory.vote());
    }
    snapshotIndex = meta.getLastIncludedIndex();
    Files.move(
        directory.nextSnapshot(),
        SnapshotFiles.at(directory.snapshots(), snapshotIndex),
        ATOMIC_MOVE);
    DurableFiles.sync(directory.snapshots());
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

  public DeferredChecks deferred() {
    return deferred;
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return new SnapshotStore(directory, options.getRaftOptions());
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
