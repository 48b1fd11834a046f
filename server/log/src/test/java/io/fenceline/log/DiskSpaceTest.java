package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.protocol.pb.Reply;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  private static final long GIB = 1L << 30;

  @Test
  void theTimeLeftFollowsThePastHour() {
    try (DiskSpace disk = new DiskSpace()) {
      for (int minute = 0; minute <= 100; minute++) {
        disk.note((505 - minute) * GIB, 1_000 * GIB, TimeUnit.MINUTES.toNanos(minute));
        assertThat(Double.isFinite(disk.secondsLeft())).isEqualTo(minute >= 10);
      }
      assertThat(disk.secondsLeft()).isCloseTo(400 * 60, within(1.0));
      assertThat(disk.warning()).isEmpty();

      disk.note(405 * GIB, 1_000 * GIB, TimeUnit.MINUTES.toNanos(161));
      assertThat(disk.secondsLeft()).isInfinite();
    }
  }

  @Test
  void itWarnsWhenInodesRunOut() {
    try (DiskSpace disk = new DiskSpace()) {
      Inodes real = Inodes.of(Path.of("/dev/shm"));
      assertThat(real.free()).isBetween(0L, real.all());
      disk.note(new Inodes(0, 0));
      assertThat(disk.warning()).as("a file system with no limit").isEmpty();

      disk.note(new Inodes(60, 3_000));

      assertThat(disk.warning().orElseThrow()).contains("inodes for 60");
    }
  }

  /** A member has room (r), is full (F) or is away (-). */
  @ParameterizedTest
  @CsvSource({
    "r,false",
    "F,true",
    "rrF,false",
    "rFF,true",
    "rF-,true",
    "r--,false",
    "rrrF-,false",
    "rrFF-,true"
  })
  void grantsAreRefusedOnlyIfNoMajorityHasRoom(String members, boolean refused) {
    RoomForGrants room = new RoomForGrants();
    room.update(members.chars().mapToObj(DiskSpaceTest::member).toList());
    Reply notGranted =
        Reply.newBuilder()
            .setAnswer(Answer.newBuilder().addGrants(GrantState.getDefaultInstance()))
            .build();

    CompletableFuture<Reply> reply =
        room.pass(
            Call.newBuilder().setRequest(OneNode.granting(OnOneNode.LABS, 0)),
            _ -> CompletableFuture.completedFuture(notGranted));

    assertThat(reply.resultNow().hasRejection()).isEqualTo(refused);
  }

  private static NodeStatus member(int state) {
    return NodeStatus.newBuilder()
        .setReachable(state != '-')
        .addWarnings(state == 'F' ? DiskSpace.IN_RESERVE : "something else")
        .build();
  }
}
