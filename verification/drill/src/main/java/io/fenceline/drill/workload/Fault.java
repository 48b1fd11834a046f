package io.fenceline.drill.workload;

/**
 * One entry of a workload's {@code faults}.
 *
 * @param site which one, if the target is a site
 * @param forS infinite if it is never lifted
 * @param share 0 if {@code count} applies
 * @param everyS infinite if it happens once
 * @param inTurn whether its repeats take the hosts one after the other
 * @param name empty if it has none; so is {@code sameAs}
 * @param amount the kind's extra number: {@code ms}, {@code by_s}, {@code rate} or {@code age_s}
 * @param loss the share of packets lost. Above 0, a delay is of the links among the log nodes.
 * @param losesMemory the machine of a log node is rebooted while the node is down
 */
public record Fault(
    double atS,
    Action action,
    Target target,
    int site,
    double forS,
    int count,
    double share,
    double everyS,
    double untilS,
    boolean inTurn,
    String name,
    String sameAs,
    Direction direction,
    Links links,
    double amount,
    double loss,
    boolean losesMemory) {

  /** What happens. The file calls this the kind. */
  public enum Action {
    KILL,
    RESTART,
    UPGRADE,
    PAUSE,
    PAUSE_IN_EFFECT,
    SPLIT,
    DELAY,
    CLOCK_STEP,
    CLOCK_RATE,
    SLOW_DISK,
    EMPTY_DISK,
    OLD_DISK,
    JOIN,
    RETIRE;

    public boolean hitsNetwork() {
      return this == SPLIT || this == DELAY;
    }

    public boolean hitsClock() {
      return this == CLOCK_STEP || this == CLOCK_RATE;
    }

    public boolean endsProcess() {
      return switch (this) {
        case KILL, RESTART, EMPTY_DISK, OLD_DISK, RETIRE -> true;
        default -> false;
      };
    }
  }

  /** Whom it happens to. */
  public enum Target {
    LEADER,
    FOLLOWER,
    LOG,
    HOST,
    HOST_SERVICE,
    COMPONENT,
    SINK,
    FEEDER,
    SITE;

    public boolean hasLogNodes() {
      return isLog() || this == SITE;
    }

    /** Whether the components that it reaches are victims themselves. */
    public boolean hasComponents() {
      return this == COMPONENT || this == HOST || this == SITE;
    }

    public boolean isLog() {
      return this == LEADER || this == FOLLOWER || this == LOG;
    }
  }

  /** Which of the victims' traffic a split loses, or a delay slows. */
  public enum Direction {
    BOTH,
    IN,
    OUT,
    /** Both ways on the connections that others dial. */
    DIALLED,
    /** Both ways on those that the victims dial. */
    DIALLING
  }

  /** Which links of log nodes a split or a delay hits. */
  public enum Links {
    ALL,
    LOG,
    FLEET,
    CLIENT
  }

  /** How many victims it takes from so many candidates. A share takes at least one. */
  int victimsOf(int candidates) {
    return share > 0 ? (int) Math.max(1, Math.round(share * candidates)) : count;
  }
}
