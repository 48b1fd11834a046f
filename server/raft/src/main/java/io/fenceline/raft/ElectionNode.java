package io.fenceline.raft;

import org.jspecify.annotations.Nullable;

/** The real node, as an {@link Election} sees it. */
record ElectionNode(Engine engine, Gate gate, Peers peers, Pulses pulses, Patience patience)
    implements Election.Node {

  @Override
  public Election.Role role() {
    return gate.isLearned() ? engine.role() : Election.Role.STARTING;
  }

  @Override
  public long term() {
    return engine.term();
  }

  @Override
  public Membership membership() {
    return engine.recentMembership();
  }

  @Override
  public int extraMillis() {
    return patience.extraMillis();
  }

  @Override
  public boolean isConnected(Member other) {
    return peers.isConnected(other);
  }

  @Override
  public Election.Report own() {
    return pulses.ownReport();
  }

  @Override
  public Election.@Nullable Report report(Member other) {
    return pulses.report(other);
  }

  @Override
  public void askAll() {
    pulses.askAll();
  }

  @Override
  public void campaign(Election.Role role) {
    engine.campaign(role);
  }
}
