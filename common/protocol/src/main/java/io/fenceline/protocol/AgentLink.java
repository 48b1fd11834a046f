package io.fenceline.protocol;

import io.fenceline.base.OwnThreads;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * The sockets between agents and log nodes. They use native epoll, because Java's selector rounds
 * every timeout up to a millisecond, and its sockets cannot limit TCP's retries.
 */
public final class AgentLink {
  public static final int VERSION = 5;

  /** A log node still serves the agents of the release before its own. */
  public static final int OLDEST_VERSION = 4;

  /** An older agent would take a held cell for one that has been revoked very often. */
  public static final int FIRST_VERSION_OF_HOLDS = 5;

  /** The links that one feeder carries. A host has one to each of three feeders. */
  public static final int MOST_CHILDREN = 2_048;

  /** In place of a child's number: all that a node has handed over to their feeder. */
  public static final int ALL_HANDED = 0;

  private static final int UNREACHABLE_MILLIS =
      (int) (AgentLinkTimings.UNREACHABLE_NANOS / 1_000_000);
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  private AgentLink() {}

  /** Daemon threads for the bootstraps below. */
  public static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, OwnThreads.of(new DefaultThreadFactory(name, true)), EpollIoHandler.newFactory());
  }

  /** The node's end. Wants a {@code childHandler}, such as a {@link Framing#pipeline}. */
  public static ServerBootstrap server(EventLoopGroup threads) {
    return new ServerBootstrap()
        .group(threads)
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(EpollChannelOption.TCP_USER_TIMEOUT, UNREACHABLE_MILLIS);
  }

  /** The agent's end. Wants a {@code handler}, such as a {@link Framing#pipeline}. */
  public static Bootstrap client(EventLoopGroup threads) {
    return new Bootstrap()
        .group(threads)
        .channel(EpollSocketChannel.class)
        .resolver(Lookups.SYSTEM)
        .option(ChannelOption.TCP_NODELAY, true)
        // What is unsent at a hang-up is stale, and would only arrive when the log is busiest.
        .option(ChannelOption.SO_LINGER, 0)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }
}
