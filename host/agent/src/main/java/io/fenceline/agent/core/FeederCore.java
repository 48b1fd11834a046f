package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;

import io.fenceline.base.Clock;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.AgentLinkTimings;
import io.fenceline.protocol.FeedWindow;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tally;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A feeder's logic: a multiplexer with multicast, which merges its children's answers.
 *
 * <p>A node cannot send thousands of packets for each revoke. So a feeder carries the links of many
 * agents over one connection to a node. The node sends each distinct frame once, with the children
 * that are to get it, and the feeder returns their answers in one message. It holds no table or
 * lease. The node serves each child as it would a direct link until that takes the live feed, and
 * then hands it over: from there on one feed goes to all such children, and a {@link Merger}
 * answers.
 *
 * <p>Invariant: a child's link runs to one node at a time. Whenever that ends, the child is told to
 * start over, so it never takes one node's silence for another's word.
 *
 * <p>One thread tells it what arrives, then calls {@link #passOn}, and calls {@link #tick} when
 * that asks.
 */
public final class FeederCore {
  private static final long CHORES_NANOS = 50 * MILLIS;

  /** So that one host's credential cannot take the places of all the others. */
  private static final int MOST_LINKS_OF_A_HOST = 8;

  private static final byte[] START_OVER =
      Framing.frame(ToAgent.newBuilder().setStartOver(true).build());

  /** An agent's connection. No method blocks. */
  public interface Child {
    void send(byte[] frame);

    /** {@link #closed} follows. */
    void close();
  }

  /** What is known of one child. */
  static final class Link {
    final Child child;
    final HostTerms terms;
    @Nullable FromAgent hello;
    String avoided = "";
    @Nullable Uplink uplink;
    int number;

    /** Whether the node has handed it over. It has a seat from its next report on. */
    boolean isHanded;

    Tally.@Nullable Seat seat;
    boolean owesReport;
    FeedWindow window = new FeedWindow();

    /** Whether the message in hand has a feed for it. */
    boolean isFed;

    /** Feeds that wait for its window, and whatever is to go with the next feed. */
    final List<byte[]> held = new ArrayList<>();

    /** The position that they bring. */
    long heldThrough;

    Link(Child child, HostTerms terms) {
      this.child = child;
      this.terms = terms;
    }
  }

  private final Outbox outbox;
  private final Clock clock;
  private final long generation;
  private final String site;
  private final Nodes nodes;
  private final List<Uplink> uplinks;
  private final Map<Child, Link> links = new LinkedHashMap<>();
  private byte @Nullable [] withdrawn;
  private boolean stateChanged;
  private long choresAtNanos = LONG_AGO;
  private long heartbeatAtNanos = LONG_AGO;

  /** The generation decides which nodes it is advised to use. */
  public FeederCore(Outbox outbox, int logNodes, long generation, String site, Clock clock) {
    this.site = site;
    this.outbox = outbox;
    this.clock = clock;
    this.generation = generation;
    nodes = new Nodes(logNodes, 0, Stagger.of(generation));
    uplinks =
        IntStream.range(0, logNodes)
            .mapToObj(node -> new Uplink(node, outbox, clock.bootNanos()))
            .toList();
  }

  /** The first message on every connection to a node. */
  public FromAgent hello() {
    Hello.Builder hello =
        Hello.newBuilder().setVersion(AgentLink.VERSION).setGeneration(generation);
    return FromAgent.newBuilder()
        .setHello(
            hello.setIncarnation(1).setMerges(true).setSite(site).setFurthest(nodes.furthest()))
        .build();
  }

  public void opened(Child child, HostTerms terms) {
    List<Link> namesakes =
        links.values().stream()
            .filter(link -> link.terms.getName().equals(terms.getName()))
            .toList();
    // The oldest goes, as it may be left over from a cut-off.
    if (namesakes.size() == MOST_LINKS_OF_A_HOST) {
      closed(namesakes.getFirst().child);
      namesakes.getFirst().child.close();
    }
    links.put(child, new Link(child, terms));
    if (withdrawn != null) {
      child.send(withdrawn);
    }
  }

  public void closed(Child child) {
    Link link = links.remove(child);
    if (link != null) {
      attach(link, null, clock.bootNanos());
    }
  }

  public void received(Child child, FromAgent message) {
    Link link = links.get(child);
    if (link == null) {
      return;
    }
    long now = clock.bootNanos();
    if (message.hasHello()) {
      link.hello = message;
      attach(link, uplinkFor(link, now), now);
    } else if (message.hasAvoidNode()) {
      link.avoided = message.getAvoidNode();
      place(link, now);
    } else if (link.uplink != null) {
      link.uplink.add(link, message, now);
    }
  }

  public void received(int node, ToAgent message) {
    // On a slow link, a heartbeat can be far behind a catch-up.
    nodes.heard(node, clock.bootNanos());
    if (message.hasChildren()) {
      uplinks.get(node).deliver(message.getChildren(), clock.bootNanos());
    } else if (message.hasNodeState()) {
      nodes.introduced(node, message.getNodeState(), nodes.primaryState().getPosition());
      uplinks.get(node).announce(message.getNodeState(), clock.bootNanos());
      stateChanged = true;
    } else if (message.hasRefusal()) {
      outbox.hangUp(node);
    }
  }

  /** Passes on which nodes and feeders have been withdrawn, to the children of now and later. */
  public void announceWithdrawn(ToAgent ids) {
    byte[] frame = Framing.frame(ids);
    withdrawn = frame;
    links.keySet().forEach(child -> child.send(frame));
  }

  public void disconnected(int node) {
    nodes.lost(node);
    uplinks.get(node).reset(clock.bootNanos()).forEach(FeederCore::startOver);
    stateChanged = true;
  }

  /**
   * Does what is due, and returns the nanoseconds until the next call. It judges the nodes, so call
   * it only once every connection has been read: a busy feeder would blame them for its own delay.
   */
  public long tick() {
    long now = clock.bootNanos();
    if (stateChanged || now >= choresAtNanos) {
      stateChanged = false;
      choresAtNanos = now + CHORES_NANOS;
      nodes.chooseForFeeder(now);
      nodes.chooseBackup(now);
      links.values().forEach(link -> place(link, now));
      keepAlive(now);
      freeUnusedUplinks();
    }
    return passOn(now);
  }

  /** Sends on what has arrived, and returns the nanoseconds until {@link #tick} is due. */
  public long passOn() {
    return passOn(clock.bootNanos());
  }

  private long passOn(long now) {
    long due = stateChanged ? now : choresAtNanos;
    for (Uplink uplink : uplinks) {
      due = Math.min(due, uplink.step(now));
    }
    outbox.flush();
    return Math.max(0, due - now);
  }

  /** Children keep their connections through a cut-off, so that its end costs no handshake. */
  private void keepAlive(long now) {
    if (now >= heartbeatAtNanos) {
      heartbeatAtNanos = now + AgentLinkTimings.heartbeatNanos(false);
      links.values().stream()
          .filter(link -> link.uplink == null && link.hello != null)
          .forEach(link -> link.child.send(START_OVER));
    }
  }

  /** So only two connections keep 64 MiB of frames each, however many nodes it has used. */
  private void freeUnusedUplinks() {
    for (int node = 0; node < uplinks.size(); node++) {
      if (node != nodes.primary() && node != nodes.backup() && uplinks.get(node).keepsMuch()) {
        outbox.hangUp(node);
      }
    }
  }

  private void place(Link link, long now) {
    Uplink wanted = uplinkFor(link, now);
    if (wanted != link.uplink) {
      if (link.uplink != null) {
        startOver(link);
      }
      attach(link, wanted, now);
    }
  }

  /** The child answers with a new Hello, so opening its link before that would be done in vain. */
  private static void startOver(Link link) {
    link.hello = null;
    link.child.send(START_OVER);
  }

  private @Nullable Uplink uplinkFor(Link link, long now) {
    if (nodes.primaryState().getNode().equals(link.avoided) && nodes.speaks(nodes.backup(), now)) {
      return uplinks.get(nodes.backup());
    }
    return nodes.speaks(nodes.primary(), now) ? uplinks.get(nodes.primary()) : null;
  }

  private static void attach(Link link, @Nullable Uplink to, long now) {
    if (link.uplink != null) {
      link.uplink.close(link, now);
    }
    if (to != null && link.hello != null) {
      to.open(link, link.hello, now);
    }
  }

  public int children() {
    return links.size();
  }

  /** The name of the node that it uses, if that is in touch with the majority, or else empty. */
  public String node() {
    return nodes.hearsPrimary(clock.bootNanos()) ? nodes.primaryState().getNode() : "";
  }
}
