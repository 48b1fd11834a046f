package io.fenceline.log.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.base.TicketTags;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.TicketKey;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How cells rise, and how tickets are made from them.
 *
 * <p>Release 0.1.0 tagged no ticket, and those that are stored must stay valid. So in a cluster
 * that it founded, low stamps have no tag, and a cell's first revoke after the upgrade makes it
 * jump past them all. The jump is no part of any epoch.
 */
final class TicketMaker {
  /**
   * No count of revokes rises above this, so that no sum of them overflows. What has been revoked
   * so often cannot be granted again.
   */
  static final int MOST_REVOKES = 1 << 28;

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
    return cell < head.getCellJump() ? cell : cell - head.getCellJump();
  }

  /** The cell after one more revoke. */
  int raised(int cell) {
    return head.getCellJump() + oneMore(revokes(cell));
  }

  /** Call it as the rows are upgraded, with the highest stamp that any ticket can have. */
  void leaveUntagged(int highestStamp) {
    head.setCellJump(highestStamp + 1).setUntaggedThrough(head.getPosition());
  }

  /** A new cluster has a new key, and no ticket without a tag. */
  void founded() {
    head.clearUntaggedThrough();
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
              untaggedBelow,
              head.getUntaggedThrough());
    }
    return tags;
  }

  TicketKey key() {
    return TicketKey.newBuilder()
        .setKey0(tags().key0())
        .setKey1(tags().key1())
        .setUntaggedBelow(tags().untaggedBelow())
        .setUntaggedThrough(tags().untaggedThrough())
        .build();
  }
}
