package io.fenceline.raft;

import static com.google.common.base.Verify.verify;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.service.Lap;
import io.fenceline.raft.storage.CorruptionException;
import io.fenceline.raft.storage.SnapshotFiles;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the {@link Replica} from the library's state machine thread. Any failure is fatal. */
final class ReplicaDriver extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaDriver.class);

  /** A replay may cover the whole log, which must not all be in memory at once. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private static final int MAX_BATCH_ENTRIES = 4_096;

  private final Member self;
  private final Replica replica;
  private final SnapshotFiles snapshots;
  private final CommitNotices commits;
  private final FatalErrors fatalErrors;
  private final AtomicLong unsavedBytes = new AtomicLong();
  private volatile @Nullable Member leader;
  private long batchedIndex;
  private volatile long appliedIndex;
  private volatile boolean inReplica;
  private final Lap applying = new Lap();

  ReplicaDriver(
      Member self,
      Replica replica,
      SnapshotFiles snapshots,
      CommitNotices commits,
      FatalErrors fatalErrors) {
    this.self = self;
    this.replica = replica;
    this.snapshots = snapshots;
    this.commits = commits;
    this.fatalErrors = fatalErrors;
  }

  @Nullable Member leader() {
    return leader;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  /** Whether the library's thread is waiting for the replica to take entries. */
  boolean isInReplica() {
    return inReplica;
  }

  /** How long the replica has lately needed to take a batch of entries. */
  long applyMillis() {
    return applying.millis();
  }

  /** How much has been applied since the latest snapshot began. */
  long unsavedBytes() {
    return unsavedBytes.get();
  }

  @Override
  public void onApply(Iterator entries) {
    while (entries.hasNext()) {
      if (!attempt(() -> applyBatch(entries))) {
        throw new IllegalStateException("the node has stopped");
      }
    }
  }

  private void applyBatch(Iterator entries) {
    List<Replica.Entry> batch = new ArrayList<>();
    long bytes = 0;
    long term = 0;
    boolean urgent = false;
    while (entries.hasNext() && bytes < MAX_BATCH_BYTES && batch.size() < MAX_BATCH_ENTRIES) {
      ByteBuffer data = entries.getData().slice();
      Object proposal = entries.done() instanceof Proposals.Open open ? open.committed() : null;
      verify(entries.getIndex() > batchedIndex, "entries are applied once, in order");
      batchedIndex = entries.getIndex();
      batch.add(new Replica.Entry(batchedIndex, data, proposal));
      urgent |= proposal != null && replica.isUrgent(proposal);
      bytes += data.remaining();
      term = entries.getTerm();
      entries.next();
    }
    if (urgent && self.equals(leader)) {
      commits.announce(term, batchedIndex, true);
    }
    unsavedBytes.addAndGet(bytes + batch.size());
    inReplica = true;
    applying.start();
    replica.apply(batch);
    applying.stop();
    inReplica = false;
    appliedIndex = batchedIndex;
    // After the replica, whose callers should not wait for this, and which may have proposed more.
    if (!urgent && self.equals(leader) && !replica.proposesSoon()) {
      commits.announce(term, batchedIndex, false);
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    unsavedBytes.set(0);
    FatalErrors.Job begin =
        () -> {
          Path state = Files.createDirectories(SnapshotFiles.state(Path.of(writer.getPath())));
          CompletableFuture<Void> saving = replica.save(state);
          fatalErrors.spawn("raft-snapshot", () -> done.run(finish(saving, writer)));
        };
    Status begun = outcome(begin);
    if (!begun.isOk()) {
      done.run(begun);
    }
  }

  private Status finish(CompletableFuture<Void> saving, SnapshotWriter writer) {
    Set<Path> damaged = new HashSet<>();
    Status finished =
        outcome(() -> {
          saving.get();
          damaged.addAll(snapshots.finish(writer));
          for (Path file : damaged) {
            if (!replica.mends(file)) {
              throw new CorruptionException(file + " is damaged");
            }
          }
        });
    if (damaged.isEmpty() || !finished.isOk()) {
      return finished;
    }
    unsavedBytes.incrementAndGet();
    return new Status(RaftError.EAGAIN, "the node has found damage, and is repairing itself");
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    Path snapshot = Path.of(reader.getPath());
    LOG.info("{}: loading {}", self.name(), snapshot);
    unsavedBytes.set(0);
    return attempt(() -> {
      if (snapshots.verify(snapshot)) {
        replica.load(SnapshotFiles.state(snapshot));
      } else {
        replica.salvage(SnapshotFiles.state(snapshot));
      }
      appliedIndex = reader.load().getLastIncludedIndex();
    });
  }

  @Override
  public void onLeaderStart(long term) {
    LOG.info("{}: elected in term {}", self.name(), term);
    leader = self;
    attempt(() -> replica.leading(term));
  }

  @Override
  public void onLeaderStop(Status reason) {
    if (self.equals(leader)) {
      LOG.info("{}: no longer leading: {}", self.name(), reason.getErrorMsg());
      leader = null;
      // Even after a failure, so that a stopped node does not go on believing that it leads.
      run(replica::following);
    }
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    Member next = Member.of(change.getLeaderId());
    LOG.info("{}: following {} in term {}", self.name(), next.name(), change.getTerm());
    leader = next;
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {
    leader = null;
  }

  @Override
  public void onConfigurationCommitted(Configuration members) {
    LOG.info("{}: the members are {}", self.name(), members);
  }

  @Override
  public void onError(RaftException error) {
    fatalErrors.fail(new IllegalStateException(error.getStatus().getErrorMsg(), error));
  }

  private Status outcome(FatalErrors.Job step) {
    return attempt(step) ? Status.OK() : new Status(RaftError.ESHUTDOWN, "the node has stopped");
  }

  /** After one failure the replica's state is unknown, so it is given nothing more. */
  private boolean attempt(FatalErrors.Job step) {
    return fatalErrors.cause() == null && run(step);
  }

  private boolean run(FatalErrors.Job step) {
    try {
      step.run();
      return true;
    } catch (Exception | Error e) {
      fatalErrors.fail(e);
      return false;
    }
  }
}
