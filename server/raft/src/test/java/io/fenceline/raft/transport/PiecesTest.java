package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Piece;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PiecesTest {
  @Test
  void piecesInAnyOrderAndTwiceGiveEachFrameOnceAndInOrder() throws IOException {
    List<Frame> frames = new ArrayList<>();
    List<Piece> pieces = new ArrayList<>();
    for (int call = 1; call <= 100; call++) {
      frames.add(Frame.newBuilder().setCall(call).setBody(zeroes(call)).build());
      ByteString bytes = frames.getLast().toByteString();
      for (int from = 0; from < bytes.size(); from += 16) {
        int to = Math.min(from + 16, bytes.size());
        var piece = Piece.newBuilder().setNumber(pieces.size()).setLast(to == bytes.size());
        pieces.add(piece.setPart(bytes.substring(from, to)).build());
      }
    }
    pieces.addAll(List.copyOf(pieces));
    Collections.shuffle(pieces, new Random(1));

    PieceJoiner joiner = new PieceJoiner();
    List<Frame> joined = new ArrayList<>();
    for (Piece piece : pieces) {
      joined.addAll(joiner.add(piece));
    }
    assertThat(joined).isEqualTo(frames);
  }

  @Test
  void piecesThatMakeNoFrameAreNotHeldWithoutLimit() {
    PieceJoiner joiner = new PieceJoiner();
    var piece = Piece.newBuilder().setPart(zeroes(1 << 20));
    assertThatThrownBy(
            () -> {
              for (int number = 1; number < 1_000; number++) {
                joiner.add(piece.setNumber(number).build());
              }
            })
        .hasMessageContaining("make no frame");
  }

  @Test
  void neitherAPauseNorSmallFramesOnASlowPathOpenASpareLink() throws InterruptedException {
    SpareLinks spares = sparesThatFailWhenDialled();
    long beforePauseNanos = System.nanoTime();
    Thread.sleep(700);
    spares.answered(beforePauseNanos);
    assertThat(spares.areWantedFor(100_000)).isFalse();

    spares.answered(System.nanoTime() - MILLISECONDS.toNanos(100));
    assertThat(spares.areWantedFor(500)).isFalse();
    assertThatThrownBy(() -> spares.areWantedFor(100_000)).hasMessageContaining("dialled");
    spares.close();
  }

  @Test
  void aPathThatIsOnlyLongOpensNoSpareLink() throws InterruptedException {
    SpareLinks spares = sparesThatFailWhenDialled();
    Thread.sleep(700);
    spares.answered(System.nanoTime() - MILLISECONDS.toNanos(70));
    assertThat(spares.areWantedFor(100_000)).isFalse();

    Thread.sleep(300);
    spares.answered(System.nanoTime() - MILLISECONDS.toNanos(270));

    assertThatThrownBy(() -> spares.areWantedFor(100_000)).hasMessageContaining("dialled");
    spares.close();
  }

  private static ByteString zeroes(int size) {
    return ByteString.copyFrom(new byte[size]);
  }

  /** The Raft library sends nothing more while its window is full, so no later frame may come. */
  @Test
  void aBacklogFromBeforeThePathWasKnownToStaySlowOpensTheSpareLinks() throws InterruptedException {
    SpareLinks spares = sparesThatFailWhenDialled();
    ClientConnection own =
        new ClientConnection(
            new Member("n2", "127.0.0.1:1"),
            _ -> false,
            new AdaptiveTimeout(),
            null,
            spares,
            60_000);
    EmbeddedChannel channel = new EmbeddedChannel(own);
    PieceSender sender = new PieceSender(own, 1, spares);
    long firstCallNanos = System.nanoTime();
    spares.answered(firstCallNanos + HOURS.toNanos(1)); // Quick, however busy this machine is.
    Thread.sleep(700);
    spares.answered(firstCallNanos);
    sender.send(Frame.newBuilder().setBody(zeroes(100_000)).build());

    spares.answered(System.nanoTime() - MILLISECONDS.toNanos(100));

    assertThatThrownBy(sender::sendQueued).hasMessageContaining("dialled");
    spares.close();
    channel.finishAndReleaseAll();
  }

  private static SpareLinks sparesThatFailWhenDialled() {
    return new SpareLinks(
        "spare",
        _ -> {
          throw new AssertionError("a spare link was dialled");
        });
  }
}
