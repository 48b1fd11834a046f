package io.fenceline.agent;

/**
 * An agent's state at one moment.
 *
 * @param feeder the log node that feeds it, or empty
 * @param backup the log node that feeds it as a backup, or empty
 * @param nodesInTouch the log nodes that it hears from and that are in touch with the majority
 * @param position how many revokes the table holds
 * @param reportedThrough the last revoke that it has reported on
 * @param leaseMillisLeft 0 if it has no lease
 * @param components its guards that are in the registry
 * @param laggards the exceptions in its latest report: guards that hold a revoke, or are silent
 * @param trouble what it knows to be wrong, or empty
 */
public record AgentStatus(
    String feeder,
    String backup,
    int nodesInTouch,
    long generation,
    int incarnation,
    long position,
    long reportedThrough,
    int grants,
    long leaseMillisLeft,
    int components,
    int laggards,
    String trouble) {
  /** Whether its guards can get a lease. */
  public boolean serving() {
    return leaseMillisLeft > 0;
  }

  AgentStatus withTrouble(String text) {
    return new AgentStatus(
        feeder,
        backup,
        nodesInTouch,
        generation,
        incarnation,
        position,
        reportedThrough,
        grants,
        leaseMillisLeft,
        components,
        laggards,
        text);
  }

  static AgentStatus stopped(String why) {
    return new AgentStatus("", "", 0, 0, 0, 0, 0, 0, 0, 0, 0, why);
  }
}
