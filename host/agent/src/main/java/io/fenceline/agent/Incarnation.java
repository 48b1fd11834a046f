package io.fenceline.agent;

import io.fenceline.agent.core.AgentCore;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One start of an agent: its core, wired to files, connections and a timer on one event loop. */
final class Incarnation implements Links.Listener, AutoCloseable {
  private static final long TEND_NANOS = 20_000_000;
  private static final long VERIFY_NANOS = 500_000_000;

  private final EventLoop loop;
  private final Consumer<Throwable> onFailure;
  private final HostResources resources;
  private final Links links;
  private final AgentCore core;
  private final TroubleLog troubles;

  private @Nullable Future<?> timer;
  private long timerNanos;
  private long tendedNanos = System.nanoTime() - TEND_NANOS;
  private long verifiedNanos = System.nanoTime();
  private boolean stopped;

  /** After a failure it does nothing more, and waits to be closed. */
  Incarnation(
      AgentOptions options,
      CredentialKeeper credential,
      EventLoop loop,
      FdRecovery recovery,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.loop = loop;
    this.onFailure = onFailure;
    troubles = new TroubleLog(options.directory());
    resources = new HostResources(recovery);
    links = new Links(options, credential, loop, this);
    core =
        new AgentCore(
            resources.table.writer,
            resources.slots,
            links,
            options.logs().size(),
            options.clock(),
            options.pace());
  }

  void tick() {
    guarded(() -> {
      long delayNanos = core.tick();
      links.flush();
      long now = System.nanoTime();
      schedule(now, delayNanos);
      if (now - tendedNanos >= TEND_NANOS) {
        tendedNanos = now;
        links.tend();
      }
      if (now - verifiedNanos >= VERIFY_NANOS) {
        verifiedNanos = now;
        resources.verify();
        troubles.note(status());
      }
    });
  }

  /** A timer that is due sooner is left alone: an early tick costs less than a new timer. */
  private void schedule(long nowNanos, long delayNanos) {
    if (timer != null && timerNanos - nowNanos <= delayNanos) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    timerNanos = nowNanos + delayNanos;
    timer = loop.schedule(this::onTimer, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void onTimer() {
    timer = null;
    tick();
  }

  @Override
  public FromAgent hello() {
    return core.hello();
  }

  @Override
  public void received(int node, ToAgent message) {
    guarded(() -> {
      core.received(node, message);
      // A clock's answer is worth less for every moment that it waits.
      links.flush();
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
    if (!status.trouble().isEmpty()) {
      return status;
    }
    String detail = links.lastFailure().isEmpty() ? "" : " (" + links.lastFailure() + ")";
    boolean cutOff = status.nodesInTouch() == 0;
    return status.withTrouble(cutOff ? "no log node is in touch" + detail : links.relayTrouble());
  }

  /** Begins an orderly stop, and returns whether it is over. */
  boolean stop() {
    core.stop();
    tick();
    return stopped || core.hasStopped();
  }

  void retireTable() {
    resources.table.writer.setState(Table.State.RETIRED);
    resources.slots.wakeAll();
  }

  @Override
  public void close() {
    stopped = true;
    links.close();
    resources.close();
  }

  private interface Step {
    void run() throws IOException;
  }
}
