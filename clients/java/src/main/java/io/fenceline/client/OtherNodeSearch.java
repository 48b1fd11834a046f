package io.fenceline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;

/**
 * Finds out whether an address leads to a healthy node by now, as a balancer's or a moved name's
 * may. It uses a connection of its own, so an outage of the whole log breaks no open call.
 */
final class OtherNodeSearch implements NodeConnection.Listener {
  /** An election is over sooner. */
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(ClientTimings.SEARCH);

  private final Scheduler loop;
  private final Address address;
  private final NodeConnection.Connector connector;
  private long quietSinceNanos;
  private boolean dialling;

  OtherNodeSearch(Scheduler loop, Address address, NodeConnection.Connector connector) {
    this.loop = loop;
    this.address = address;
    this.connector = connector;
    quietSinceNanos = loop.nanoTime();
  }

  /** Call it on each tick. It looks once it has been wanted for a while. */
  void tick(boolean wanted, long nowNanos, Consumer<Readiness> ifHealthy) {
    if (!wanted || dialling) {
      quietSinceNanos = nowNanos;
    } else if (nowNanos - quietSinceNanos >= PAUSE_NANOS) {
      quietSinceNanos = nowNanos;
      dialling = true;
      connector
          .connect(address, this)
          .onComplete(unused -> dialling = false)
          .onSuccess(trial -> ask(trial, ifHealthy));
    }
  }

  private void ask(NodeConnection trial, Consumer<Readiness> ifHealthy) {
    loop.schedule(ClientTimings.SEARCH, trial::close);
    trial
        .probe()
        .onSuccess(answer -> {
          if (answer.healthy()) {
            ifHealthy.accept(answer);
          }
        });
  }

  @Override
  public void heard() {
    // Only the probe's answer counts.
  }

  @Override
  public void leads(boolean leads) {
    // The link learns that from its own connection.
  }

  @Override
  public void closed(NodeConnection connection, String why) {
    // The next trial makes another.
  }
}
