package io.fenceline.agent;

import io.fenceline.base.CellValues;
import io.fenceline.base.Clock;
import io.fenceline.base.Ticket;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.Silence;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.TicketKey;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** The log's side of the link for one host, without Raft. It knows only the latest generation. */
public final class FakeLog {
  public static final long CLUSTER = 0x5eed;
  public static final int APPS = 4;

  /** How a revoke stands for one component. */
  public enum Outcome {
    PENDING,
    BLOCKED_AT_HOST,
    ACKNOWLEDGED,
    BARRED,
    EXITED,
    RELEASED,
    LEASE_EXPIRED
  }

  private final Clock clock;
  private final int leaseMillis;
  private final List<Feed> feeds = new ArrayList<>();
  private final Map<Integer, Integer> cells = new HashMap<>();
  private final Map<Integer, Member> members = new HashMap<>();
  private final Map<Integer, String> names = new HashMap<>();
  private final Map<Integer, Departure> departures = new HashMap<>();

  private long cluster = CLUSTER;
  private int grants;
  private long position;
  private long generation;
  private int incarnation;
  private int leaves;
  private long rosterVersion;
  private Report report = Report.getDefaultInstance();
  private Renew lastRenew = Renew.getDefaultInstance();
  private Consumer<ToAgent> subscriber = _ -> {};
  private boolean leasing = true;
  private boolean clockAtFault;
  private boolean needsHolds;
  private boolean guardsUpgraded;
  private boolean sendsTicketKey;
  private List<Integer> stillOpen = List.of();
  private List<TablePart> table = List.of();

  public FakeLog(Clock clock, int leaseMillis, int grants) {
    this.clock = clock;
    this.leaseMillis = leaseMillis;
    this.grants = grants;
  }

  public synchronized NodeState.Builder state() {
    NodeState.Builder state = NodeState.newBuilder();
    if (sendsTicketKey) {
      state.setTicketKey(TicketKey.newBuilder().setKey0(1).setUntaggedBelow(Integer.MAX_VALUE));
    }
    return state
        .setNode("n1")
        .setCluster(cluster)
        .setLeaseMillis(leaseMillis)
        .setPosition(position)
        .setGuardsUpgraded(guardsUpgraded)
        .setInTouch(true);
  }

  public synchronized void receive(Hello from, FromAgent message, Consumer<ToAgent> link) {
    switch (message.getKindCase()) {
      case SUBSCRIBE -> {
        subscriber = link;
        sendRoster(from);
        long after = message.getSubscribe().getPosition();
        if (after == 0) {
          table.forEach(part -> link.accept(ToAgent.newBuilder().setTablePart(part).build()));
        }
        feeds.stream().filter(feed -> feed.getThrough() > after).forEach(this::send);
        send(feed(position).build());
      }
      case JOIN -> join(from);
      case AMEND -> amend(from, message.getAmend());
      case RENEW -> renew(message.getRenew());
      case REPORT -> report = message.getReport();
      default -> {}
    }
  }

  /** Starts the history with a whole table, of whose cells {@link #ticket} knows nothing. */
  public synchronized void startFrom(List<TablePart> parts) {
    table = parts;
    position = parts.getLast().getPosition();
    grants = parts.getLast().getGrantCount();
  }

  public synchronized void admitClockFault() {
    clockAtFault = true;
  }

  private void join(Hello from) {
    if (from.getGeneration() != generation) {
      members.clear();
    }
    generation = from.getGeneration();
    incarnation = from.getIncarnation();
    rosterVersion++;
    sendRoster(from);
  }

  private void amend(Hello from, Amend amend) {
    if (amend.getRosterVersion() == rosterVersion) {
      for (Departure departure : amend.getDepartList()) {
        members.remove(departure.getComponent());
        departures.put(departure.getComponent(), departure);
      }
      for (Enrolment enrolment : amend.getEnrolList()) {
        int component = names.size() + 1;
        names.put(component, enrolment.getInfo().getName());
        Member.Builder member =
            Member.newBuilder().setComponent(component).setSlot(enrolment.getSlot());
        members.put(component, member.setJoinedAt(position).build());
      }
      incarnation = amend.getLeave() ? 0 : incarnation;
      leaves += amend.getLeave() ? 1 : 0;
      stillOpen = amend.getStillOpenList();
      rosterVersion++;
    }
    sendRoster(from);
  }

  private void renew(Renew request) {
    lastRenew = request;
    Lease.Builder lease =
        Lease.newBuilder().setIncarnation(incarnation).setRequest(request.getRequest());
    lease.setPosition(position).setRosterVersion(rosterVersion).setClockNanos(clock.bootNanos());
    lease.setClockAtFault(clockAtFault).setNeedsHolds(needsHolds);
    if (leasing) {
      subscriber.accept(ToAgent.newBuilder().setLease(lease).build());
    }
  }

