package io.fenceline.receipt;

import static io.fenceline.receipt.Wording.number;
import static io.fenceline.receipt.Wording.quote;
import static io.fenceline.receipt.Wording.time;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A bundle's summary in plain words. */
public final class BundleText {
  private BundleText() {}

  public static String render(Bundle bundle) {
    return render(new BundleParts(bundle));
  }

  public static String render(BundleParts parts) {
    BundleSummary s = parts.summary();
    WeakGuards weak = WeakGuards.among(parts.members.stream());
    List<String> notes = new ArrayList<>(weak.meanings());
    notes.add(
        "This page is for reading. The proof is the bundle, which \"fenceline verify\" checks with the cluster's public key.");
    return ReceiptText.render(
        new Wording(
            Printable.of(title(parts.selection())) + weak.titleSuffix(),
            lead(parts, weak),
            List.of(
                facts(parts.manifest(), s),
                absent(s),
                weak.table(),
                unheard(s, parts.silentTables)),
            notes));
  }

  private static String title(Manifest.Selection of) {
    return "Revokes"
        + (of.caseReference() == null ? "" : " of case " + quote(of.caseReference()))
        + (of.from() == null ? "" : " from " + time(of.from()))
        + (of.until() == null ? "" : " until " + time(of.until()));
  }

  private static List<String> lead(BundleParts parts, WeakGuards weak) {
    BundleSummary s = parts.summary();
    List<String> lead = new ArrayList<>();
    if (s.uncounted() < s.revokes()) {
      lead.add(
          counted(s.revokes() - s.uncounted(), "revoke")
              + " ended "
              + counted(s.ended(), "live grant")
              + ".");
    }
    if (s.endedNothing() > 0) {
      lead.add(counted(s.endedNothing(), "revoke") + " ended no grant.");
    }
    if (s.uncounted() > 0) {
      lead.add(
          counted(s.uncounted(), "revoke")
              + " came before the log counted the grants that each one ends.");
    }
    lead.add(
        s.components() == 0
            ? "No component was registered, so none is known to have stopped."
            : "All %s stopped;%s %s silent for one revoke or more. No guarded work read, copied or exported data under any of this access after %s."
                .formatted(
                    number(s.components()),
                    s.withoutRollCall() > 0
                        ? ""
                        : " " + number(s.components() - s.notHeardFrom().size()) + " confirmed;",
                    number(s.notHeardFrom().size()),
                    time(s.lastStale())));
    if (s.withoutRollCall() > 0) {
      lead.add(
          "There is no roll call for "
              + counted(s.withoutRollCall(), "revoke")
              + ", so it is not known who confirmed those.");
    }
    if (s.restored() > 0) {
      lead.add(
          "A restored cluster closed "
              + counted(s.restored(), "revoke")
              + " that its backup had pending.");
    }
    lead.add(
        Optional.ofNullable(parts.wholeUntil())
            .map(until ->
                "Each signer has counted these revokes, and its history has no other of this case and range of time that was accepted before %s."
                    .formatted(time(until)))
            .orElse(
                "Only the node that exported these revokes has counted them, so it COULD HAVE LEFT ONE OUT. Export them again."));
    parts.recoveries.forEach(recovery -> lead.add(recovery.describe()));
    for (Manifest.Gap gap : parts.gaps) {
      lead.add(
          "A recovery or a restore has left a gap from %s to %s. Any revoke of that time is missing."
              .formatted(time(gap.from()), time(gap.until())));
    }
    if (parts.followsARestore && parts.gaps.isEmpty()) {
      lead.add(
          "The cluster has been restored from a backup. Any revoke between that backup and the restore is missing.");
    }
    if (!s.absent().isEmpty()) {
      lead.add(
          "Some declared components were ABSENT. They were not registered, so nothing here speaks for them.");
    }
    weak.warning().forEach(lead::add);
    lead.addAll(List.of(WeakGuards.SCOPE, Wording.NOT_DELETED));
    return lead;
  }

  private static Wording.Table facts(Manifest manifest, BundleSummary s) {
    return new Wording.Table(
        "Details",
        List.of(),
        List.of(
            List.of("First accepted", time(s.firstAccepted())),
            List.of("Last accepted", time(s.lastAccepted())),
            List.of("Latest stale moment", time(s.lastStale())),
            List.of("Exported", time(manifest.at().latest()) + ", by " + manifest.requester()),
            List.of("Covers the log", "up to receipt " + manifest.through())));
  }

  private static Wording.Table absent(BundleSummary s) {
    return new Wording.Table(
        Wording.ABSENT,
        List.of("declared", "must be", "fewest registered", "owner", "revokes"),
        s.absent().stream()
            .map(a ->
                List.of(
                    a.declared().subject(),
                    number(a.declared().count()),
                    number(a.registered()),
                    a.declared().owner(),
                    number(a.revokes())))
            .toList());
  }

  private static Wording.Table unheard(BundleSummary s, Set<Integer> silentTables) {
    return new Wording.Table(
        "Stopped, but not heard from",
        List.of("name", "why", "kind", "owner", "host", "revokes"),
        s.notHeardFrom().stream()
            .map(u -> {
              Member m = u.component();
              String why =
                  u.cause() == Cause.LEASE_EXPIRED && silentTables.contains(m.table())
                      ? "host silent"
                      : Wording.word(u.cause());
              return List.of(m.name(), why, m.kind(), m.owner(), m.host(), number(u.revokes()));
            })
            .toList());
  }

  private static String counted(long count, String noun) {
    return number(count) + " " + noun + (count == 1 ? "" : "s");
  }
}
