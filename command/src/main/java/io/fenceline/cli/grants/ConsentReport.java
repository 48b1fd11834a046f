package io.fenceline.cli.grants;

import io.fenceline.cli.bulk.BulkSummary;
import io.fenceline.client.Accepted;
import io.fenceline.client.Revocation;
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

  /**
   * Access that a dry run would take away.
   *
   * @param ended for a revoke, how many live grants it would end
   * @param ends for a grant that would be shortened, its new end
   */
  record Loss(Target target, @Nullable Integer ended, @Nullable String ends) {
    String describe() {
      String what =
          "patient '%s', %s, %s"
              .formatted(
                  Printable.of(target.patient()),
                  target.app().isEmpty() ? "every app" : "app '" + Printable.of(target.app()) + "'",
                  target.scope().isEmpty()
                      ? "every scope"
                      : "scope '" + Printable.of(target.scope()) + "'");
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
   * @param losses only for a dry run
   */
  record Result(
      boolean dryRun,
      long grants,
      long revokes,
      long ended,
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
      return notApplied == 0
          ? text.toString()
          : text + " NOT APPLIED: %,d, as named above.".formatted(notApplied);
    }
  }

  private final boolean dryRun;
  private final Consumer<Object> notes;
  private final List<Loss> losses = new ArrayList<>();
  private final List<Revocation<Accepted>> revocations = new ArrayList<>();
  private final Set<String> named = new HashSet<>();
  private long grants;
  private long revokes;

  ConsentReport(boolean dryRun, Consumer<Object> notes) {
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
      losses.add(new Loss(grant, null, String.valueOf(ends)));
    }
  }

  @Override
  public synchronized void revoked(Target target, int liveGrants) {
    revokes++;
    showProgress();
    if (dryRun) {
      losses.add(new Loss(target, liveGrants, null));
    }
  }

  @Override
  public synchronized void accepted(Revocation<Accepted> revocation) {
    revocations.add(revocation);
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
    revocations.forEach(Revocation::await);
  }

  synchronized Result finish() {
    long ended =
        revocations.stream().mapToLong(revocation -> revocation.await().ended()).sum()
            + losses.stream().mapToLong(loss -> loss.ended == null ? 0 : loss.ended).sum();
    losses.sort(Comparator.comparing(loss -> loss.target.patient()));
    return new Result(dryRun, grants, revokes, ended, named.size(), dryRun ? losses : null);
  }

  private void showProgress() {
    if ((grants + revokes) % PROGRESS_EVERY == 0) {
      notes.accept("%,d grants and %,d revokes so far".formatted(grants, revokes));
    }
  }
}
