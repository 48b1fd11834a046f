package io.fenceline.agent;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Daemon event loops that any number of agents in one process may share. */
public final class AgentThreads implements AutoCloseable {
  private final EventLoopGroup group;

  public AgentThreads(int count) {
    // Native epoll, because Java's selector rounds every timeout up to a millisecond.
    group =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("fenceline-agent", true), EpollIoHandler.newFactory());
  }

  EventLoop next() {
    return group.next();
  }

  /** Close the agents first. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
