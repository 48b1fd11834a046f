package io.fenceline.log.ledger;

import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Declared;
import io.fenceline.protocol.pb.DepartedRow;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Joined;
import io.fenceline.protocol.pb.Member;
import io.fenceline.protocol.pb.MemberRow;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.TableRow;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Which components exist, under which generation of which host's table. */
public final class Registry {
  /** In older entries, an agent that leaves some members behind goes on serving them. */
  private static final int FIRST_ENTRY_VERSION_OF_RECALLS = 5;

  private static final int FIRST_ENTRY_VERSION_OF_COUNTING_ONCE = 5;

  /** Names one generation of one host's table. The host comes from the agent's certificate. */
  public record TableKey(String host, long generation) {
    public static TableKey of(AgentMessage message) {
      return new TableKey(message.getHost(), message.getGeneration());
    }

    public static TableKey of(TableRow table) {
      return new TableKey(table.getHost(), table.getGeneration());
    }
  }

  private final Rows rows;
  private final HeadRow.Builder head;
  private final Consumer<Event.Builder> events;
  private final Map<Integer, TableRow> byNumber = new TreeMap<>();
  private final Map<TableKey, TableRow> byKey = new HashMap<>();
  private final Map<Integer, DepartedRow> departed = new TreeMap<>();

  Registry(Rows rows, HeadRow.Builder head, Consumer<Event.Builder> events) {
    this.rows = rows;
    this.head = head;
    this.events = events;
    rows.scan(Rows.TABLE, TableRow.parser(), this::remember);
    rows.scan(
        Rows.DEPARTED,
        DepartedRow.parser(),
        row -> departed.put(row.getDeparture().getComponent(), row));
  }

  public long version() {
    return head.getRegistryVersion();
  }

  public Collection<TableRow> tables() {
    return Collections.unmodifiableCollection(byNumber.values());
  }

  public @Nullable TableRow table(int number) {
    return byNumber.get(number);
  }

  public @Nullable TableRow table(TableKey key) {
    return byKey.get(key);
  }

  /** Components that have left but are still listed in an open receipt, or a coming roll call. */
  public Collection<DepartedRow> departed() {
    return Collections.unmodifiableCollection(departed.values());
  }

  public Roster roster(TableKey key) {
    TableRow table = byKey.get(key);
    if (table == null) {
      return Roster.newBuilder().setVersion(version()).build();
    }
    if (table.getRecalled()) {
      return Roster.newBuilder().setVersion(table.getVersion()).build();
    }
    return Roster.newBuilder()
        .setVersion(table.getVersion())
        .setFollowsRecall(table.getFollowsRecall())
        .setIncarnation(table.getIncarnation())
        .addAllMembers(table.getMembersList().stream().map(MemberRow::getMember).toList())
        .build();
  }

  /** Whether that incarnation may renew the table's lease, and change its members. */
  public static boolean isServedBy(TableRow table, int incarnation) {
    return table.getIncarnation() == incarnation && !table.getRecalled();
  }

  /** Applies a Join or an Amend, unless it is a repeat or comes too late. */
  void apply(AgentMessage message) {
    TableRow table = byKey.get(TableKey.of(message));
    if (message.getMessage().hasJoin()) {
      join(table, message);
    } else if (table != null
        && isServedBy(table, message.getIncarnation())
        && table.getVersion() == message.getMessage().getAmend().getRosterVersion()) {
      amend(table, message.getMessage().getAmend());
    }
  }

  /** Only the history keeps the declarations, since no decision here depends on them. */
  void declare(Declared asked) {
    Declared.Builder declared =
        asked.toBuilder()
            .setCountedOnce(RowsVersion.entries(head) >= FIRST_ENTRY_VERSION_OF_COUNTING_ONCE);
    head.setRegistryVersion(version() + 1);
    events.accept(
        Event.newBuilder()
            .setRegistryChanged(
                RegistryChanged.newBuilder().setVersion(version()).setDeclared(declared)));
  }

  /** Removes a table whose every lease has run out. */
  void evict(TableRow table) {
    RegistryChanged.Builder change = RegistryChanged.newBuilder();
    boolean unheard = !leftNothingOpen(table);
    for (MemberRow member : table.getMembersList()) {
      int component = member.getMember().getComponent();
      DepartedRow.Builder row = DepartedRow.newBuilder().setUnheard(unheard);
      row.getDepartureBuilder().setComponent(component).setCause(Cause.CAUSE_LEASE_EXPIRED);
      table.getOpenWorkList().stream()
          .filter(work -> work.getComponent() == component)
          .forEach(row.getDepartureBuilder()::addOpenWork);
      depart(table, row, change);
    }
    remove(table, change);
  }

