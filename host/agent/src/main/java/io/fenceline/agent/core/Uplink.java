package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import com.google.protobuf.ByteString;
import io.fenceline.agent.core.FeederCore.Link;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.FeedWindow;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.KeptFrames;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChild;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.ToChildren;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** A feeder's end of its connection to one node: it fans frames out, and gathers the answers. */
final class Uplink {
  /** A child that has not answered by then holds up the others no longer. */
  private static final long GATHER_NANOS = 2 * MILLIS;

  /** Requests for leases wait this long for company. The leader gathers them for longer. */
  private static final long REQUESTS_NANOS = 10 * MILLIS;

  /**
   * A child that leaves a feed unanswered gets the next after this long. A busy feeder reads its
   * answers late, so with less patience than the slowest rounds need, it would make itself work.
   */
  private static final long PATIENCE_NANOS = 100 * MILLIS;

  private static final int MESSAGE_BYTES = 256 << 10;

  private static final int LITTLE_KEPT_BYTES = 4 << 20;

  private final int node;
  private final Outbox outbox;
  private final Map<Integer, Link> children = new LinkedHashMap<>();
  private final SequencedMap<Long, byte[]> keptByName = new LinkedHashMap<>();
  private final SequencedSet<Link> holding = new LinkedHashSet<>();
  private ReportSummary clean = new ReportSummary();
  private KeptFrames kept = new KeptFrames();
  private HandedChildren handed = new HandedChildren(this::release);
  private Merger merger;

  /** Feeds wait for the next step, so that the rounds that are read together leave together. */
  private boolean mayRelease;

  private int lastNumber;
  private int owing;
  private FromChildren.Builder gathered = FromChildren.newBuilder();
  private int gatheredBytes;
  private long dueNanos = NEVER;

  Uplink(int node, Outbox outbox, long nowNanos) {
    merger = new Merger(this::pass, nowNanos);
    this.node = node;
    this.outbox = outbox;
  }

  void open(Link link, FromAgent hello, long nowNanos) {
    link.uplink = this;
    link.number = ++lastNumber;
    children.put(link.number, link);
    gather(FromChild.newBuilder().setOpened(link.terms), link, nowNanos);
    add(link, hello, nowNanos);
  }

  void close(Link link, long nowNanos) {
    detach(link, nowNanos);
    gather(FromChild.newBuilder().setClosed(true), link, nowNanos);
  }

  private void detach(Link link, long nowNanos) {
    giveBack(link, nowNanos);
    setOwing(link, false);
    children.remove(link.number);
    holding.remove(link);
    link.held.clear();
    link.heldThrough = 0;
    link.window = new FeedWindow();
    link.uplink = null;
  }

  private void giveBack(Link link, long nowNanos) {
    link.isHanded = false;
    handed.links.remove(link);
    merger.leave(link, nowNanos);
  }

  /** The connection has ended. Returns the children that it carried. */
  List<Link> reset(long nowNanos) {
    List<Link> carried = List.copyOf(children.values());
    carried.forEach(link -> detach(link, nowNanos));
    handed = new HandedChildren(this::release);
    merger = new Merger(this::pass, nowNanos);
    keptByName.clear();
    kept = new KeptFrames();
    clean = new ReportSummary();
    clear();
    return carried;
  }

  void add(Link link, FromAgent message, long nowNanos) {
    if (message.hasReport() && link.isHanded) {
      merger.reported(link, message.getReport(), nowNanos);
    } else if (message.hasReport()) {
      pass(link, message.getReport());
      gathered(0, nowNanos);
    } else if (link.isHanded && merger.takesRequest(link, message)) {
      dueNanos = Math.min(dueNanos, nowNanos + REQUESTS_NANOS);
    } else {
      gather(FromChild.newBuilder().setMessage(message), link, nowNanos);
    }
    boolean completes = message.hasReport() && link.owesReport && owing == 1;
    if (message.hasReport()) {
      setOwing(link, false);
      link.window.answered(message.getReport().getThrough());
      releaseIfOpen(link, nowNanos);
    }
    if (completes) {
      merger.mergeBy(nowNanos);
    }
    // A clock's answer is worth less for every moment that it waits.
    if (completes || message.hasClockAnswer()) {
      dueNanos = nowNanos;
    }
  }

  private void pass(Link link, Report report) {
    if (!clean.add(link.number, 0, report)) {
      gathered.addItemsBuilder().setChild(link.number).getMessageBuilder().setReport(report);
    }
    gatheredBytes += report.getSerializedSize();
  }

  private void gather(FromChild.Builder item, Link link, long nowNanos) {
    FromChild built = item.setChild(link.number).build();
    gathered.addItems(built);
    gathered(built.getSerializedSize(), nowNanos);
  }

  private void gathered(int bytes, long nowNanos) {
    gatheredBytes += bytes;
    dueNanos = Math.min(dueNanos, nowNanos + GATHER_NANOS);
    if (gatheredBytes >= MESSAGE_BYTES) {
      send();
    }
  }

  private void setOwing(Link link, boolean owes) {
    owing += Boolean.compare(owes, link.owesReport);
    link.owesReport = owes;
  }

