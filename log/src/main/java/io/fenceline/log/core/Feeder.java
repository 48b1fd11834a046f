package io.fenceline.log.core;

import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RecentRevokes;
import io.fenceline.protocol.pb.Busy;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings each subscriber's table up to the ledger. Nothing is queued for a slow one: it keeps a
 * cursor, and is sent more when its link has room.
 */
final class Feeder {
  private static final int WHOLE_TABLES_AT_ONCE = 4;
  private static final int PAGES_PER_ROUND = 3;
  private static final int BUSY_RETRY_MILLIS = 100;
  private static final long STALLED_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A larger fleet is served in turns. That caps this node's messages a second, and spares the
   * network a burst of a thousand packets, some of which it would drop.
   */
  static final int SUBSCRIBERS_PER_ROUND = 64;

  /**
   * Each round wakes every guard. Spacing rounds here keeps the hosts in step; if each agent spaced
   * its own, every receipt would wait for whichever host had just begun its pause.
   */
  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final class Cursor {
    long position;
    long digest;
    int grantCount = -1;
    int appCount = -1;
    boolean verified;
    boolean wantsWholeTable;
    @Nullable Transfer transfer;
  }

  private static final class Transfer {
    int nextPage;
    long progressNanos;
  }

  private final Ledger ledger;
  private final BiConsumer<Link, String> otherHistory;
  private final SequencedMap<Link, Cursor> cursors = new LinkedHashMap<>();
  private final Set<Link> transferring = new LinkedHashSet<>();
  private int turnsOwed;
  private long lastRoundNanos;

  Feeder(Ledger ledger, BiConsumer<Link, String> otherHistory, long nowNanos) {
    this.ledger = ledger;
    this.otherHistory = otherHistory;
    this.lastRoundNanos = nowNanos;
  }

  void subscribe(Link link, Subscribe subscribe) {
    unsubscribe(link);
    Cursor cursor = new Cursor();
    cursor.position = subscribe.getPosition();
    cursor.digest = subscribe.getDigest();
    cursor.wantsWholeTable = subscribe.getWholeTable();
    cursors.putLast(link, cursor);
    ledgerChanged();
  }

  void unsubscribe(Link link) {
    cursors.remove(link);
    transferring.remove(link);
  }

  void ledgerChanged() {
    turnsOwed = cursors.size();
  }

  /** Zero or less if a round is due. */
  long nanosUntilDue(long nowNanos) {
    boolean idle = turnsOwed == 0 && transferring.isEmpty();
    return idle ? Long.MAX_VALUE : lastRoundNanos + SPACING_NANOS - nowNanos;
  }

  void step(long nowNanos) {
    if (nanosUntilDue(nowNanos) > 0) {
      return;
    }
    lastRoundNanos = nowNanos;
    Set<Link> served = new LinkedHashSet<>(transferring);
    for (int turns = Math.min(SUBSCRIBERS_PER_ROUND, cursors.size()); turns > 0; turns--) {
      Map.Entry<Link, Cursor> next = cursors.pollFirstEntry();
      cursors.putLast(next.getKey(), next.getValue());
      served.add(next.getKey());
    }
    turnsOwed = Math.max(0, turnsOwed - SUBSCRIBERS_PER_ROUND);
    Map<Long, ToAgent> built = new HashMap<>();
    for (Link link : served) {
      Cursor cursor = cursors.get(link);
      if (cursor != null && cursor.position <= ledger.position()) {
        serve(link, cursor, built, nowNanos);
        if (!current(cursor)) {
          ledgerChanged();
        }
      }
    }
  }

  private void serve(Link link, Cursor cursor, Map<Long, ToAgent> built, long nowNanos) {
    RecentRevokes recent = ledger.recent();
    if (!cursor.verified && recent.contradicts(cursor.position, cursor.digest)) {
      otherHistory.accept(link, "the log holds other revokes up to position " + cursor.position);
      return;
    }
    cursor.verified = true;
    if (cursor.transfer != null) {
      transfer(link, cursor, cursor.transfer, nowNanos);
    } else if (cursor.wantsWholeTable || !recent.reaches(cursor.position)) {
      admit(link, cursor, nowNanos);
    } else if (!current(cursor) && link.writable()) {
      ToAgent message = built.computeIfAbsent(cursor.position, this::feed);
      link.send(message);
      cursor.position = message.getFeed().getThrough();
      cursor.grantCount = message.getFeed().getGrantCount();
      cursor.appCount = message.getFeed().getAppCount();
    }
  }

  private boolean current(Cursor cursor) {
    return cursor.position == ledger.position()
        && cursor.grantCount == ledger.grantCount()
        && cursor.appCount == ledger.apps().count();
  }

  private ToAgent feed(long after) {
    Feed.Builder feed = ledger.recent().after(after);
    feed.setGrantCount(ledger.grantCount()).setAppCount(ledger.apps().count());
    return ToAgent.newBuilder().setFeed(feed).build();
  }

  private void admit(Link link, Cursor cursor, long nowNanos) {
    if (transferring.size() >= WHOLE_TABLES_AT_ONCE) {
      unsubscribe(link);
      Busy.Builder busy = Busy.newBuilder().setRetryMillis(BUSY_RETRY_MILLIS);
      link.send(ToAgent.newBuilder().setBusy(busy).build());
      return;
    }
    transferring.add(link);
    cursor.wantsWholeTable = false;
    cursor.position = ledger.position();
    cursor.digest = ledger.recent().digest();
    cursor.grantCount = ledger.grantCount();
    cursor.appCount = ledger.apps().count();
    Transfer transfer = new Transfer();
    transfer.progressNanos = nowNanos;
    cursor.transfer = transfer;
    transfer(link, cursor, transfer, nowNanos);
  }

  /** Sends a few pages a round, so that a joining host takes little from the serving ones. */
  private void transfer(Link link, Cursor cursor, Transfer transfer, long nowNanos) {
    if (!link.writable()) {
      if (nowNanos - transfer.progressNanos > STALLED_TRANSFER_NANOS) {
        unsubscribe(link);
        link.close();
      }
      return;
    }
    transfer.progressNanos = nowNanos;
    Cells cells = ledger.cells();
    int page = cells.nextPage(transfer.nextPage);
    for (int sent = 0; page >= 0 && page * Cells.PAGE_CELLS < cursor.grantCount; sent++) {
      if (sent == Math.max(1, PAGES_PER_ROUND / transferring.size())) {
        transfer.nextPage = page;
        return;
      }
      send(link, cursor, cells.part(page, cursor.grantCount));
      page = cells.nextPage(page + 1);
    }
    int first = 0;
    do {
      int end = Math.min(cursor.appCount, first + Cells.PAGE_CELLS);
      TablePart.Builder part = TablePart.newBuilder().setApps(true).setFirst(first);
      for (; first < end; first++) {
        part.addEpochs(ledger.apps().revokes(first));
      }
      send(link, cursor, part.setLast(end == cursor.appCount));
    } while (first < cursor.appCount);
    cursor.transfer = null;
    transferring.remove(link);
  }

  private static void send(Link link, Cursor cursor, TablePart.Builder part) {
    part.setPosition(cursor.position).setDigest(cursor.digest);
    part.setGrantCount(cursor.grantCount).setAppCount(cursor.appCount);
    link.send(ToAgent.newBuilder().setTablePart(part).build());
  }
}
