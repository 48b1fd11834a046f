package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.Parcel;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InboxTest implements Inbox.Port {
  private static final ToAgent LAST = part(TablePart.newBuilder().setLast(true));

  private final List<ByteString> wanted = new ArrayList<>();
  private final List<ToAgent> delivered = new ArrayList<>();
  private final Inbox inbox = new Inbox(this);
  private long nowNanos;

  @Override
  public void wantFromRelay(ByteString name) {
    wanted.add(name);
  }

  @Override
  public void deliver(ToAgent message) {
    delivered.add(message);
  }

  @Test
  void cellsWaitForEveryEarlierParcelAndALeaseDoesNot() throws IOException {
    ToAgent lease = ToAgent.newBuilder().setLease(Lease.getDefaultInstance()).build();
    ToAgent feed = ToAgent.newBuilder().setFeed(Feed.getDefaultInstance()).build();
    for (ToAgent message : List.of(brief(1), brief(2), LAST, feed, lease)) {
      inbox.add(message);
    }
    inbox.add(parcel(2));
    assertThat(delivered).containsExactly(lease);
    inbox.add(parcel(1));
    assertThat(delivered).containsExactly(lease, whole(1), whole(2), LAST, feed);
    assertThat(inbox.isWaiting()).isFalse();
  }

  @Test
  void aParcelWithAnyBitChangedCompletesNothing() throws IOException {
    inbox.add(brief(1));
    inbox.add(LAST);
    for (int bit = 0; bit < 8 * parcel(1).content().size(); bit++) {
      byte[] changed = parcel(1).content().toByteArray();
      changed[bit / 8] ^= (byte) (1 << bit % 8);
      inbox.add(new Parcel(ByteString.copyFrom(changed)));
    }
    assertThat(delivered).isEmpty();
    assertThat(millisUntilOverdue(Integer.MAX_VALUE)).isBetween(1_000, 1_040);
  }

  @Test
  void repeatedNamesAndAnswersInAnyOrderGiveTheNodesMessages() throws IOException {
    Random random = new Random(1);
    List<ToAgent> meant = new ArrayList<>();
    while (meant.size() < 5_000 || !wanted.isEmpty()) {
      if (meant.size() < 5_000 && (wanted.isEmpty() || random.nextBoolean())) {
        int cell = random.nextInt(40);
        inbox.add(cell < 5 ? whole(cell) : brief(cell));
        meant.add(whole(cell));
      } else {
        answer(wanted.remove(random.nextInt(wanted.size())));
      }
      assertThat(wanted).hasSizeLessThanOrEqualTo(Parcel.MOST_WANTED);
    }
    assertThat(delivered).isEqualTo(meant);
  }

  @Test
  void aRelayThatDripsIsGivenUpAndOneThatKeepsUpIsNot() throws IOException {
    for (int cell = 0; cell < 200; cell++) {
      inbox.add(brief(cell));
    }
    while (delivered.size() < 150) {
      assertThat(millisUntilOverdue(20)).isEqualTo(-1);
      answer(wanted.removeFirst());
      answer(wanted.removeFirst());
    }
    while (millisUntilOverdue(40) < 0) {
      answer(wanted.removeFirst());
    }
    assertThat(delivered).hasSizeBetween(180, 185);
  }

  @Test
  void aParcelIsFetchedOnceHoweverOftenTheRelayLacksIt() throws IOException {
    inbox.add(brief(1));
    assertThat(inbox.startsFetching(parcel(2).name())).isFalse();
    assertThat(inbox.startsFetching(parcel(1).name())).isTrue();
    assertThat(inbox.startsFetching(parcel(1).name())).isFalse();
    assertThat(inbox.isFetching()).isTrue();
    inbox.add(parcel(1));
    assertThat(inbox.isFetching()).isFalse();
  }

  @Test
  void theAgentsOwnPauseIsNotHeldAgainstTheRelay() throws IOException {
    inbox.add(brief(1));
    assertThat(inbox.isOverdue(60_000_000_000L)).isFalse();
  }

  /** Returns -1 if it is not by then. */
  private int millisUntilOverdue(int mostMillis) {
    for (int millis = 20; millis <= mostMillis; millis += 20) {
      nowNanos += 20_000_000;
      if (inbox.isOverdue(nowNanos)) {
        return millis;
      }
    }
    return -1;
  }

  private void answer(ByteString name) throws IOException {
    int cell = 0;
    while (!parcel(cell).name().equals(name)) {
      cell++;
    }
    inbox.add(parcel(cell));
  }

  private static ToAgent whole(int cell) {
    return part(cells(cell).setPosition(cell));
  }

  private static ToAgent brief(int cell) {
    return part(TablePart.newBuilder().setPosition(cell)).toBuilder()
        .setRest(parcel(cell).name())
        .build();
  }

  private static Parcel parcel(int cell) {
    return new Parcel(part(cells(cell)).toByteString());
  }

  private static TablePart.Builder cells(int cell) {
    CellPacker packer = new CellPacker();
    packer.add(cell, 1);
    return TablePart.newBuilder().setPacked(packer.pack());
  }

  private static ToAgent part(TablePart.Builder part) {
    return ToAgent.newBuilder().setTablePart(part).build();
  }
}
