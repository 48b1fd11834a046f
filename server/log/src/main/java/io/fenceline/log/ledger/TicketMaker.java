package io.fenceline.log.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.base.CellValues;
import io.fenceline.base.TicketTags;
import io.fenceline.protocol.TicketKeys;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.TableRow;
import io.fenceline.protocol.pb.TicketKey;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How cells rise, and how tickets are made from them.
 *
 * <p>Release 0.1.0 tagged no ticket, and those that are stored must stay valid. So in a cluster
 * that it founded, low stamps have no tag, and a cell's first revoke after tagging begins makes it
 * jump past them all. The jump is no part of any epoch. Tagging begins only once that release's
 * agents are gone, since their guards would set a tagged ticket's job aside as another cluster's.
 */
final class TicketMaker {
  /**
   * No count of revokes rises above this, so that no sum of them overflows. What has been revoked
   * so often cannot be granted again.
   */
  static final int MOST_REVOKES = 1 << 28;

  /** In place of a time: a host has left the registry without having been upgraded. */
  static final long WAIT_BEGINS = -1;

  /** How long such a host has to come back, before it is taken to be retired. */
  private static final long WAIT_MICROS = TimeUnit.DAYS.toMicros(1);

  private final HeadRow.Builder head;
  private @Nullable TicketTags tags;

  TicketMaker(HeadRow.Builder head) {
    this.head = head;
  }

  static int oneMore(int revokes) {
    return Math.max(revokes, Math.min(revokes + 1, MOST_REVOKES));
  }

  /** How many revokes a cell stands for. */
  int revokes(int cell) {
    int count = CellValues.count(cell);
    return count < head.getCellJump() ? count : count - head.getCellJump();
  }

  /** The cell after one more revoke. It is not held, since nothing live is left in it. */
  int raised(int cell) {
    return head.getCellJump() + oneMore(revokes(cell));
  }

  /** Call it as the rows of release 0.1.0 are upgraded. */
  void deferTags() {
    head.setTagsDueMicros(0);
  }

  boolean isTagging() {
    return !head.hasTagsDueMicros();
  }

  /** Call it before each request or expiry, with the highest stamp that any ticket can have. */
  void beginTagsIfDue(Moment now, Collection<TableRow> tables, IntSupplier highestStamp) {
    if (isTagging()) {
      return;
    }
    if (head.getTagsDueMicros() == WAIT_BEGINS) {
      head.setTagsDueMicros(now.getLatestMicros() + WAIT_MICROS);
    } else if (now.getEarliestMicros() >= head.getTagsDueMicros()) {
      beginTagsIfAllRead(tables, highestStamp);
    }
  }

  /** Call it after each change of the registry. That has no time, so it ends no wait. */
  void beginTagsUnlessWaiting(Collection<TableRow> tables, IntSupplier highestStamp) {
    if (!isTagging() && head.getTagsDueMicros() == 0) {
      beginTagsIfAllRead(tables, highestStamp);
    }
  }

  private void beginTagsIfAllRead(Collection<TableRow> tables, IntSupplier highestStamp) {
    if (tables.stream().allMatch(TableRow::getReadsTags)) {
      head.setCellJump(highestStamp.getAsInt() + 1).setUntaggedThrough(head.getPosition());
      head.clearTagsDueMicros();
      tags = null;
    }
  }

  /** A new cluster has a new key, and no ticket without a tag. */
  void founded() {
    head.clearUntaggedThrough().clearTagsDueMicros();
    tags = null;
  }

  TicketTags tags() {
    if (tags == null) {
      Founded founded = head.getFounded();
      ByteBuffer key =
          ByteBuffer.wrap(
              Hashing.sha256()
                  .newHasher()
                  .putString("ticket tags", UTF_8)
                  .putBytes(founded.getSecret().toByteArray())
                  .hash()
                  .asBytes());
      int untaggedBelow = head.hasUntaggedThrough() ? head.getCellJump() : 0;
      tags =
          new TicketTags(
              founded.getCluster(),
              key.getLong(),
              key.getLong(),
              isTagging() ? untaggedBelow : Integer.MAX_VALUE,
              head.getUntaggedThrough(),
              TicketKeys.earlier(head.getEarlierKeysList()));
    }
    return tags;
  }

  TicketKey key() {
    return TicketKey.newBuilder()
        .setKey0(tags().key0())
        .setKey1(tags().key1())
        .setUntaggedBelow(tags().untaggedBelow())
        .setUntaggedThrough(tags().untaggedThrough())
        .addAllEarlier(head.getEarlierKeysList())
        .build();
  }
}
