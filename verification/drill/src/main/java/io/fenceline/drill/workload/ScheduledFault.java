package io.fenceline.drill.workload;

import java.util.List;
import java.util.stream.Stream;

/**
 * One occurrence of a fault, with its victims as far as the seed decides them.
 *
 * @param hosts the victims, if whole hosts or their agents are the target
 * @param feeders the victims, if feeders are the target
 * @param members the members that it reaches, themselves or through their host, sink or log
 * @param logVictims how log nodes are chosen once the leader is known
 */
public record ScheduledFault(
    int number,
    double atS,
    Fault fault,
    List<Integer> hosts,
    List<Integer> feeders,
    List<Integer> members,
    LogVictims logVictims) {

  /**
   * Log nodes to hit.
   *
   * @param atS who leads at this moment decides, which for {@code same_as} is an earlier one
   * @param order every node, in the order in which followers are taken
   */
  public record LogVictims(double atS, Fault.Target target, int count, List<Integer> order) {
    static final LogVictims NONE = new LogVictims(0, Fault.Target.LOG, 0, List.of());

    public boolean dependOnLeader() {
      return target != Fault.Target.LOG;
    }

    public List<Integer> under(int leader) {
      Stream<Integer> followers = order.stream().filter(node -> node != leader);
      return switch (target) {
        case LEADER -> Stream.concat(Stream.of(leader), followers).limit(count).toList();
        case FOLLOWER -> followers.limit(count).toList();
        default -> order;
      };
    }

    /** Whether some leader would make this node a victim. */
    public boolean mayInclude(int node) {
      return order.stream().anyMatch(leader -> under(leader).contains(node));
    }
  }

  public double endS() {
    return atS + fault.forS();
  }
}
