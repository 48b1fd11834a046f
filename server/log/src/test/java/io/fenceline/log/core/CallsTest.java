package io.fenceline.log.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.raft.RaftLog;
import org.junit.jupiter.api.Test;

class CallsTest {
  @Test
  void aReplyThatTheLinkCannotCarryBecomesARefusal() {
    var huge = ClusterStatus.newBuilder().setLeader("x".repeat(RaftLog.MAX_BYTES));

    Reply sent = Calls.forPeer(7, Reply.newBuilder().setStatus(huge).build()).build();

    assertThat(sent.getId()).isEqualTo(7);
    assertThat(sent.getRejection().getReason()).contains("too large");
  }

  @Test
  void aQuestionThatFailsIsRefusedAndThrowsNothing() {
    Reply reply =
        Calls.question(() -> {
          throw new IllegalStateException("expected by this test");
        });

    assertThat(reply.getRejection().getReason()).contains("failed to answer");
  }
}
