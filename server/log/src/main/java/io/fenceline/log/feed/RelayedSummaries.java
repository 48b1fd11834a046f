package io.fenceline.log.feed;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.pb.HostList;
import io.fenceline.protocol.pb.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns a feeder's summaries, which name its children, into the leader's, which name tables. That
 * takes time for each host only when the list changes.
 *
 * <p>Invariant: a list that leaves here names no host whose credential, or whose feeder's, this
 * node then knows to be withdrawn. Its place has table 0, for which no summary counts. The model is
 * relay.pml.
 */
final class RelayedSummaries {
  /** A host that is evicted and joins again has a new table, which is looked for this often. */
  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final long parent;
  private final Ledger ledger;
  private final IntFunction<@Nullable Session> sessionOfChild;
  private final List<@Nullable Session> listed = new ArrayList<>();

  /** The feeder's list. */
  private HostList children = HostList.getDefaultInstance();

  private long childrenVersion;
  private HostList tables = HostList.getDefaultInstance();
  private long tablesVersion;
  private Summary newest = Summary.getDefaultInstance();
  private long sequence;
  private boolean unsent;
  private boolean listWanted;
  private int withdrawals;
  private long registryVersion;
  private long reviewedNanos;

  RelayedSummaries(long parent, Ledger ledger, IntFunction<@Nullable Session> sessionOfChild) {
    this.parent = parent;
    this.ledger = ledger;
    this.sessionOfChild = sessionOfChild;
  }

  /** Takes the feeder's next summary. Returns false if no sound feeder would have sent it. */
  boolean received(Summary next, long nowNanos) {
    HostList list = next.hasList() ? next.getList() : children;
    int size = list.getTablesCount();
    if (list.getRosterVersionsCount() != size
        || size > 2 * AgentLink.MOST_CHILDREN
        || !(next.hasList() || next.getListVersion() == childrenVersion)
        || !next.getExceptedList().stream().allMatch(place -> place >= 0 && place < size)
        || !isReached(next.getThrough())
        || !isReached(next.getAcknowledgedThrough())) {
      return false;
    }
    boolean keepsAnswers = unsent && newest.hasAnswers() && !next.hasAnswers() && !next.hasList();
    newest = keepsAnswers ? next.toBuilder().setAnswers(newest.getAnswers()).build() : next;
    unsent = true;
    if (next.hasList()) {
      children = list;
      childrenVersion = next.getListVersion();
      listed.clear();
      list.getTablesList().forEach(child -> listed.add(sessionOfChild.apply(child)));
      relist(translate(nowNanos));
    }
    return true;
  }

  private boolean isReached(long position) {
    return position >= 0 && position <= ledger.position();
  }

  /** The leader is new, or has lost the list. Returns whether there is one to send. */
  boolean sendList() {
    listWanted = true;
    unsent = tablesVersion > 0;
    return unsent;
  }

  /** The summary for the leader, if there is a new one. */
  @Nullable Summary take(long nowNanos) {
    if (!unsent || tablesVersion == 0) {
      return null;
    }
    if (withdrawals != ledger.withdrawals()
        || (registryVersion != ledger.registry().version()
            && nowNanos - reviewedNanos >= REVIEW_NANOS)) {
      HostList now = translate(nowNanos);
      if (!now.equals(tables)) {
        relist(now);
      }
    }
    Session last = sessionOfChild.apply(newest.getLastTable());
    Summary.Builder summary =
        newest.toBuilder()
            .setParent(parent)
            .setSequence(++sequence)
            .setListVersion(tablesVersion)
            .setLastTable(last == null ? 0 : last.tableNumber(ledger))
            .clearList();
    if (listWanted) {
      summary.setList(tables);
    }
    unsent = false;
    listWanted = false;
    return summary.build();
  }

  private void relist(HostList next) {
    tables = next;
    tablesVersion = sequence + 1;
    listWanted = true;
  }

  private HostList translate(long nowNanos) {
    withdrawals = ledger.withdrawals();
    registryVersion = ledger.registry().version();
    reviewedNanos = nowNanos;
    HostList.Builder next = children.toBuilder().clearTables().clearIncarnations();
    for (Session host : listed) {
      next.addTables(host == null || host.isWithdrawn(ledger) ? 0 : host.tableNumber(ledger));
      next.addIncarnations(host == null ? 0 : host.incarnation);
    }
    return next.build();
  }
}
