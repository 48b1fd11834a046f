package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.base.Addresses;
import io.fenceline.protocol.Tls;
import io.fenceline.raft.RaftOptions;
import io.fenceline.raft.group.Member;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** This node's links to the others. A node is dialled from its first use until it falls idle. */
public final class Peers implements AutoCloseable {
  /** Each has its own connection and thread, so that none waits behind another's bytes. */
  public enum Lane {
    /** Entries, and notice of their commit. */
    ENTRIES,
    /** Heartbeats, votes, start-up queries and probes. */
    CONTROL,
    /** The replicas' own messages. */
    MESSAGES,
    /** Snapshot files. */
    FILES
  }

  private final RaftOptions options;
  private final AdaptiveTimeout timeout;
  private final SslContext tls;
  private final Sightings sightings;
  private final Predicate<String> getsNoEntries;
  private final Map<Member, Peer> peers = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /**
   * Takes whether the credential with an id is to be sent no entries, though it is not withdrawn.
   */
  public Peers(
      RaftOptions options,
      AdaptiveTimeout timeout,
      Sightings sightings,
      Predicate<String> getsNoEntries) {
    this.sightings = sightings;
    this.getsNoEntries = getsNoEntries;
    this.timeout = timeout;
    this.options = options;
    this.tls = Tls.client(options.credential());
  }

  public PeerLink link(Member member, Lane lane) {
    Peer peer = peers.get(member);
    if (peer == null) {
      peer = open(member);
    }
    peer.usedNanos = System.nanoTime();
    return Objects.requireNonNull(peer.links.get(lane));
  }

  public Sightings sightings() {
    return sightings;
  }

  public boolean isConnected(Member member) {
    return link(member, Lane.CONTROL).connection() != null;
  }

  /**
   * Whether anything has come from the node lately. A lost packet holds up one connection, and
   * hardly ever those of all lanes at once.
   */
  public boolean hears(Member member) {
    int limitMillis = PeerTimings.LONGEST_LEADER_SILENCE + timeout.extraMillis();
    return Stream.of(Lane.values())
        .map(lane -> link(member, lane).connection())
        .anyMatch(connection -> connection != null && connection.silentMillis() < limitMillis);
  }

  /**
   * Closes the connections to nodes that have left. Members are probed, so they never fall idle.
   */
  public void dropIdle() {
    long nowNanos = System.nanoTime();
    peers.forEach((member, peer) -> {
      if (nowNanos - peer.usedNanos > MILLISECONDS.toNanos(PeerTimings.IDLE)
          && peers.remove(member, peer)) {
        peer.close();
      }
      peer.spares.closeIfIdle();
    });
  }

  @Override
  public synchronized void close() {
    closed = true;
    peers.values().forEach(Peer::close);
  }

  private synchronized Peer open(Member member) {
    return peers.computeIfAbsent(
        member,
        absent -> {
          Peer peer = new Peer(member);
          if (closed) {
            peer.close();
          } else {
            peer.links.values().forEach(PeerLink::dial);
          }
          return peer;
        });
  }

  private final class Peer {
    final EventLoopGroup threads;
    final SpareLinks spares;
    final Member member;
    final Map<Lane, PeerLink> links = new EnumMap<>(Lane.class);
    volatile long usedNanos = System.nanoTime();

    Peer(Member member) {
      this.member = member;
      threads = LendingLoop.group("raft-to-" + member.name(), Lane.values().length);
      spares =
          new SpareLinks(
              "raft-spare-to-" + member.name(), thread -> link(thread, options.withdrawn()));
      for (Lane lane : Lane.values()) {
        Predicate<String> refused =
            lane == Lane.ENTRIES ? getsNoEntries.or(options.withdrawn()) : options.withdrawn();
        links.put(lane, link(threads.next(), refused));
      }
    }

    private PeerLink link(EventLoop thread, Predicate<String> refused) {
      InetSocketAddress address =
          Addresses.parse(options.routes().getOrDefault(member.address(), member.address()));
      IntFunction<ClientConnection> connections =
          millis -> new ClientConnection(member, refused, timeout, sightings, spares, millis);
      return new PeerLink(thread, tls, address, timeout, connections);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing needs these threads to have ended.
    void close() {
      spares.close();
      threads.shutdownGracefully(0, 1, SECONDS);
    }
  }
}
