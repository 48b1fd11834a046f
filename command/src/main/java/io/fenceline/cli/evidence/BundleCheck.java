package io.fenceline.cli.evidence;

import static java.util.Objects.requireNonNull;

import io.fenceline.cli.bulk.Finding;
import io.fenceline.cli.bulk.SheetCheck;
import io.fenceline.cli.bulk.TargetKind;
import io.fenceline.cli.common.EvidenceFiles;
import io.fenceline.cli.common.SheetOptions;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleParts;
import io.fenceline.receipt.BundleSummary;
import io.fenceline.receipt.BundleText;
import io.fenceline.receipt.BundleVerifier;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Signatures;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Time;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code verify} does with a bundle: its proof, and then the auditor's own records. */
final class BundleCheck {
  private static final int ROWS_SHOWN = 50;

  /**
   * The JSON result for a bundle whose proof holds. It is not {@code verified} if the rows differ.
   *
   * @param manifest the last part's, if it is in parts
   * @param parts how many, or null if it is in one
   * @param selection what those cover together, or null too
   * @param wholeUntil the time of its tally, if it has one
   */
  record Verdict(
      String file,
      boolean verified,
      @Nullable String reason,
      String signedBy,
      Manifest manifest,
      @Nullable Integer parts,
      Manifest.@Nullable Selection selection,
      @Time @Nullable Instant wholeUntil,
      BundleSummary summary,
      SheetCheck.@Nullable Result sheet) {}

