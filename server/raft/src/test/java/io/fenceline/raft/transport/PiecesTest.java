package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Piece;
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
    SpareLinks spares =
        new SpareLinks(
            "spare",
            _ -> {
              throw new AssertionError("a spare link was dialled");
            });
    long beforePauseNanos = System.nanoTime();
    Thread.sleep(700);
    spares.answered(beforePauseNanos);
    assertThat(spares.areWantedFor(100_000)).isFalse();

    spares.answered(System.nanoTime() - MILLISECONDS.toNanos(100));
    assertThat(spares.areWantedFor(500)).isFalse();
    assertThatThrownBy(() -> spares.areWantedFor(100_000)).hasMessageContaining("dialled");
    spares.close();
  }

  private static ByteString zeroes(int size) {
    return ByteString.copyFrom(new byte[size]);
  }
}
