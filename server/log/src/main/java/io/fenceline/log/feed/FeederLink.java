package io.fenceline.log.feed;

import com.google.protobuf.UnsafeByteOperations;
import io.fenceline.log.feed.AgentConnection.Admission;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.KeptFrames;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.FromChild;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.Leases;
import io.fenceline.protocol.pb.Refusal;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.ToChildren;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The node's end of a feeder's connection, which multiplexes the links of many agents. All that one
 * step of the core says to them goes in one message, with each distinct frame in it once.
 */
final class FeederLink {
  private static final int MESSAGE_BYTES = 1 << 20;

  /** Well below what backs a connection up, and soon carried even by a slow one. */
  private static final int MOST_UNSENT_FOR_CATCH_UP_BYTES = 128 << 10;

  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final byte[] CLOSE = {};
  private static final ToAgent VISIT = ToAgent.newBuilder().setRenewCredential(true).build();

  private record ChildLease(Lease shared, int incarnation, long request, long roster) {}

  private final AgentConnection connection;
  private final AgentSessions sessions;
  private final IntObjectMap<ChildLink> children = new IntObjectHashMap<>();
  private final List<ChildLink> closing = new ArrayList<>();
  private final KeptFrames kept = new KeptFrames();

  /** Each child's latest lease, while the connection has had no room for it. */
  private final Map<ChildLink, ChildLease> owed = new LinkedHashMap<>();

  // Frames are told apart by identity, since whoever sends one to many children encodes it once.
  private final Map<byte[], Long> keptNames = new WeakHashMap<>();
  private final IdentityHashMap<byte[], Integer> inMessage = new IdentityHashMap<>();

  private ToChildren.Builder message = ToChildren.newBuilder();
  private int messageBytes;
  private long reviewedNanos;

  /** Null if the feeder is of a release that merges nothing. */
  @Nullable Handover handover;

  private Leases.@Nullable Builder leases;

  FeederLink(AgentConnection connection, AgentSessions sessions, long nowNanos) {
    this.connection = connection;
    this.sessions = sessions;
    reviewedNanos = nowNanos;
  }

  AgentConnection connection() {
    return connection;
  }

  /** Serving children share the connection, and get no feed or lease while it is backed up. */
  boolean hasRoomForCatchUp() {
    return connection.unsentBytes() + messageBytes < MOST_UNSENT_FOR_CATCH_UP_BYTES;
  }

  void received(FromChildren said, long nowNanos) {
    if ((handover != null && !handover.received(said, nowNanos))
        || !ReportSummary.read(
            said.getClean(), (number, _, report) -> reported(number, report, nowNanos))) {
      connection.close();
      return;
    }
    for (FromChild item : said.getItemsList()) {
      ChildLink child = children.get(item.getChild());
      if (child == null && item.hasOpened()) {
        open(item.getChild(), item.getOpened());
      } else if (child != null && !item.hasMessage()) {
        children.remove(child.number);
        sessions.closed(child);
      } else if (child != null && child.admission != Admission.ONLY_VISIT) {
        sessions.received(child, item.getMessage(), nowNanos);
      }
    }
  }

  private void reported(int number, Report report, long nowNanos) {
    Session session = sessionOf(number);
    if (session != null) {
      sessions.reported(session, report, nowNanos);
    }
  }

  /** Null unless that child is being served. */
  @Nullable Session sessionOf(int number) {
    ChildLink child = children.get(number);
    return child == null ? null : child.session;
  }

  private void open(int number, HostTerms terms) {
    ChildLink child;
    try {
      child = new ChildLink(this, number, CertificateTerms.of(terms));
    } catch (IllegalArgumentException | DateTimeException _) {
      connection.close();
      return;
    }
    if (handover != null && number <= AgentLink.ALL_HANDED) {
      connection.close();
      return;
    }
    children.put(number, child);
    if (children.size() > AgentLink.MOST_CHILDREN) {
      refuse(child, "its feeder has " + AgentLink.MOST_CHILDREN + " agents, the limit");
    } else {
      child.admission = connection.admit(child.terms);
      follow(child, child.admission);
    }
  }

