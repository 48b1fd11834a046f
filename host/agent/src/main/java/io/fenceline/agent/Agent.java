package io.fenceline.agent;

import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.GenerationFile;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's agent: it keeps the epoch table, leases to the host's guards, and reports which have
 * stopped. A component that is alone on its machine may start one in its own process, and open its
 * guard on the same directory.
 */
public final class Agent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final long POLL_MILLIS = 5;
  private static final long RETRY_MILLIS = 1_000;

  /** A standby looks for its turn every 5 ms, so one that takes this long is frozen. */
  private static final Duration STANDBYS_TURN = Duration.ofMillis(700);

  private final AgentOptions options;
  private final CredentialKeeper credential;
  private final AgentThreads threads;
  private final EventLoop loop;
  private final AtomicBoolean closed = new AtomicBoolean();

  // The loop's thread owns these.
  private final FdRecovery recovery;
  private @Nullable Incarnation running;
  private String whyStopped = "";
  private long failedNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS);

  private Agent(AgentOptions options) throws IOException {
    EvidencePlaces.requireLasting(options);
    this.options = options;
    recovery = new FdRecovery(HostDirectory.find(options.directory()));
    credential = new CredentialKeeper(options.credential());
    threads = options.threads() == null ? new AgentThreads(1) : options.threads();
    loop = threads.next();
  }

  /**
   * Takes over the host directory, and connects in the background.
   *
   * @throws IOException if another agent has the directory, or its table has another format version
   */
  public static Agent start(AgentOptions options) throws IOException {
    Agent agent = new Agent(options);
    try {
      agent.begin();
      return agent;
    } catch (IOException e) {
      agent.halt();
      throw e;
    }
  }

  /**
   * Like {@link #start}, but if another agent has the directory, gets ready and waits for it to
   * stop. The host's guards are then unserved for far less time than a process needs to start.
   *
   * @param onReady runs if it has to wait, once a majority of the log's nodes have admitted it
   * @throws IOException if, while it waits, too many of them refuse it or are another cluster's
   */
  public static Agent takeOver(AgentOptions options, Runnable onReady)
      throws IOException, InterruptedException {
    Agent agent = new Agent(options);
    try {
      new Standby(options, agent.credential, agent.loop)
          .takeOver(agent.recovery, onReady, agent::begin);
      return agent;
    } catch (IOException | InterruptedException | RuntimeException e) {
      agent.halt();
      throw e;
    }
  }

  private void begin() throws IOException {
    Future<Boolean> started = loop.submit(this::incarnate).awaitUninterruptibly();
    if (!started.isSuccess()) {
      throw started.cause() instanceof IOException cause ? cause : new IOException(started.cause());
    }
  }

  private boolean incarnate() throws IOException {
    running = new Incarnation(options, credential, loop, recovery, this::failed, this::resume);
    running.tick();
    return true;
  }

  /** Whatever went wrong, the heap is not trusted: a new incarnation starts from the table. */
  private void failed(Throwable cause) {
    whyStopped = "starting again after " + cause;
    LOG.warn(
        "The agent in {} is {}",
        options.directory(),
        whyStopped,
        cause instanceof IOException ? null : cause);
    boolean again = System.nanoTime() - failedNanos < TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS);
    failedNanos = System.nanoTime();
    Incarnation old = running;
    running = null;
    try (old) {
      if (old != null && cause instanceof DamagedFileException) {
        old.retireTable();
      }
    }
    var _ = loop.schedule(this::restart, again ? RETRY_MILLIS : 0, TimeUnit.MILLISECONDS);
  }

  private void resume() {
    if (endIncarnation()) {
      restart();
    }
  }

  private void restart() {
    try {
      if (!closed.get()) {
        incarnate();
      }
    } catch (IOException | RuntimeException | InternalError e) {
      failed(e);
    }
  }

  public AgentStatus status() {
    if (closed.get()) {
      return AgentStatus.stopped("the agent is closed");
    }
    return onLoop(() -> running == null ? AgentStatus.stopped(whyStopped) : running.status());
  }

  /** Waits until the agent holds a lease, and returns false if it has none in time. */
  public boolean awaitServing(Duration timeout) throws InterruptedException {
    return await(() -> status().serving(), timeout);
  }

  /**
   * Gives the host's lease back and stops, so that no receipt waits for it. That takes as long as
   * the guards' open effects do, and about 7 s at most, or 27 s while components are ending. The
   * guards keep the table and the slots, and their jobs wait for the next agent: if one starts
   * within the lease, none is refused.
   *
   * <p>If a standby is ready, that one takes over at once instead, and no job waits.
   */
  @Override
  public void close() {
    leave(false);
  }

  /**
   * Like {@link #close}, but unless a standby is waiting, it takes the host to be going away. It
   * then aborts the effects that do not end within a second, and the guards refuse new jobs at
   * once.
   */
  public void drainAndClose() {
    leave(!Standby.isWaitingIn(recovery.directory()));
  }

  private void leave(boolean drainFirst) {
    try {
      if (!handOver()) {
        await(() -> hasLeft(drainFirst), ChronoUnit.FOREVER.getDuration());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    halt();
  }

  /**
   * Leaves the host to a standby as a crash would, so the guards work on with the leases they have.
   */
  private boolean handOver() throws InterruptedException {
    GenerationFile own = posted();
    if (!Standby.isReadyIn(recovery.directory()) || !stepAside()) {
      return false;
    }
    if (await(() -> !Objects.equals(posted(), own), STANDBYS_TURN)) {
      return true;
    }
    if (stepBackIn()) {
      awaitServing(Duration.ofNanos(LeaseTerms.DEFAULT.leaseNanos()));
    }
    return false;
  }

  private @Nullable GenerationFile posted() {
    try {
      return GenerationFile.read(recovery.directory().generationFile());
    } catch (IOException ofALaterRelease) {
      return null;
    }
  }

  private synchronized boolean stepAside() {
    return !closed.get()
        && onLoop(() -> running != null && running.status().serving() && endIncarnation());
  }

  private synchronized boolean stepBackIn() {
    return !closed.get()
        && onLoop(() -> {
          restart();
          return running != null;
        });
  }

  private boolean endIncarnation() {
    Incarnation old = running;
    running = null;
    try (old) {
      return old != null;
    }
  }

  /** Stops at once, and leaves the guards and the log as a crash would. */
  public synchronized void halt() {
    if (closed.getAndSet(true)) {
      return;
    }
    onLoop(this::stop);
    if (options.threads() == null) {
      threads.close();
    }
  }

  private synchronized boolean hasLeft(boolean drainFirst) {
    return closed.get() || onLoop(() -> running == null || running.stop(drainFirst));
  }

  private boolean stop() {
    endIncarnation();
    recovery.close();
    return true;
  }

  private <T> T onLoop(Callable<T> task) {
    return loop.submit(task).syncUninterruptibly().getNow();
  }

  private static boolean await(BooleanSupplier done, Duration timeout) throws InterruptedException {
    long start = System.nanoTime();
    while (!done.getAsBoolean()) {
      if (Duration.ofNanos(System.nanoTime() - start).compareTo(timeout) >= 0) {
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }
}