  /** Sends what is due, and returns when more will be. */
  long step(long nowNanos) {
    if ((merger.step(nowNanos) && (merger.hasNews() || gatheredBytes > 0))
        || nowNanos >= dueNanos) {
      send();
    }
    long nextNanos = Math.min(dueNanos, Math.min(merger.dueNanos(nowNanos), handed.step(nowNanos)));
    if (mayRelease) {
      mayRelease = false;
      List.copyOf(holding).forEach(link -> releaseIfOpen(link, nowNanos));
    }
    while (!holding.isEmpty()) {
      long closedNanos = holding.getFirst().window.nanosUntilOpen(PATIENCE_NANOS, nowNanos);
      if (closedNanos > 0) {
        return Math.min(nextNanos, nowNanos + closedNanos);
      }
      release(holding.getFirst(), nowNanos);
    }
    return nextNanos;
  }

  private void send() {
    if (!clean.isEmpty()) {
      gathered.setClean(clean.take());
    }
    if (merger.moveTo(gathered) || gathered.getItemsCount() > 0 || gathered.hasClean()) {
      outbox.send(node, FromAgent.newBuilder().setChildren(gathered).build());
    }
    clear();
  }

  /** Whether it keeps many frames, which go only with the connection. */
  boolean keepsMuch() {
    return kept.totalBytes() > LITTLE_KEPT_BYTES;
  }

  private void clear() {
    gathered = FromChildren.newBuilder();
    gatheredBytes = 0;
    dueNanos = NEVER;
  }

  /** The node has said this to the feeder itself. */
  void announce(NodeState state, long nowNanos) {
    merger.reached(state.getPosition());
    handed.announce(state, nowNanos);
  }

  void deliver(ToChildren message, long nowNanos) {
    List<byte[]> frames = message.getFramesList().stream().map(ByteString::toByteArray).toList();
    for (byte[] frame : frames) {
      if (KeptFrames.isKept(frame.length)) {
        keptByName.put(kept.add(frame.length), frame);
      }
    }
    Map<Long, Long> throughs = new HashMap<>();
    List<Link> fed = new ArrayList<>(message.getAnsweringCount());
    for (int i = 0; i < message.getAnsweringCount(); i++) {
      fed.addAll(named(message.getAnswering(i)));
    }
    fed.forEach(link -> link.isFed = true);
    for (int i = 0; i < message.getChildrenCount(); i++) {
      long pick = message.getPicks(i);
      byte[] frame = pick >= 0 ? frames.get((int) pick) : keptByName.get(-1 - pick);
      if (frame == null) {
        throw new IllegalStateException("the node named a frame that this feeder does not have");
      }
      long through =
          message.getChildren(i) == AgentLink.ALL_HANDED ? message.getHandedThrough() : -1;
      for (Link link : named(message.getChildren(i))) {
        if (frame.length > 0 && link.isFed) {
          through = through >= 0 ? through : throughs.computeIfAbsent(pick, _ -> through(frame));
          link.held.add(frame);
          link.heldThrough = Math.max(link.heldThrough, through);
          holding.add(link);
        } else {
          sendNow(link, frame, nowNanos);
        }
      }
    }
    takeOver(message, nowNanos);
    fed.forEach(link -> link.isFed = false);
    mayRelease |= !fed.isEmpty();
    while (!keptByName.isEmpty() && !kept.has(keptByName.firstEntry().getKey())) {
      keptByName.pollFirstEntry();
    }
  }

  private Collection<Link> named(int child) {
    if (child == AgentLink.ALL_HANDED) {
      return handed.links;
    }
    Link link = children.get(child);
    return link == null ? List.of() : List.of(link);
  }

  /** An empty frame closes the child. */
  private void sendNow(Link link, byte[] frame, long nowNanos) {
    release(link, nowNanos);
    if (frame.length > 0) {
      link.child.send(frame);
    } else {
      detach(link, nowNanos);
      link.hello = null;
      link.child.close();
    }
  }

  /** Takes the parts of a message that only a feeder that merges is sent. */
  private void takeOver(ToChildren message, long nowNanos) {
    for (int number : message.getHandedList()) {
      Link link = children.get(Math.abs(number));
      if (link != null && number > 0) {
        link.isHanded = true;
        handed.links.add(link);
      } else if (link != null) {
        release(link, nowNanos);
        giveBack(link, nowNanos);
      }
    }
    merger.reached(message.getHandedThrough());
    merger.callLateAfter(message.getLateNanos());
    handed.fed(message.getHandedThrough());
    message.getLeasesList().forEach(leases -> handed.deliver(leases, children::get, nowNanos));
  }

  /** Zero unless the frame is a feed. */
  private static long through(byte[] frame) {
    return Framing.unframe(frame, ToAgent.parser()).getLast().getFeed().getThrough();
  }

  private void releaseIfOpen(Link link, long nowNanos) {
    if (holding.contains(link)
        && (children.size() <= FeedWindow.FEW_HOSTS
            || link.window.nanosUntilOpen(PATIENCE_NANOS, nowNanos) <= 0)) {
      release(link, nowNanos);
    }
  }

  /** A feeder stands near its hosts, so it allows for no distance. */
  private void release(Link link, long nowNanos) {
    link.held.forEach(link.child::send);
    link.held.clear();
    if (holding.remove(link)) {
      link.window.sent(link.heldThrough, 0, nowNanos);
      link.heldThrough = 0;
      setOwing(link, true);
    }
  }
}
