package io.fenceline.log;

import static java.util.Comparator.comparing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fenceline.log.core.Committed;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.Recoveries;
import io.fenceline.log.ledger.SettledEntries;
import io.fenceline.protocol.pb.RecoveryState;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.TableRow;
import io.fenceline.raft.storage.StoppedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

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
    evenOut(state, entries);
    unsettled = entries.unsettled();
    if (!state.ledger().founded()) {
      throw new IOException("the node's log holds no founded cluster; use another, or a backup");
    }
  }

  /**
   * A snapshot's history may be ahead of its rows, and would then skip the new log's first events
   * as ones that it has.
   */
  static void evenOut(WorkingState state, SettledEntries entries) throws IOException {
    entries.settleThrough(state.lastEvent());
    if (state.ledger().event() < state.history().event()) {
      throw new IOException(
          "the node's log lacks entries that its snapshot needs; use another node, or a backup");
    }
  }

  /** As {@link io.fenceline.log.ledger.Recoveries#firstCluster}. */
  public long firstCluster() {
    return state.ledger().recoveries().firstCluster();
  }

  /** Its settings, with what a survivor's last requests may have added. */
  private Map<String, String> settings() {
    Map<String, String> all = new HashMap<>(state.ledger().settings());
    unsettled.stream()
        .map(Request::getSetting)
        .filter(setting -> !setting.getValue().isEmpty())
        .forEach(setting -> all.putIfAbsent(setting.getKey(), setting.getValue()));
    return all;
  }

  /** The names of the hosts in its registry. */
  public List<String> registeredHosts() {
    return state.ledger().registry().tables().stream().map(TableRow::getHost).distinct().toList();
  }

  /**
   * Its records of hosts' credentials. Those of an authority that it had replaced are left out. The
   * last authority is the one whose nodes' certificates end last.
   */
  public List<CredentialRecord> hostRecords() {
    ListMultimap<String, CredentialRecord> byAuthority = ArrayListMultimap.create();
    settings()
        .forEach((key, value) ->
            CredentialRecords.authorityIn(key)
                .ifPresent(authority ->
                    byAuthority.put(
                        authority,
                        CredentialRecord.parse(key.substring(key.lastIndexOf('.') + 1), value))));
    return byAuthority.entries().stream()
        .max(
            comparing((Map.Entry<String, CredentialRecord> each) ->
                    each.getValue().kind().equals(CredentialRecord.NODE)
                        && !each.getValue().isEndless())
                .thenComparing(each -> each.getValue().ends()))
        .stream()
        .flatMap(last -> byAuthority.get(last.getKey()).stream())
        .filter(record -> record.kind().equals(CredentialRecord.HOST))
        .toList();
  }

  /** The ids of the credentials and tokens that it has withdrawn, or may have. */
  public Set<String> withdrawn() {
    return settings().keySet().stream()
        .filter(key -> key.startsWith(Ledger.WITHDRAWN))
        .map(key -> key.substring(Ledger.WITHDRAWN.length()))
        .collect(Collectors.toSet());
  }

  /** As {@link Recoveries#oweToRestore}. */
  public void prepareRestore() {
    state.ledger().recoveries().oweToRestore(unsettled);
  }

  /** In words, a survivor's last requests that the operator must send again. */
  public List<String> dropped() {
    return LastRequests.dropped(unsettled);
  }

  /** The archived files that its history needs. It looks for none of them. */
  public ArchiveList archive() {
    return new ArchiveList(
        Lists.transform(ArchiveSettings.directories(state.ledger().settings()), Path::toString),
        state.history().archivedFiles());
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
