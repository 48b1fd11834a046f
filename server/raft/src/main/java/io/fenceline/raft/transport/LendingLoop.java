package io.fenceline.raft.transport;

import io.fenceline.base.OwnThreads;
import io.fenceline.protocol.AgentLink;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that lends itself to a caller while its own thread sleeps.
 *
 * <p>Netty touches a channel only on its loop, so each write from another thread wakes that loop.
 * The wake-up costs more time and CPU than the write, and a receipt would wait for a dozen of them.
 * Here the loop is whichever thread holds its <em>turn</em>. Its own thread holds that at all times
 * but while it waits for sockets.
 *
 * <p>Invariant: handlers, tasks and timers are touched only with the turn held. The set of sockets
 * is touched only by the loop's own thread, to which Netty's epoll sends any change of it.
 */
public final class LendingLoop extends SingleThreadIoEventLoop {
  /** Tasks and timers get their turn after so many sockets. */
  private static final int SOCKETS_AT_ONCE = 128;

  /** And sockets get theirs after so long, which Netty checks after every 64 tasks. */
  private static final long TASKS_MILLIS = 5;

  private final ReentrantLock turn;
  private final LongSupplier afterTurn;
  private final IoHandlerContext sleep = new Sleep();

  /** Only the thread that has set this can find itself in it. */
  private @Nullable Thread borrower;

  /** When the loop's own thread next wakes by itself, on Netty's clock. */
  private volatile long wakeNanos = Long.MAX_VALUE;

  private LendingLoop(
      @Nullable IoEventLoopGroup parent,
      Executor thread,
      ReentrantLock turn,
      LongSupplier afterTurn) {
    super(
        parent,
        thread,
        loop -> new Sockets(epoll().newHandler(loop), turn),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASKS_MILLIS);
    this.turn = turn;
    this.afterTurn = afterTurn;
  }

  /**
   * A loop by itself.
   *
   * @param afterTurn runs at the end of each turn, and says how many nanoseconds the next can wait
   */
  public static LendingLoop single(String name, LongSupplier afterTurn) {
    Executor thread =
        loop ->
            daemons(name)
                .execute(() -> {
                  Thread.currentThread().setName(name);
                  loop.run();
                });
    return new LendingLoop(null, thread, new ReentrantLock(), afterTurn);
  }

  static EventLoopGroup group(String name, int count) {
    return new MultiThreadIoEventLoopGroup(count, daemons(name), epoll()) {
      @Override
      protected IoEventLoop newChild(Executor thread, IoHandlerFactory sockets, Object... rest) {
        return new LendingLoop(this, thread, new ReentrantLock(), () -> Long.MAX_VALUE);
      }
    };
  }

  /** Log nodes time each other's silence themselves, so the kernel's limit is left out. */
  static ServerBootstrap server(EventLoopGroup loops) {
    return AgentLink.server(loops).childOption(EpollChannelOption.TCP_USER_TIMEOUT, null);
  }

  /** What a node has written before it hangs up is still delivered. */
  static Bootstrap client(EventLoopGroup loops) {
    return AgentLink.client(loops).option(ChannelOption.SO_LINGER, null);
  }

  private static Executor daemons(String name) {
    return new ThreadPerTaskExecutor(OwnThreads.of(new DefaultThreadFactory(name, true)));
  }

  private static IoHandlerFactory epoll() {
    return EpollIoHandler.newFactory(SOCKETS_AT_ONCE, DefaultSelectStrategyFactory.INSTANCE);
  }

  /**
   * Runs the task now, on this thread and as the loop, if the loop sleeps and no task waits for it.
   * Returns whether it did. It never waits, and keeps the order of one thread's tasks.
   */
  public boolean tryBorrow(Runnable task) {
    if (inEventLoop() || !turn.tryLock()) {
      return false;
    }
    borrower = Thread.currentThread();
    try {
      if (hasTasks() || isShuttingDown()) {
        return false;
      }
      OwnThreads.includingCurrent(() -> {
        task.run();
        if (endTurn() < wakeNanos) {
          wake();
        }
      });
      return true;
    } finally {
      borrower = null;
      turn.unlock();
    }
  }

  /** Has the loop's own thread take a turn, unless it has been shut down. */
  public void wake() {
    try {
      execute(() -> {});
    } catch (RejectedExecutionException _) {
      // It has taken its last.
    }
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return super.inEventLoop(thread) || (thread != null && thread.equals(borrower));
  }

  /** Netty's epoll asks this, and must not take a borrower for the thread that it runs on. */
  @Override
  public boolean isExecutorThread(Thread thread) {
    return super.inEventLoop(thread);
  }

  /** The turn is kept at the end, so that nobody borrows a loop that has stopped. */
  @Override
  protected void run() {
    take(turn);
    super.run();
  }

  @Override
  protected int runIo() {
    wakeNanos = endTurn();
    turn.unlock();
    try {
      return ioHandler().run(sleep);
    } finally {
      take(turn);
    }
  }

  /** Returns when the next turn is due. */
  private long endTurn() {
    long restNanos = Math.clamp(afterTurn.getAsLong(), 0, Long.MAX_VALUE / 4);
    long timerNanos = nextScheduledTaskDeadlineNanos();
    return Math.min(
        timerNanos < 0 ? Long.MAX_VALUE : timerNanos,
        restNanos == Long.MAX_VALUE / 4 ? Long.MAX_VALUE : ticker().nanoTime() + restNanos);
  }

  private static void take(ReentrantLock turn) {
    if (!turn.isHeldByCurrentThread()) {
      turn.lock();
    }
  }

  /** How long to wait for sockets. It reads nothing that a borrower may be changing. */
  private final class Sleep implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return !hasTasks() && delayNanos(0) > 0;
    }

    @Override
    public long delayNanos(long unused) {
      return Math.max(0, wakeNanos - ticker().nanoTime());
    }

    @Override
    public long deadlineNanos() {
      return wakeNanos;
    }
  }

  /** Netty's epoll, with each socket's events handled only once the turn has been taken. */
  private record Sockets(IoHandler epoll, ReentrantLock turn) implements IoHandler {
    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
      return epoll.register(new Socket((EpollIoHandle) handle, turn));
    }

    @Override
    public int run(IoHandlerContext context) {
      return epoll.run(context);
    }

    @Override
    public void wakeup() {
      epoll.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
      return epoll.isCompatible(type);
    }

    @Override
    public void initialize() {
      epoll.initialize();
    }

    @Override
    public void prepareToDestroy() {
      epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
      epoll.destroy();
    }
  }

  @SuppressWarnings("try") // Netty's interface declares any exception.
  private record Socket(EpollIoHandle channel, ReentrantLock turn) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      take(turn);
      // A borrower may have closed it since the event came.
      if (registration.isValid()) {
        channel.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void registered() {
      channel.registered();
    }

    @Override
    public void unregistered() {
      channel.unregistered();
    }

    @Override
    public void close() throws Exception {
      channel.close();
    }
  }
}
