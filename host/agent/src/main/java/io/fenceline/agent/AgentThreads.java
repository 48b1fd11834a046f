package io.fenceline.agent;

import io.fenceline.protocol.AgentLink;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.TimeUnit;

/** Daemon event loops that any number of agents in one process may share. */
public final class AgentThreads implements AutoCloseable {
  private final EventLoopGroup group;

  public AgentThreads(int count) {
    group = AgentLink.threads("fenceline-agent", count);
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
