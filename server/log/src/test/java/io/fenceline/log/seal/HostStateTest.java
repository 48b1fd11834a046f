package io.fenceline.log.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.MemberRow;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.TableRow;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostStateTest {
  @Test
  void aMemberHoldsBackNoRevokeFromBeforeItJoined() {
    TableRow row =
        TableRow.newBuilder()
            .setIncarnation(1)
            .addMembers(member(1, 10))
            .addMembers(member(2, 54))
            .build();
    HostState watch = new HostState(row, 4_400_000_000L, 0);
    Laggard pending =
        Laggard.newBuilder()
            .setComponent(2)
            .setBlockedThrough(40)
            .addAllHeld(List.of(52L, 54L, 55L))
            .build();

    watch.reported(1, Report.newBuilder().setThrough(60).addLaggards(pending).build());

    assertThat(watch.accountedThrough()).isEqualTo(54);
    assertThat(watch.laggards().getFirst().getHeldList()).containsExactly(55L);
  }

  private static MemberRow member(int component, long joinedAt) {
    return MemberRow.newBuilder()
        .setMember(Member.newBuilder().setComponent(component).setJoinedAt(joinedAt))
        .build();
  }
}
