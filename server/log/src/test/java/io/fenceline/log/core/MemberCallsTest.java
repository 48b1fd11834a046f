package io.fenceline.log.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Reply;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MemberCallsTest {
  private static final Reply DONE = Reply.newBuilder().setDone(true).build();
  private static final Reply CUT = Calls.unavailable(Calls.LEADER_CHANGED);
  private static final Reply NO_LEADER = Calls.unavailable(Calls.NO_LEADER);
  private static final Reply GONE = Calls.unavailable("n2 is not a member");

  @Test
  void aChangeOutlastsAChangeOfLeader() {
    assertThat(MemberCalls.add(replies(CUT, NO_LEADER, DONE)).join()).isEqualTo(DONE);
    assertThat(MemberCalls.remove("n2", true, replies(CUT, NO_LEADER, GONE)).join())
        .isEqualTo(DONE);
  }

  @Test
  void removingANonMemberIsAnError() {
    assertThat(MemberCalls.remove("n2", true, replies(GONE)).join()).isEqualTo(GONE);
    assertThat(MemberCalls.remove("n2", false, replies(CUT, GONE)).join()).isEqualTo(GONE);
  }

  @Test
  void aLeaderThatRemovesItselfStillGivesTheOutcome() {
    Calls calls = new Calls(0);
    List<Reply> replies = new ArrayList<>();
    Call removal = Call.newBuilder().setRemoveNode("n2").build();
    long own = calls.add(removal, replies::add, true, 0).getId();
    var _ = calls.add(removal, replies::add, false, 0);
    calls.leaderChanged();
    calls.complete(own, DONE);
    assertThat(replies).containsExactly(CUT, DONE);
  }

  private static Supplier<CompletableFuture<Reply>> replies(Reply... replies) {
    Iterator<Reply> each = List.of(replies).iterator();
    return () -> CompletableFuture.completedFuture(each.next());
  }
}