  /** Judges the children's certificates again, every so often. */
  void review(long nowNanos) {
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
      reviewedNanos = nowNanos;
      List.copyOf(children.values()).forEach(child -> follow(child, connection.admit(child.terms)));
    }
  }

  private void follow(ChildLink child, Admission now) {
    if (now == Admission.REFUSE) {
      refuse(
          child, "this host's credential, or that of the node that issued it, has been withdrawn");
    } else if ((now == Admission.ONLY_VISIT) != (child.admission == Admission.ONLY_VISIT)) {
      close(child);
    } else if (now != Admission.SERVE) {
      child.send(VISIT);
    }
  }

  private void refuse(ChildLink child, String reason) {
    child.send(
        Framing.frame(
            ToAgent.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)).build()));
    close(child);
  }

  void send(ChildLink child, byte[] frame) {
    settleHandovers(child);
    Long name = KeptFrames.isKept(frame.length) ? keptNames.get(frame) : null;
    Integer index = inMessage.get(frame);
    if (index == null && name != null && kept.has(name)) {
      message.addPicks(-1 - name);
    } else {
      message.addPicks(index == null ? add(frame) : index);
    }
    message.addChildren(child.number);
    messageBytes += Long.BYTES;
    if (messageBytes >= MESSAGE_BYTES) {
      sendMessage();
    }
  }

  private int add(byte[] frame) {
    if (KeptFrames.isKept(frame.length)) {
      keptNames.put(frame, kept.add(frame.length));
    }
    inMessage.put(frame, message.getFramesCount());
    message.addFrames(UnsafeByteOperations.unsafeWrap(frame));
    messageBytes += frame.length;
    return message.getFramesCount() - 1;
  }

  /** The feeder reads a message's picks first, and must know by then which children it has. */
  private void settleHandovers(ChildLink next) {
    if (next.number == AgentLink.ALL_HANDED && message.getHandedCount() > 0) {
      sendMessage();
    }
  }

  /** Hands a child over, or takes it back if its number is negated. */
  void hand(int number) {
    message.addHanded(number);
  }

  /** Sends a lease whose other fields are those of {@code shared}. */
  void sendLease(ChildLink child, Lease shared, int incarnation, long request, long roster) {
    ChildLease lease = new ChildLease(shared, incarnation, request, roster);
    if (connection.writable()) {
      addLease(child, lease);
    } else {
      owed.put(child, lease);
    }
  }

  private void addLease(ChildLink child, ChildLease lease) {
    Leases.Builder columns = leases;
    if (columns == null || !columns.getShared().equals(lease.shared)) {
      columns = message.addLeasesBuilder().setShared(lease.shared);
      leases = columns;
    }
    columns.addChildren(child.number).addIncarnations(lease.incarnation);
    columns.addRequests(lease.request).addRosterVersions(lease.roster);
  }

  void expectAnswer(ChildLink child) {
    settleHandovers(child);
    message.addAnswering(child.number);
  }

  void close(ChildLink child) {
    if (handover != null && child.number == AgentLink.ALL_HANDED) {
      connection.close();
    } else if (children.remove(child.number) != null) {
      send(child, CLOSE);
      closing.add(child);
    }
  }

  /** Call at the end of each step. */
  void flush() {
    while (!closing.isEmpty()) {
      sessions.closed(closing.removeLast());
    }
    // Feeds take whatever room a full connection gets, so a lease must go with one or never.
    if (!owed.isEmpty() && (message.getChildrenCount() > 0 || connection.writable())) {
      owed.forEach(this::addLease);
      owed.clear();
    }
    sendMessage();
  }

  private void sendMessage() {
    if (message.getChildrenCount() + message.getHandedCount() + message.getLeasesCount() > 0) {
      if (handover != null) {
        message.setHandedThrough(handover.position()).setLateNanos(handover.lateNanos());
      }
      leases = null;
      connection.send(ToAgent.newBuilder().setChildren(message).build());
      message = ToChildren.newBuilder();
      messageBytes = 0;
      inMessage.clear();
    }
  }

  /** The connection has ended, and every child's link with it. */
  void closed() {
    closing.addAll(children.values());
    children.clear();
    List.copyOf(closing).forEach(sessions::closed);
    if (handover != null) {
      handover.closed();
    }
  }
}
