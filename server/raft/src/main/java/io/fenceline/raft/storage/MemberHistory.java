package io.fenceline.raft.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The entries on the disk that list the members. Any thread may call. */
final class MemberHistory {
  private final NavigableMap<Long, Membership> stored = new TreeMap<>();

  static ConfigurationEntry read(LogEntry entry) {
    List<PeerId> old = Objects.requireNonNullElse(entry.getOldPeers(), List.of());
    return new ConfigurationEntry(
        entry.getId(), new Configuration(entry.getPeers()), new Configuration(old));
  }

  synchronized void add(ConfigurationEntry entry) {
    stored.put(entry.getId().getIndex(), Membership.of(entry));
  }

  synchronized void dropFrom(long index) {
    stored.tailMap(index).clear();
  }

  synchronized void dropBefore(long index) {
    stored.headMap(index).clear();
  }

  /** Whether the log, from this entry to its end, is within one change that adds this member. */
  synchronized boolean isAddingFrom(long index, Member member) {
    Long began = stored.floorKey(index);
    if (began == null) {
      return false;
    }
    Membership change = requireNonNull(stored.get(began));
    return !change.old().isEmpty()
        && !change.old().contains(member)
        && stored.tailMap(began).values().stream().allMatch(change::equals);
  }

  /**
   * Whether the change that last added this member is known to have been committed. A leader begins
   * a change only after that, so a later one shows it too.
   */
  synchronized boolean isEstablished(
      Member member, Supplier<ConfigurationEntry> latestSnapshot, long committedIndex) {
    ConfigurationEntry snapshot = latestSnapshot.get();
    Membership later = null;
    for (var each : stored.tailMap(snapshot.getId().getIndex(), false).reversed().entrySet()) {
      if (!each.getValue().all().contains(member)) {
        return false;
      }
      if (each.getKey() <= committedIndex || (later != null && !later.equals(each.getValue()))) {
        return true;
      }
      later = each.getValue();
    }
    return snapshot.contains(member.peerId());
  }
}
