package io.fenceline.receipt;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Derives each component's outcome from the exceptions, for the log and the verifier alike.
 *
 * @param fenced components fenced one by one, in order of number
 * @param pending components still awaited one by one. Both take precedence over the tables.
 * @param othersBlocked whether all the others are blocked at their hosts; if not, they acknowledged
 */
public record Outcomes(
    Roster roster,
    NavigableMap<Integer, Cause> fenced,
    Set<Integer> pending,
    Set<Integer> expiredTables,
    Set<Integer> pendingTables,
    boolean othersBlocked,
    List<Seal.Work> openWork) {
  /** What the compact form says about the components, and the least format that can say it. */
  public record Summary(
      int format,
      Counts counts,
      List<Component> fenced,
      List<ExpiredHost> expiredHosts,
      List<OpenWork> openWork,
      Roster roster) {
    /** Nothing is known yet about any of its components. */
    public static Summary allPending(Roster roster) {
      int total = roster.size();
      return new Summary(
          roster.receiptFormat(),
          new Counts(total, 0, 0, total, 0),
          List.of(),
          List.of(),
          List.of(),
          roster);
    }
  }

  /** What a seal says about one of its revokes. */
  public static Outcomes of(Roster roster, Seal seal, long id) {
    Outcomes o = of(roster, seal.fenced(), seal.expiredTables(), seal.blockedAtHost(), id);
    return new Outcomes(
        roster, o.fenced, Set.of(), o.expiredTables, Set.of(), o.othersBlocked, seal.openWork());
  }

  /** What a roll call says about one of its revokes. Those who confirmed it have acknowledged. */
  static Outcomes of(Roster roster, RollCall.Statement call, long id) {
    return of(roster, call.silent(), call.silentTables(), false, id);
  }

  static Outcomes of(
      Roster roster, List<Seal.Fence> fences, List<Integer> tables, boolean blocked, long id) {
    NavigableMap<Integer, Cause> fenced = new TreeMap<>();
    for (Seal.Fence fence : fences) {
      if (id > fence.after()) {
        fenced.put(fence.component(), fence.cause());
      }
    }
    return new Outcomes(
        roster, fenced, Set.of(), new HashSet<>(tables), Set.of(), blocked, List.of());
  }

  /** Every component, in order of number. */
  public List<Component> components() {
    return roster.members().stream().map(this::component).toList();
  }

  /** Those that are fenced one by one or by their tables. */
  List<Component> exceptions() {
    Stream<Member> candidates =
        expiredTables.isEmpty()
            ? fenced.keySet().stream().flatMap(number -> roster.find(number).stream())
            : roster.members().stream();
    return candidates
        .filter(m -> fenced.containsKey(m.number()) || expiresWithTable(m))
        .map(this::component)
        .toList();
  }

  /** Costs time in proportion to the exceptions, and to the tables if one of them has expired. */
  public Summary summary() {
    List<Component> named = new ArrayList<>();
    fenced.forEach((number, cause) ->
        roster.find(number).ifPresent(m -> named.add(Component.of(m, Outcome.FENCED, cause))));
    Collection<ExpiredHost> hosts = expiredHosts();
    int stopped = named.size() + hosts.stream().mapToInt(ExpiredHost::components).sum();
    int awaited = awaited();
    int others = roster.size() - stopped - awaited;
    int blocked = othersBlocked ? others : 0;
    return new Summary(
        Math.max(
            !openWork.isEmpty() ? Seal.Work.formatOf(openWork) : othersBlocked ? 2 : 1,
            roster.receiptFormat()),
        new Counts(roster.size(), others - blocked, stopped + blocked, awaited, blocked),
        limited(named, Receipt.LIST_LIMIT),
        limited(hosts, Receipt.HOST_LIMIT),
        OpenWork.of(roster, openWork).limit(Receipt.LIST_LIMIT).toList(),
        roster);
  }

  private Component component(Member member) {
    Cause cause = fenced.get(member.number());
    if (cause != null) {
      return Component.of(member, Outcome.FENCED, cause);
    }
    if (expiresWithTable(member)) {
      return Component.of(member, Outcome.FENCED, Cause.LEASE_EXPIRED);
    }
    if (pending.contains(member.number()) || pendingTables.contains(member.table())) {
      return Component.of(member, Outcome.PENDING, null);
    }
    return othersBlocked
        ? Component.of(member, Outcome.FENCED, Cause.BLOCKED_AT_HOST)
        : Component.of(member, Outcome.ACKNOWLEDGED, null);
  }

  private boolean expiresWithTable(Member member) {
    return expiredTables.contains(member.table())
        && !fenced.containsKey(member.number())
        && !pending.contains(member.number());
  }

  private Collection<ExpiredHost> expiredHosts() {
    if (expiredTables.isEmpty()) {
      return List.of();
    }
    Map<Integer, Integer> named = new HashMap<>();
    Stream.concat(fenced.keySet().stream(), pending.stream())
        .distinct()
        .flatMap(number -> roster.find(number).stream())
        .forEach(member -> named.merge(member.table(), 1, Integer::sum));
    List<ExpiredHost> hosts = new ArrayList<>();
    for (ExpiredHost whole : roster.tables()) {
      int rest = whole.components() - named.getOrDefault(whole.table(), 0);
      if (rest > 0 && expiredTables.contains(whole.table())) {
        hosts.add(new ExpiredHost(whole.host(), whole.table(), rest));
      }
    }
    return hosts;
  }

  private int awaited() {
    if (pending.isEmpty() && pendingTables.isEmpty()) {
      return 0;
    }
    return (int) components().stream().filter(c -> c.outcome() == Outcome.PENDING).count();
  }

  private static <T> List<T> limited(Collection<T> all, int limit) {
    return List.copyOf(all.stream().limit(limit).toList());
  }
}
