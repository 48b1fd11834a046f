package io.fenceline.agent.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.Chunk;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkAssemblerTest implements ChunkAssembler.Port {
  private static final ToAgent LAST = part(TablePart.newBuilder().setLast(true));

  private final List<ByteString> wanted = new ArrayList<>();
  private final List<ToAgent> delivered = new ArrayList<>();
  private final ChunkAssembler assembler = new ChunkAssembler(this);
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
  void cellsWaitForEveryEarlierChunkAndALeaseDoesNot() throws IOException {
    ToAgent lease = ToAgent.newBuilder().setLease(Lease.getDefaultInstance()).build();
    ToAgent feed = ToAgent.newBuilder().setFeed(Feed.getDefaultInstance()).build();
    for (ToAgent message : List.of(brief(1), brief(2), LAST, feed, lease)) {
      assembler.add(message);
    }
    assembler.add(chunk(2));
    assertThat(delivered).containsExactly(lease);
    assembler.add(chunk(1));
    assertThat(delivered).containsExactly(lease, whole(1), whole(2), LAST, feed);
    assertThat(assembler.isWaiting()).isFalse();
  }

  @Test
  void aChunkWithAnyBitChangedCompletesNothing() throws IOException {
    assembler.add(brief(1));
    assembler.add(LAST);
    for (int bit = 0; bit < 8 * chunk(1).content().size(); bit++) {
      byte[] changed = chunk(1).content().toByteArray();
      changed[bit / 8] ^= (byte) (1 << bit % 8);
      assembler.add(new Chunk(ByteString.copyFrom(changed)));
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
        assembler.add(cell < 5 ? whole(cell) : brief(cell));
        meant.add(whole(cell));
      } else {
        answer(wanted.remove(random.nextInt(wanted.size())));
      }
      assertThat(wanted).hasSizeLessThanOrEqualTo(Chunk.MOST_WANTED);
    }
    assertThat(delivered).isEqualTo(meant);
  }

  @Test
  void aRelayThatDripsIsGivenUpAndOneThatKeepsUpIsNot() throws IOException {
    for (int cell = 0; cell < 200; cell++) {
      assembler.add(brief(cell));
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
  void aChunkIsFetchedOnceHoweverOftenTheRelayLacksIt() throws IOException {
    assembler.add(brief(1));
    assertThat(assembler.startsFetching(chunk(2).name())).isFalse();
    assertThat(assembler.startsFetching(chunk(1).name())).isTrue();
    assertThat(assembler.startsFetching(chunk(1).name())).isFalse();
    assertThat(assembler.isFetching()).isTrue();
    assembler.add(chunk(1));
    assertThat(assembler.isFetching()).isFalse();
  }

  @Test
  void theAgentsOwnPauseIsNotHeldAgainstTheRelay() throws IOException {
    assembler.add(brief(1));
    assertThat(assembler.isOverdue(60_000_000_000L)).isFalse();
  }

  /** Returns -1 if it is not by then. */
  private int millisUntilOverdue(int mostMillis) {
    for (int millis = 20; millis <= mostMillis; millis += 20) {
      nowNanos += 20_000_000;
      if (assembler.isOverdue(nowNanos)) {
        return millis;
      }
    }
    return -1;
  }

  private void answer(ByteString name) throws IOException {
    int cell = 0;
    while (!chunk(cell).name().equals(name)) {
      cell++;
    }
    assembler.add(chunk(cell));
  }

  private static ToAgent whole(int cell) {
    return part(cells(cell).setPosition(cell));
  }

  private static ToAgent brief(int cell) {
    return part(TablePart.newBuilder().setPosition(cell)).toBuilder()
        .setRest(chunk(cell).name())
        .build();
  }

  private static Chunk chunk(int cell) {
    return new Chunk(part(cells(cell)).toByteString());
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
