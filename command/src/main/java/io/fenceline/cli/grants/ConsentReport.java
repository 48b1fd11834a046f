package io.fenceline.cli.grants;

import com.google.common.collect.Lists;
import io.fenceline.cli.bulk.BulkSummary;
import io.fenceline.client.FencelineClient;
import io.fenceline.fhir.Outcome;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds up what a run of Consents changes, and names whatever needs attention as it comes. */
final class ConsentReport implements Outcome {
  private static final int PROGRESS_EVERY = 10_000;
  private static final int RECEIPTS_AT_ONCE = 500;

  /**
   * Access that a dry run would take away.
   *
   * @param ended for a revoke, how many live grants it would end
   * @param ends for a grant that would be shortened, its new end
   * @param held for a grant that would be held, the cause
   */
  record Loss(
      Target target, @Nullable Integer ended, @Nullable String ends, @Nullable String held) {
    String describe() {
      String what =
          "patient '%s', %s, %s"
              .formatted(
                  Printable.of(target.patient()),
                  target.app().isEmpty() ? "every app" : "app '" + Printable.of(target.app()) + "'",
                  target.scope().isEmpty()
                      ? "every scope"
                      : "scope '" + Printable.of(target.scope()) + "'");
      if (held != null) {
        return "Would hold %s, since %s.".formatted(what, held);
      }
      return ended == null
          ? "Would shorten %s, to end at %s.".formatted(what, ends)
          : "Would revoke %s, and end %s.".formatted(what, BulkSummary.liveGrants(ended));
    }
  }

  /**
   * The summary.
   *
   * @param grants those that were made, or whose ends moved
   * @param ended how many live grants the revokes ended
   * @param withdrawn how many more are held, until a replacement or a whole export is loaded
   * @param held how many are held until someone acts
   * @param losses only for a dry run
   */
  record Result(
      boolean dryRun,
      long grants,
      long revokes,
      long ended,
      long withdrawn,
      long held,
      long notApplied,
      @Nullable List<Loss> losses) {
    String describe() {
      StringBuilder text = new StringBuilder();
      if (losses != null) {
        losses.forEach(loss -> text.append(loss.describe()).append('\n'));
      }
      text.append(
          "%s %,d grants and %,d revokes, which %s %s."
              .formatted(
                  dryRun ? "It would make" : "Made",
                  grants,
                  revokes,
                  dryRun ? "would end" : "ended",
                  BulkSummary.liveGrants(ended)));
      String are = dryRun ? "would be" : "are";
      if (withdrawn > 0) {
        text.append(
            " Withdrawn grants that %s held, since another file may replace them: %,d. To revoke them, load a whole export with --whole."
                .formatted(are, withdrawn));
      }
      if (held > 0) {
        text.append(" Grants in doubt that %s HELD: %,d.".formatted(are, held));
      }
      return notApplied == 0
          ? text.toString()
          : text + " NOT APPLIED: %,d, as named above.".formatted(notApplied);
    }
  }

  private final FencelineClient client;
  private final boolean dryRun;
  private final Consumer<Object> notes;
  private final List<Loss> losses = new ArrayList<>();
  private final List<Receipts> accepted = new ArrayList<>();
  private final Set<String> named = new HashSet<>();
  private final Set<Target> withdrawn = new HashSet<>();
  private final Set<Target> inDoubt = new HashSet<>();
  private long grants;
  private long revokes;

  ConsentReport(FencelineClient client, boolean dryRun, Consumer<Object> notes) {
    this.client = client;
    this.dryRun = dryRun;
    this.notes = notes;
  }

  @Override
  public synchronized void granted() {
    grants++;
    showProgress();
  }

  @Override
  public synchronized void shortened(Target grant, @Nullable Instant ends) {
    granted();
    if (dryRun) {
      losses.add(new Loss(grant, null, String.valueOf(ends), null));
    }
  }

  @Override
  public synchronized void revoked(Target target, int liveGrants) {
    revokes++;
    showProgress();
    if (dryRun) {
      losses.add(new Loss(target, liveGrants, null, null));
    }
  }

  @Override
  public synchronized void accepted(Receipts receipts) {
    accepted.add(receipts);
  }

  @Override
  public synchronized void held(Held held) {
    if ((held.withdrawn() ? withdrawn : inDoubt).add(held.grant()) && dryRun) {
      losses.add(new Loss(held.grant(), null, null, held.why()));
    }
    if (!held.withdrawn()) {
      String why =
          "a grant %s HELD, since %s; see --overrule and --release"
              .formatted(dryRun ? "would be" : "is", held.why());
      unmet(new Unmet(held.place(), Kind.DOUBTFUL, held.grant(), why));
    }
  }

  @Override
  public synchronized void holdAccepted(long id) {
    accepted.add(new Receipts(id, id, 0));
  }

  @Override
  public synchronized void unmet(Unmet unmet) {
    String note = unmet.place() + ": " + unmet.why();
    if (!unmet.kind().isUsualInAHistory() && named.add(note)) {
      notes.accept(note);
    }
  }

  /** Waits until every receipt is complete. */
  @Override
  public synchronized void finished() {
    for (List<Receipts> some : Lists.partition(accepted, RECEIPTS_AT_ONCE)) {
      some.stream()
          .map(one -> client.completion(one.first(), one.last()))
          .toList()
          .forEach(FencelineClient::await);
    }
  }

  synchronized Result finish() {
    long ended =
        accepted.stream().distinct().mapToLong(Receipts::ended).sum()
            + losses.stream().mapToLong(loss -> loss.ended == null ? 0 : loss.ended).sum();
    losses.sort(Comparator.comparing(loss -> loss.target.patient()));
    return new Result(
        dryRun,
        grants,
        revokes,
        ended,
        withdrawn.size(),
        inDoubt.size(),
        named.size(),
        dryRun ? losses : null);
  }

  private void showProgress() {
    if ((grants + revokes) % PROGRESS_EVERY == 0) {
      notes.accept("%,d grants and %,d revokes so far".formatted(grants, revokes));
    }
  }
}
