package io.fenceline.raft.storage;

import static com.google.common.base.Verify.verify;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.LogEntryCorruptedException;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.fenceline.raft.Replica;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The Raft library's log, on {@link Entries}. Unlike the library's own store it names the cause of
 * a failure, checks every entry at the start, and compacts off the thread that appends.
 */
public final class LogStore implements LogStorage, AutoCloseable {
  private final Entries kept;
  private final RetainedEntries retained;
  private final DiskMonitor disk;
  private final RestartMark mark;
  private final List<LogEntry> configurations = new ArrayList<>();
  private final MemberHistory history = new MemberHistory();

  /** The library's disk thread writes these. It will ask for no entry before {@code first}. */
  private volatile long first = 1;

  private volatile long last;

  /** The library asks for the last entry's term with each append and heartbeat. */
  private volatile @Nullable LogEntry newest;

  private volatile LogEnd stored = LogEnd.EMPTY;

  /**
   * The last entry that the start found not to be whole. The log begins after it, so a snapshot
   * must cover it, and {@link Storage} borrows one if this node's does not.
   */
  private long spoiledIndex;

  private record Configured(LogId id, Membership members) {}

  /** Saves the disk thread reading the members anew for each write. */
  private Configured configured = new Configured(new LogId(), Membership.of(Map.of()));

  /** The library keeps this up to date, with the latest snapshot and each change of members. */
  private volatile ConfigurationManager members = new ConfigurationManager();

  LogStore(
      DataDirectory directory,
      boolean mayBeNew,
      DiskMonitor disk,
      RestartMark mark,
      Replica replica)
      throws IOException {
    this.mark = mark;
    this.kept = new Entries(directory, mayBeNew);
    this.retained = new RetainedEntries(kept, directory.entries());
    this.disk = disk;
    try {
      scan(directory.entries(), replica);
    } catch (IOException e) {
      kept.close();
      throw e;
    }
  }

  private void scan(Path directory, Replica replica) throws IOException {
    var indexes = new LongSummaryStatistics();
    long from = retained.storedEnd();
    kept.db()
        .forEachFrom(
            from,
            entry -> {
              indexes.accept(entry.getId().getIndex());
              stored = LogEnd.of(entry.getId());
              if (!EntryCheck.isWhole(entry)) {
                spoiledIndex = entry.getId().getIndex();
                configurations.clear();
              } else if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
                configurations.add(entry);
              } else if (entry.getType() == EntryType.ENTRY_TYPE_DATA && entry.getData() != null) {
                replica.found(entry.getId().getIndex(), entry.getData().asReadOnlyBuffer());
              }
            });
    if (indexes.getCount() > 0) {
      first = indexes.getMin();
      last = indexes.getMax();
    } else if (from > 0) {
      retained.deleteAll();
    }
    if (indexes.getCount() != last - first + 1) {
      throw new CorruptionException("entries are missing from the log in " + directory);
    }
    first = Math.max(first, spoiledIndex + 1);
  }

  /** The last entry on the disk, in this store or in the latest snapshot. It never waits. */
  public LogEnd end() {
    LogEnd snapshot = LogEnd.of(members.getSnapshot().getId());
    LogEnd entries = stored;
    return entries.index() > snapshot.index() ? entries : snapshot;
  }

  /** The last change of members in the log, synced or not. It is empty if the log is. */
  public ConfigurationEntry latestConfiguration() {
    ConfigurationEntry latest;
    do {
      latest = members.getLastConfiguration(); // Null while the library is removing the last one.
    } while (latest == null);
    return latest;
  }

  /**
   * What a candidate's log counts as for this member's vote. While the member is being added, the
   * old members hold all that is committed, and a candidate that is in the same change needs most
   * of them too. So the newcomer does not hold its own later entries against it. Those who have not
   * heard of the newcomer would not vote for it, and nobody could win. See gate.pml.
   */
  public LogEnd countedForVoteOf(Member member, LogEnd candidate) {
    LogEnd own = end();
    if (candidate.reaches(own) || !history.isAddingFrom(candidate.index(), member)) {
      return candidate;
    }
    LogEntry shared = getEntry(candidate.index());
    return shared != null && shared.getId().getTerm() == candidate.term() ? own : candidate;
  }

  /** See {@link MemberHistory#isEstablished}. */
  public boolean isEstablished(Member member, long committedIndex) {
    return history.isEstablished(member, members::getSnapshot, committedIndex);
  }

  @Override
  public boolean init(LogStorageOptions options) {
    members = options.getConfigurationManager();
    for (LogEntry entry : configurations) {
      members.add(MemberHistory.read(entry));
      history.add(MemberHistory.read(entry));
    }
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return first;
  }

  @Override
  public long getLastLogIndex() {
    return last;
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry cached = newest;
    if (cached != null && cached.getId().getIndex() == index) {
      return cached;
    }
    try {
      return index <= spoiledIndex ? null : kept.get(index);
    } catch (IOException e) {
      disk.fail(e);
      throw new LogEntryCorruptedException(e);
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    if (entries.isEmpty() || !disk.sync(() -> put(entries))) {
      return 0;
    }
    newest = entries.getLast();
    stored = LogEnd.of(entries.getLast().getId());
    last = entries.getLast().getId().getIndex();
    return entries.size();
  }

  private void put(List<LogEntry> entries) throws IOException {
    verify(entries.getFirst().getId().getIndex() == last + 1, "the log has no gap");
    kept.append(entries);
    for (LogEntry entry : entries) {
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        history.add(MemberHistory.read(entry));
      }
    }
    ConfigurationEntry latest = latestConfiguration();
    if (!latest.getId().equals(configured.id())) {
      configured = new Configured(latest.getId().copy(), Membership.of(latest));
    }
    mark.synced(LogEnd.of(entries.getLast().getId()), configured.members());
  }

  @Override
  public boolean truncatePrefix(long firstKept) {
    if (firstKept > last + 1) {
      return reset(firstKept);
    }
    first = Math.max(first, firstKept);
    history.dropBefore(first);
    return true;
  }

  @Override
  public boolean truncateSuffix(long lastKept) {
    LogEntry end = lastKept < first ? null : getEntry(lastKept);
    stored = end == null ? LogEnd.EMPTY : LogEnd.of(end.getId());
    return drop(lastKept + 1, lastKept);
  }

  @Override
  public boolean reset(long nextIndex) {
    first = nextIndex;
    stored = LogEnd.EMPTY;
    return drop(0, nextIndex - 1);
  }

  private boolean drop(long from, long newLast) {
    newest = null;
    last = newLast;
    history.dropFrom(from);
    return disk.sync(() -> kept.deleteFrom(from));
  }

  void bypassTail() {
    kept.bypassTail();
  }

  public RetainedEntries retained() {
    return retained;
  }

  /** Deletes the entries that the library has given up, beyond these limits. For one thread. */
  public void compact(Duration longest, long mostBytes) throws IOException {
    retained.trim(first, longest, mostBytes);
  }

  /** Retains none of the entries that the latest snapshot covers. */
  public void forgetCovered() {
    retained.forgetBefore(members.getSnapshot().getId().getIndex() + 1);
  }

  @Override
  public void shutdown() {
    // Storage closes the database, whether or not the library got as far as starting.
  }

  @Override
  public void close() {
    kept.close();
  }
}