  /** Its {@code origins} name the histories in which its parts were signed. */
  record Report(
      Verdict verdict,
      Manifest.Selection selection,
      boolean standsForCase,
      long lastRevoke,
      Set<String> origins,
      String text) {}

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      order = 10,
      description = "A kept checkpoint, which a bundle's history must extend.")
  @Nullable Path keptFile;

  @Option(
      names = "--rows",
      paramLabel = "FILE",
      order = 20,
      description = "Your copy of a bulk file, whose rows a bundle must hold. May be repeated.")
  List<Path> sheets = new ArrayList<>();

  @Mixin final SheetOptions reading = new SheetOptions();

  @Option(
      names = "--whole",
      paramLabel = "patients|apps|pairs",
      order = 27,
      description = "As for 'revoke --file'.")
  @Nullable String whole;

  boolean isAskedFor() {
    return keptFile != null || !sheets.isEmpty();
  }

  Report check(Verifier verifier, Path file, byte[] bytes, Consumer<Finding> findings)
      throws IOException, VerificationException {
    Reading read = new Reading(new BundleVerifier(verifier));
    EvidenceFiles.forEachPart(file, bytes, read);
    BundleParts parts = requireNonNull(read.parts);
    boolean standsForCase =
        parts.selection().caseReference() != null && EvidenceFiles.standsForWholeCase(file, bytes);
    Optional<String> lost = CaseHoles.lostEnd(List.of(parts.selection()));
    if (standsForCase && EvidenceFiles.isInParts(bytes) && lost.isPresent()) {
      throw new VerificationException(lost.get(), null);
    }
    SheetCheck.Result sheet = sheets.isEmpty() ? null : compare(read.revokes, findings);
    String reason = sheet == null ? null : difference(sheet, parts.selection());
    Verdict verdict =
        new Verdict(
            file.toString(),
            reason == null,
            reason,
            read.signers(),
            parts.manifest(),
            parts.count() > 1 ? Integer.valueOf(parts.count()) : null,
            parts.count() > 1 ? parts.selection() : null,
            parts.wholeUntil(),
            parts.summary(),
            sheet);
    String text =
        BundleText.render(parts) + "\n" + describe(verdict, parts.selection(), read.hasGrowth);
    return new Report(
        verdict, parts.selection(), standsForCase, read.lastRevoke, read.origins, text);
  }

  /** Verifies each part, and keeps only what they come to. */
  private final class Reading implements EvidenceFiles.Reader {
    final SheetCheck revokes = new SheetCheck();
    @Nullable BundleParts parts;
    boolean hasGrowth;
    long lastRevoke;
    final Set<String> origins = new HashSet<>();
    private final BundleVerifier bundles;

    /** Each set of signers once, though witnesses give each part another time. */
    private final Map<Set<String>, String> signers = new LinkedHashMap<>();

    Reading(BundleVerifier bundles) {
      this.bundles = bundles;
    }

    @Override
    public void read(byte[] bytes) throws IOException, VerificationException {
      Bundle bundle = bundles.verify(bytes);
      if (keptFile != null) {
        bundles.verifyExtends(bundle, CheckpointCommand.readKept(keptFile));
      }
      Signatures found = bundles.signatures(bundle);
      signers.put(Set.copyOf(found.nodes()), found.describe());
      origins.add(bundle.signed().unverified().origin());
      hasGrowth |= bundle.header().consistency() != null;
      List<Revoke> all = bundle.evidence().revokes();
      lastRevoke = Math.max(lastRevoke, all.getLast().id());
      if (!sheets.isEmpty()) {
        revokes.expect(all);
      }
      if (parts == null) {
        parts = new BundleParts(bundle);
        return;
      }
      try {
        parts.add(bundle);
      } catch (IllegalArgumentException e) {
        throw new VerificationException(String.valueOf(e.getMessage()), e);
      }
    }

    String signers() {
      return String.join("; for other parts, ", signers.values());
    }
  }

  private SheetCheck.Result compare(SheetCheck check, Consumer<Finding> findings)
      throws IOException {
    TargetKind reach = whole == null ? TargetKind.GRANTS : TargetKind.whole(whole);
    for (Path sheet : sheets) {
      check.add(sheet.toString(), reading.check(sheet, false, reach, findings));
    }
    return check.result();
  }

  /** A range of time holds other people's revokes too, but a case should hold its rows alone. */
  private static @Nullable String difference(SheetCheck.Result sheet, Manifest.Selection of) {
    return sheet.missing().isEmpty() && (sheet.extra().isEmpty() || of.caseReference() == null)
        ? null
        : "its proof holds, but it differs from your rows. Rows that were not revoked: %,d. Revokes that are in no row: %,d"
            .formatted(sheet.missing().size(), sheet.extra().size());
  }

  private String describe(Verdict verdict, Manifest.Selection of, boolean hasGrowth) {
    List<String> lines = new ArrayList<>();
    SheetCheck.Result sheet = verdict.sheet();
    if (sheet != null && !verdict.verified()) {
      sheet.missing().stream()
          .limit(ROWS_SHOWN)
          .forEach(row ->
              lines.add(
                  "%s, line %d: NOT REVOKED in this bundle: %s"
                      .formatted(row.file(), row.line(), name(row.target()))));
      if (verdict.manifest().selection().caseReference() != null) {
        sheet.extra().stream()
            .limit(ROWS_SHOWN)
            .forEach(revoke ->
                lines.add(
                    "receipt %d is in no row: %s".formatted(revoke.id(), name(revoke.target()))));
      }
      lines.add(
          "NOT VERIFIED %s: %s. With --json, all are listed."
              .formatted(verdict.file(), verdict.reason()));
    } else {
      boolean isRange = of.from() != null || of.until() != null;
      lines.add(
          "VERIFIED %s: all %,d revokes, with their outcomes, are signed by the cluster, and none %swas dropped since the export. Signers: %s."
              .formatted(
                  verdict.file(),
                  verdict.summary().revokes(),
                  isRange ? "of its range of time " : "",
                  verdict.signedBy()));
      if (isRange && of.caseReference() != null) {
        lines.add(
            "It may be ONLY PART of the case: it says nothing of revokes outside the range in its title.");
      }
      if (sheet != null) {
        lines.add(
            "It revokes each of your %,d rows%s. Revokes that are in no row: %,d."
                .formatted(
                    sheet.rows(),
                    sheet.coveredByWider() == 0
                        ? ""
                        : ", %,d of them by a wider revoke".formatted(sheet.coveredByWider()),
                    sheet.extra().size()));
      }
      if (keptFile != null) {
        lines.add("Its history extends the checkpoint in " + keptFile + ".");
      } else if (hasGrowth) {
        lines.add(
            "Its proof from an earlier checkpoint was not checked, as no --checkpoint was given.");
      }
    }
    return lines.stream().map(Printable::of).collect(Collectors.joining("\n"));
  }

  private static String name(Target target) {
    return Stream.of(target.patient(), target.app(), target.scope())
        .map(ReceiptCommands::orAll)
        .collect(Collectors.joining(", "));
  }
}
