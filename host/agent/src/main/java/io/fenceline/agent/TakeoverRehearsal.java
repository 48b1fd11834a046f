package io.fenceline.agent;

import io.fenceline.agent.core.AgentCore;
import io.fenceline.agent.core.Outbox;
import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.TicketKey;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Takes a throwaway core on a table of its own through a join and a revoke. Every receipt waits
 * while a standby takes over, and a third of that time would go on loading this code.
 */
final class TakeoverRehearsal implements Outbox {
  private static final int GRANTS = 2_000_000;

  private TakeoverRehearsal() {}

  static AgentStatus run(AgentOptions options) throws IOException {
    try (SharedTable table = SharedTable.open(Map.of(), false);
        FdStore fdStore = FdStore.create();
        SharedSlots slots = new SharedSlots(table, fdStore)) {
      var core =
          new AgentCore(
              table.writer,
              slots,
              new TakeoverRehearsal(),
              0,
              1,
              options.clock(),
              options.pace(),
              options.site());
      for (ToAgent.Builder message : script()) {
        core.received(0, ToAgent.parseFrom(message.build().toByteArray()));
        var _ = core.tick();
      }
      table.writer.scrub(Integer.MAX_VALUE);
      return core.status();
    }
  }

  private static List<ToAgent.Builder> script() {
    var state = NodeState.newBuilder().setNode("rehearsal").setCluster(1).setInTouch(true);
    state.setLeaseMillis(LeaseTerms.MAX_LEASE_MILLIS).setGuardsUpgraded(true);
    state.setTicketKey(TicketKey.newBuilder().setKey0(1));
    var roster = Roster.newBuilder().setVersion(1).setIncarnation(1);
    roster.addMembers(Member.newBuilder().setComponent(1));
    var feed = Feed.newBuilder().setThrough(1).setGrantCount(GRANTS).setAppCount(1);
    feed.addOffsets(1).addCells(0).addEpochs(1);
    return List.of(
        ToAgent.newBuilder().setNodeState(state),
        ToAgent.newBuilder().setRoster(roster),
        ToAgent.newBuilder().setLease(Lease.newBuilder().setIncarnation(1).setRequest(1)),
        ToAgent.newBuilder().setFeed(feed));
  }

  @Override
  public void send(int node, FromAgent message) {
    var _ = message.toByteArray();
  }

  @Override
  public void hangUp(int node) {}
}
