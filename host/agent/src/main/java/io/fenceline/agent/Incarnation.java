package io.fenceline.agent;

import io.fenceline.agent.core.AgentCore;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** One start of an agent: its core, wired to files, connections and a timer on one event loop. */
final class Incarnation implements Links.Listener, AutoCloseable {
  private static final long TEND_NANOS = 20_000_000;
  private static final long DRAIN_LOOK_NANOS = 100_000_000;
  private static final long VERIFY_NANOS = 500_000_000;

  private final Path directory;
  private final CredentialKeeper credential;
  private final EventLoop loop;
  private final Consumer<Throwable> onFailure;
  private final Runnable onResume;
  private final DrainRequest drainRequest;
  private final HostResources resources;
  private final Links links;
  private final AgentCore core;
  private final TroubleLog troubles;
  private final List<TableOnDisk> onDisk;

  private final TickTimer timer;
  private long tendedNanos = System.nanoTime() - TEND_NANOS;
  private long verifiedNanos = System.nanoTime();
  private long drainLookedNanos = System.nanoTime() - DRAIN_LOOK_NANOS;
  private boolean stopping;
  private boolean stopped;

  /**
   * After a failure, or once a drain is withdrawn, it does nothing more, and waits to be closed.
   */
  Incarnation(
      AgentOptions options,
      CredentialKeeper credential,
      EventLoop loop,
      FdRecovery recovery,
      Consumer<Throwable> onFailure,
      Runnable onResume)
      throws IOException {
    this.onResume = onResume;
    drainRequest = new DrainRequest(options.directory());
    this.loop = loop;
    this.directory = options.directory();
    this.credential = credential;
    this.onFailure = onFailure;
    troubles = new TroubleLog(options.directory());
    resources = new HostResources(recovery);
    var table = resources.table.writer.table();
    onDisk =
        EvidencePlaces.of(options).stream()
            .map(place -> new TableOnDisk(table, place, !place.equals(options.directory())))
            .toList();
    timer = new TickTimer(loop, this::tick);
    List<InetSocketAddress> feeders = options.ownFeeders();
    links = new Links(feeders, options.feeders().size(), options.logs(), credential, loop, this);
    core =
        new AgentCore(
            resources.table.writer,
            resources.slots,
            links,
            feeders.size(),
            options.logs().size(),
            options.clock(),
            options.pace(),
            options.site());
  }

  void tick() {
    guarded(this::heedDrainRequest);
    guarded(() -> {
      long delayNanos = core.tick();
      links.flush();
      long now = System.nanoTime();
      timer.dueIn(now, delayNanos);
      if (now - tendedNanos >= TEND_NANOS) {
        tendedNanos = now;
        if (core.isDrained()) {
          links.close();
        } else {
          links.setNeedsLogNode(core.needsLogNode(), core.couldUseLogNode());
          links.tend();
        }
      }
      if (now - verifiedNanos >= VERIFY_NANOS) {
        verifiedNanos = now;
        resources.verify();
        troubles.note(status());
      }
    });
  }

  private void heedDrainRequest() throws IOException {
    long now = System.nanoTime();
    if (now - drainLookedNanos < DRAIN_LOOK_NANOS && !stopping) {
      return;
    }
    drainLookedNanos = now;
    switch (drainRequest.stage()) {
      case DRAINED -> core.drain(true);
      case DRAINING -> {
        core.drain(false);
        if (core.isDrained()) {
          drainRequest.markDrained();
        }
      }
      case NONE -> {
        if (core.isDraining() && !stopping) {
          stopped = true;
          loop.execute(onResume);
        }
      }
    }
  }

  @Override
  public FromAgent hello() {
    return core.hello();
  }

  @Override
  public void received(int node, ToAgent message) {
    guarded(() -> {
      if (message.hasNodeState()) {
        RecoveredLog.follow(
            message.getNodeState(),
            resources.table.writer.table(),
            credential.current().credential(),
            directory);
      }
      core.received(node, message);
      for (TableOnDisk copy : onDisk) {
        copy.advanced(resources.table.writer.position(), message.getFeed());
      }
      if (message.hasClockQuestion()) {
        // Its answer is worth less for every moment that it waits.
        links.flush();
      }
    });
  }

  @Override
  public void receivedAll() {
    tick();
  }

  @Override
  public void disconnected(int node) {
    // Later, since a failed send gets here from inside the core.
    loop.execute(() -> {
      core.disconnected(node);
      tick();
    });
  }

  private void guarded(Step step) {
    if (stopped) {
      return;
    }
    try {
      step.run();
    } catch (IOException | RuntimeException | InternalError e) {
      stopped = true;
      onFailure.accept(e);
    }
  }

  AgentStatus status() {
    AgentStatus status = core.status();
    if (core.isDraining() && !stopping) {
      return status.withTrouble("the host is drained, until 'fenceline agent resume'");
    }
    if (!status.trouble().isEmpty()) {
      return status;
    }
    String detail = links.lastFailure().isEmpty() ? "" : " (" + links.lastFailure() + ")";
    boolean cutOff = status.nodesInTouch() == 0;
    return status.withTrouble(cutOff ? "no log node is in touch" + detail : "");
  }

  /** Begins an orderly stop, and returns whether it is over. */
  boolean stop(boolean drainFirst) {
    stopping = true;
    if (drainFirst) {
      core.drain(false);
    }
    core.stop(() -> Standby.isWaitingIn(new HostDirectory(directory)));
    tick();
    if (stopped || !core.hasStopped()) {
      return stopped;
    }
    // Only now is it clear whether the log is away, since a lease outlasts its loss.
    boolean isRelieved =
        core.status().nodesInTouch() > 0 && Standby.isWaitingIn(new HostDirectory(directory));
    if (!core.isKnownToHaveLeft() && !isRelieved) {
      RecoveredLog.saveInCase(resources.table.writer.table(), directory);
    }
    return true;
  }

  void retireTable() {
    resources.table.writer.setState(Table.State.RETIRED);
    resources.slots.wakeAll();
  }

  @Override
  public void close() {
    stopped = true;
    onDisk.forEach(TableOnDisk::close);
    links.close();
    resources.close();
  }

  private interface Step {
    void run() throws IOException;
  }
}