  private void sendRoster(Hello to) {
    Roster.Builder roster = Roster.newBuilder().setVersion(rosterVersion);
    if (to.getGeneration() == generation) {
      roster.setIncarnation(incarnation).addAllMembers(members.values());
    }
    subscriber.accept(ToAgent.newBuilder().setRoster(roster).build());
  }

  /** One revoke for each cell, in one feed. Returns the last one's position. */
  public synchronized long revoke(int... revoked) {
    return change(value -> CellValues.count(value) + 1, revoked);
  }

  public synchronized long hold(int... held) {
    return change(CellValues::held, held);
  }

  public synchronized long lift(int... held) {
    return change(CellValues::freed, held);
  }

  public synchronized void sendTicketKey() {
    sendsTicketKey = true;
  }

  public synchronized void allowPacking() {
    guardsUpgraded = true;
  }

  public synchronized void declareFleetUpgraded() {
    needsHolds = true;
  }

  private long change(IntUnaryOperator how, int... changed) {
    long after = position;
    position += changed.length;
    Feed.Builder feed = feed(after);
    for (int i = 0; i < changed.length; i++) {
      int value = how.applyAsInt(cells.getOrDefault(changed[i], 0));
      cells.put(changed[i], value);
      feed.addOffsets(i + 1).addCells(changed[i]).addEpochs(value);
    }
    feeds.add(feed.build());
    send(feeds.getLast());
    return position;
  }

  public synchronized void addGrants(int count) {
    grants += count;
    send(feed(position).build());
  }

  private Feed.Builder feed(long after) {
    Feed.Builder feed = Feed.newBuilder().setAfter(after).setThrough(position).setDigest(position);
    return feed.setGrantCount(grants).setAppCount(APPS);
  }

  private void send(Feed feed) {
    subscriber.accept(ToAgent.newBuilder().setFeed(feed).build());
  }

  /** The grant's current ticket. Its app is its number modulo {@link #APPS}. */
  public synchronized Ticket ticket(int grant) {
    int app = grant % APPS;
    return new Ticket(
        CLUSTER,
        grant,
        app,
        CellValues.count(cells.getOrDefault(grant, 0))
            + CellValues.count(cells.getOrDefault(-1 - app, 0)));
  }

  /** What a receipt would say, by the rules of link.proto, from the agent's word alone. */
  public synchronized Outcome receipt(int component, long revoke) {
    Departure departure = departures.get(component);
    if (departure != null) {
      return revoke > departure.getAcknowledgedThrough()
          ? of(departure.getCause())
          : Outcome.BLOCKED_AT_HOST;
    }
    if (incarnation == 0 && revoke > report.getThrough()) {
      // The agent has given its lease back.
      return stillOpen.contains(cellOf(revoke)) ? Outcome.PENDING : Outcome.LEASE_EXPIRED;
    }
    for (Laggard laggard : report.getLaggardsList()) {
      if (laggard.getComponent() == component && laggard.getHeldList().contains(revoke)) {
        return Outcome.PENDING;
      }
      if (laggard.getComponent() == component && revoke > laggard.getBlockedThrough()) {
        return revoke <= report.getThrough() ? of(laggard.getCause()) : Outcome.PENDING;
      }
    }
    return revoke <= report.getThrough() ? Outcome.BLOCKED_AT_HOST : Outcome.PENDING;
  }

  /** The same, but for a component that is blocked, what the roll call says once it is known. */
  public synchronized Outcome outcome(int component, long revoke) {
    Outcome receipt = receipt(component, revoke);
    if (receipt != Outcome.BLOCKED_AT_HOST) {
      return receipt;
    }
    for (Silence silence : report.getSilentList()) {
      if (silence.getComponent() == component && revoke > silence.getAcknowledgedThrough()) {
        return of(silence.getCause());
      }
    }
    boolean known = departures.containsKey(component) || revoke <= report.getAcknowledgedThrough();
    return known ? Outcome.ACKNOWLEDGED : receipt;
  }

  private int cellOf(long revoke) {
    return feeds.stream()
        .flatMap(feed -> feed.getCellsList().stream())
        .toList()
        .get((int) revoke - 1);
  }

  private static Outcome of(Cause cause) {
    return cause == Cause.CAUSE_UNSPECIFIED
        ? Outcome.PENDING
        : Outcome.valueOf(cause.name().substring("CAUSE_".length()));
  }

  /** The components in the roster, oldest first. */
  public synchronized List<Integer> components() {
    return members.keySet().stream().sorted().toList();
  }

  public synchronized int component(String name) {
    return components().stream()
        .filter(number -> names.get(number).equals(name))
        .findFirst()
        .orElseThrow();
  }

  public synchronized int leaves() {
    return leaves;
  }

  public synchronized Report report() {
    return report;
  }

  public synchronized Renew lastRenew() {
    return lastRenew;
  }

  public synchronized void setCluster(long value) {
    cluster = value;
  }

  public synchronized void setLeasing(boolean value) {
    leasing = value;
  }
}
