package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about a group of single revokes or grants on a call stream. The minimal form
 * leaves out what the caller can work out from its own request. Shared by the client and the
 * server; not for applications.
 */
public final class GroupReplies {
  /** In place of how many grants a target ended, if nothing that it covers was ever granted. */
  private static final int NEVER_GRANTED = -1;

  private GroupReplies() {}

  /** The first line: what became of each revoke, in the order of the request. */
  public record Outcomes(List<Outcome> revokes) {
    /** The minimal form. */
    public Outcomes shortened() {
      List<Outcome> runs = new ArrayList<>();
      Outcome run = null;
      for (Outcome next : revokes) {
        if (run != null && next.accepted != null && run.isFollowedBy(next.accepted)) {
          List<Missed> missed = next.accepted.endedNothing();
          boolean known = missed.isEmpty() || missed.get(0).known();
          run.next.add(known ? Math.toIntExact(next.accepted.ended()) : NEVER_GRANTED);
        } else {
          run = new Outcome(next.accepted, next.problem, new ArrayList<>());
          runs.add(run);
        }
      }
      return new Outcomes(runs);
    }

    /** One outcome for each revoke, given the target at each place of the request. */
    public List<Outcome> each(IntFunction<Target> asked) {
      List<Outcome> each = new ArrayList<>();
      for (Outcome run : revokes) {
        each.add(new Outcome(run.accepted, run.problem));
        for (int i = 0; run.accepted != null && i < run.next.size(); i++) {
          long id = run.accepted.first() + 1 + i;
          int ended = run.next.get(i);
          List<Missed> missed =
              ended > 0
                  ? List.of()
                  : List.of(new Missed(0, asked.apply(each.size()), ended != NEVER_GRANTED));
          each.add(
              new Outcome(
                  new Accepted(id, id, false, Math.max(ended, 0), missed, List.of()), null));
        }
      }
      return each;
    }
  }

  /**
   * Exactly one of the first two is present.
   *
   * @param next how many grants were ended by each of the new revokes that took the next ids
   */
  public record Outcome(
      @Nullable Accepted accepted,
      @Nullable Problem problem,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> next) {
    public Outcome {
      next = Objects.requireNonNullElse(next, List.of());
    }

    public Outcome(@Nullable Accepted accepted, @Nullable Problem problem) {
      this(accepted, problem, List.of());
    }

    private boolean isFollowedBy(Accepted other) {
      return accepted != null
          && other.first() == accepted.first() + 1 + next.size()
          && !other.repeated()
          && other.stillLive().isEmpty()
          && !other.stillLiveIncomplete();
    }
  }

  /** Each later line: receipts that have become complete. */
  public record Receipts(List<Run> runs) {
    /**
     * Writes once what neighbours share, which is all but their own few fields.
     *
     * @param asked the target that the caller will assume for an id, or null to assume nothing
     */
    public static Receipts of(List<Receipt> receipts, LongFunction<@Nullable Target> asked) {
      List<Run> runs = new ArrayList<>();
      Run run = null;
      for (Receipt next : receipts) {
        if (run == null || !run.receipt.isAlike(next)) {
          run = new Run(next, new ArrayList<>(), new ArrayList<>());
          runs.add(run);
        } else if (next.ended() != null
            && (next.known() || next.ended() == 0)
            && next.target().equals(asked.apply(next.id()))) {
          int ended = next.known() ? next.ended() : NEVER_GRANTED;
          run.asked.add(new long[] {next.id(), next.epoch(), ended});
        } else {
          run.alike.add(
              new Alike(next.id(), next.target(), next.epoch(), next.known(), next.ended()));
        }
      }
      return new Receipts(runs);
    }

    /** The whole receipts, given the target of the group's first revoke that got each id. */
    public List<Receipt> each(LongFunction<Target> asked) {
      List<Receipt> each = new ArrayList<>();
      for (Run run : runs) {
        each.add(run.receipt);
        for (long[] own : run.asked) {
          if (own.length < 3) {
            throw new IllegalArgumentException("a receipt lacks its id, epoch, or what it ended");
          }
          boolean known = own[2] != NEVER_GRANTED;
          int ended = known ? (int) own[2] : 0;
          each.add(run.receipt.alike(own[0], asked.apply(own[0]), (int) own[1], known, ended));
        }
        for (Alike own : run.alike) {
          each.add(run.receipt.alike(own.id, own.target, own.epoch, own.known, own.ended));
        }
      }
      return each;
    }
  }

  /**
   * A compact receipt, and those that differ from it only in the fields of {@link Alike}.
   *
   * @param asked the id, epoch and grants ended of those whose target is as the caller spelled it
   */
  public record Run(
      Receipt receipt,
      List<Alike> alike,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<long[]> asked) {
    public Run {
      asked = Objects.requireNonNullElse(asked, List.of());
    }
  }

  /**
   * The reply to a group of grants. It reads a batch's {@link Granted} too, which gives no reasons.
   *
   * @param tickets one for each grant, and null if it was refused
   */
  public record Grants(
      List<@Nullable String> tickets,
      List<Granted.End> ends,
      List<Granted.Held> held,
      List<Refused> refused) {
    public Grants {
      held = Objects.requireNonNullElse(held, List.of());
      refused = Objects.requireNonNullElse(refused, List.of());
    }
  }

  /** What the grant at this place in its group would have been told alone. */
  public record Refused(int index, Problem problem) {}

  /** A receipt's own fields. */
  public record Alike(long id, Target target, int epoch, boolean known, @Nullable Integer ended) {}
}
