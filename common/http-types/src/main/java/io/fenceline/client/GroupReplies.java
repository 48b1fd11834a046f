package io.fenceline.client;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about a group of single revokes on a call stream. Shared by the client and the
 * server; not for applications.
 */
public final class GroupReplies {
  private GroupReplies() {}

  /** The first line: what became of each revoke, in the order of the request. */
  public record Outcomes(List<Outcome> revokes) {}

  /** Exactly one of the two is present. */
  public record Outcome(@Nullable Accepted accepted, @Nullable Problem problem) {}

  /** Each later line: receipts that have become complete. */
  public record Receipts(List<Run> runs) {
    /** Writes once what neighbours share, which is all but their own few fields. */
    public static Receipts of(List<Receipt> receipts) {
      List<Run> runs = new ArrayList<>();
      Run run = null;
      for (Receipt next : receipts) {
        if (run != null && run.receipt.isAlike(next)) {
          run.alike.add(
              new Alike(next.id(), next.target(), next.epoch(), next.known(), next.ended()));
        } else {
          run = new Run(next, new ArrayList<>());
          runs.add(run);
        }
      }
      return new Receipts(runs);
    }

    void forEach(Consumer<Receipt> action) {
      for (Run run : runs) {
        action.accept(run.receipt);
        for (Alike each : run.alike) {
          action.accept(
              run.receipt.alike(each.id, each.target, each.epoch, each.known, each.ended));
        }
      }
    }
  }

  /** A compact receipt, and those that differ from it only in the fields of {@link Alike}. */
  public record Run(Receipt receipt, List<Alike> alike) {}

  /** A receipt's own fields. */
  public record Alike(long id, Target target, int epoch, boolean known, @Nullable Integer ended) {}
}
