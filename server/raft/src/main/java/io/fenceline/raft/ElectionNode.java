package io.fenceline.raft;

import io.fenceline.raft.election.Election;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.startup.StartGate;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.Peers;
import org.jspecify.annotations.Nullable;

/** The real node, as an {@link Election} sees it. */
record ElectionNode(
    JRaftNode jraft, StartGate gate, Peers peers, PeerProbes probes, AdaptiveTimeout timeout)
    implements Election.Node {

  @Override
  public Election.Role role() {
    return gate.isLearned() ? jraft.role() : Election.Role.STARTING;
  }

  @Override
  public long term() {
    return jraft.term();
  }

  @Override
  public Membership membership() {
    return jraft.recentMembership();
  }

  @Override
  public int extraMillis() {
    return timeout.extraMillis();
  }

  @Override
  public boolean isConnected(Member other) {
    return peers.isConnected(other);
  }

  @Override
  public Election.Report own() {
    return probes.ownReport();
  }

  @Override
  public Election.@Nullable Report report(Member other) {
    return probes.report(other);
  }

  @Override
  public void askAll() {
    probes.askAll();
  }

  @Override
  public void campaign(Election.Role role) {
    jraft.campaign(role);
  }
}
