package io.fenceline.log;

import com.google.protobuf.ByteString;
import io.fenceline.log.core.Committed;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.SettledEntries;
import io.fenceline.protocol.pb.RecoveryState;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.TableRow;
import io.fenceline.raft.storage.StoppedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What is left of a log that has lost its majority, opened with no node running. It works on a copy
 * in a scratch directory, and ends as a backup for a new log to be founded on.
 */
public final class LostLog implements AutoCloseable {
  private final Path scratch;
  private final WorkingState state;
  private List<Request> unsettled = List.of();

  private interface Loading {
    void into(LostLog lost) throws IOException;
  }

  private LostLog(Path scratch) throws IOException {
    this.scratch = scratch;
    // A history that has failed cannot be saved, which is where that is reported.
    state = new WorkingState(stateIn(scratch), "", _ -> {});
  }

  /** Opens a backup, which the caller has checked. The caller deletes the scratch directory. */
  public static LostLog ofBackup(Path backup, Path scratch) throws IOException {
    Backups.restore(backup, stateIn(scratch));
    return open(scratch, lost -> lost.state.readBackup());
  }

  /** The same for the replicated log's directory on a node that has stopped. */
  public static LostLog ofSurvivor(Path raft, Path scratch) throws IOException {
    StoppedLog log = new StoppedLog(raft, scratch);
    return open(scratch, lost -> lost.replay(log));
  }

  private static LostLog open(Path scratch, Loading loading) throws IOException {
    LostLog lost = new LostLog(scratch);
    try {
      loading.into(lost);
      return lost;
    } catch (IOException | RuntimeException e) {
      lost.close();
      throw e;
    }
  }

  private static Path stateIn(Path scratch) {
    return scratch.resolve("state");
  }

  private void replay(StoppedLog log) throws IOException {
    if (log.state().isPresent()) {
      state.load(log.state().get());
    }
    SettledEntries entries = new SettledEntries(state.ledger());
    log.forEach(
        entry -> entries.add(entry.index(), Committed.decode(entry, _ -> ReadAhead.NONE).entry()));
    unsettled = entries.unsettled();
    if (!state.ledger().founded()) {
      throw new IOException("the node's log holds no founded cluster; use another, or a backup");
    }
  }

  /** As {@link io.fenceline.log.ledger.Recoveries#firstCluster}. */
  public long firstCluster() {
    return state.ledger().recoveries().firstCluster();
  }

  /** The names of the hosts in its registry. */
  public List<String> hosts() {
    return state.ledger().registry().tables().stream().map(TableRow::getHost).distinct().toList();
  }

  /** As {@link io.fenceline.log.ledger.Recoveries#prepare}. */
  public RecoveryState prepareRecovery(long offMicros) {
    state.ledger().recoveries().prepare(offMicros, unsettled);
    return state.ledger().recoveries().last().orElseThrow();
  }

  public void signRecovery(ByteString signature) {
    state.ledger().recoveries().sign(signature);
  }

  /** Writes the state as a backup in the scratch directory, and returns that. */
  public Path save() throws IOException {
    Path backup = Files.createDirectory(scratch.resolve("backup"));
    state.save(backup).join();
    return Backups.seal(backup);
  }

  @Override
  public void close() throws IOException {
    state.close();
  }
}