  private static boolean leftNothingOpen(TableRow table) {
    return table.getRecalled() && table.getStillOpenCount() == 0;
  }

  private void remove(TableRow table, RegistryChanged.Builder change) {
    byNumber.remove(table.getNumber());
    byKey.remove(TableKey.of(table));
    rows.delete(Rows.key(Rows.TABLE, table.getNumber()));
    if (!table.getReadsTags()
        && head.hasTagsDueMicros()
        && tables().stream().noneMatch(other -> other.getHost().equals(table.getHost()))) {
      head.setTagsDueMicros(TicketMaker.WAIT_BEGINS);
    }
    announce(table, change);
  }

  public boolean hasDeparted(int component) {
    return departed.containsKey(component);
  }

  /** Forgets departed components that no revoke from this position on lists. */
  void forgetDepartedBefore(long position) {
    for (var each = departed.entrySet().iterator(); each.hasNext(); ) {
      var entry = each.next();
      if (entry.getValue().getLeftAt() < position) {
        rows.delete(Rows.key(Rows.DEPARTED, entry.getKey()));
        each.remove();
      }
    }
  }

  private void join(@Nullable TableRow table, AgentMessage message) {
    TableRow.Builder next;
    if (table == null && byNumber.size() < Limits.TABLES) {
      head.setLastTable(head.getLastTable() + 1);
      next = TableRow.newBuilder().setNumber(head.getLastTable());
      next.setHost(message.getHost()).setGeneration(message.getGeneration());
    } else if (table != null && message.getIncarnation() > table.getIncarnation()) {
      boolean leftNothing = leftNothingOpen(table);
      next = table.toBuilder().setFollowsRecall(leftNothing).clearRecalled().clearStillOpen();
    } else {
      return;
    }
    next.setReadsTags(message.getMessage().getJoin().getReadsTags());
    put(next.setIncarnation(message.getIncarnation()), RegistryChanged.newBuilder());
  }

  private void amend(TableRow table, Amend amend) {
    RegistryChanged.Builder change = RegistryChanged.newBuilder();
    Map<Integer, MemberRow> members = new LinkedHashMap<>();
    Set<Long> slots = new HashSet<>();
    for (MemberRow row : table.getMembersList()) {
      members.put(row.getMember().getComponent(), row);
      slots.add(row.getMember().getSlot());
    }
    for (Departure departure : amend.getDepartList()) {
      if (members.remove(departure.getComponent()) != null) {
        depart(table, DepartedRow.newBuilder().setDeparture(departure), change);
      }
    }
    for (Enrolment enrolment : amend.getEnrolList()) {
      if (members.size() < Limits.COMPONENTS_PER_TABLE && slots.add(enrolment.getSlot())) {
        int component = head.setLastComponent(head.getLastComponent() + 1).getLastComponent();
        Member.Builder member = Member.newBuilder().setComponent(component);
        member.setSlot(enrolment.getSlot()).setJoinedAt(head.getPosition());
        members.put(
            component,
            MemberRow.newBuilder().setMember(member).setJoinedVersion(version() + 1).build());
        change.addJoined(Joined.newBuilder().setComponent(component).setInfo(enrolment.getInfo()));
      }
    }
    if (amend.getLeave() && members.isEmpty()) {
      remove(table, change);
      return;
    }
    TableRow.Builder next = table.toBuilder().clearMembers().addAllMembers(members.values());
    if (amend.getLeave() && RowsVersion.entries(head) >= FIRST_ENTRY_VERSION_OF_RECALLS) {
      next.setRecalled(true).clearOpenWork().addAllOpenWork(amend.getOpenWorkList());
      next.addAllStillOpen(amend.getStillOpenList());
    }
    put(next, change);
  }

  private void depart(TableRow table, DepartedRow.Builder leaver, RegistryChanged.Builder change) {
    DepartedRow row = leaver.setTable(table.getNumber()).setLeftAt(head.getPosition()).build();
    int component = row.getDeparture().getComponent();
    departed.put(component, row);
    rows.put(Rows.key(Rows.DEPARTED, component), row);
    change.addLeft(component);
  }

  private void put(TableRow.Builder changed, RegistryChanged.Builder change) {
    TableRow table = changed.setVersion(version() + 1).build();
    rows.put(Rows.key(Rows.TABLE, table.getNumber()), table);
    remember(table);
    announce(table, change);
  }

  private void announce(TableRow table, RegistryChanged.Builder change) {
    head.setRegistryVersion(version() + 1);
    change.setVersion(version()).setTable(table.getNumber()).setHost(table.getHost());
    events.accept(Event.newBuilder().setRegistryChanged(change));
  }

  private void remember(TableRow table) {
    byNumber.put(table.getNumber(), table);
    byKey.put(TableKey.of(table), table);
  }
}
