package io.fenceline.cli.evidence;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.EvidenceFiles;
import io.fenceline.cli.common.Exit;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.ErasureReport;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import io.fenceline.receipt.WeakGuards;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = {
      "Checks exported receipts, bundles and lists offline, with the cluster's key file alone.",
      "A roll call beside a receipt is checked with it, and so is the proof beside a list.",
      "Exits with 1, and says why, if anything in one has been changed, dropped or added."
    })
public final class VerifyCommand extends BaseCommand {
  private record Verdict(
      String file,
      boolean verified,
      @Nullable String reason,
      @Nullable Receipt receipt,
      @Nullable RollCall rollCall,
      @Nullable String signedBy) {}

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "From 'fenceline receipt export', 'fenceline bundle' or 'fenceline affected'.")
  List<Path> files = List.of();

  @Mixin final BundleCheck bundles = new BundleCheck();
  @Mixin final KeyOption key = new KeyOption();
  @Mixin final DirectoryOption directory = new DirectoryOption();

  private final List<BundleCheck.Report> checked = new ArrayList<>();

  @Override
  protected Exit run() throws IOException {
    Verifier verifier = key.verifier(directory);
    Set<Path> proofs = new HashSet<>();
    for (Path file : files) {
      if (Files.isRegularFile(file)) {
        byte[] start = EvidenceFiles.start(file);
        if (EvidenceFiles.isBundle(start)) {
          proofs.add(ErasureFile.beside(file));
        } else if (ListFile.isList(start)) {
          proofs.add(ListFile.proofOf(file));
        }
      }
    }
    files = RollCallFiles.without(files).stream().filter(file -> !proofs.contains(file)).toList();
    Exit exit = Exit.DONE;
    List<Path> reports = new ArrayList<>();
    for (Path file : files) {
      byte[] bytes = EvidenceFiles.start(file);
      if (EvidenceFiles.isBundle(bytes)
          || ListFile.isList(bytes)
          || !ErasureReport.isReport(bytes)) {
        exit = check(verifier, file, bytes) ? exit : Exit.REFUSED;
      } else {
        reports.add(file);
      }
    }
    // Whatever a report is named, it must cover the bundles of its case that came with it.
    for (Path file : reports) {
      if (checked.isEmpty()) {
        requireNoOptionOfBundles(file);
      }
      exit = checkErasure(verifier, file, EvidenceFiles.start(file), null) ? exit : Exit.REFUSED;
    }
    for (Manifest.Selection hole :
        CaseHoles.in(checked.stream().map(BundleCheck.Report::selection).toList())) {
      refuse(
          "the parts of case " + hole.caseReference(),
          "they do not meet, and the revokes from %s until %s are missing"
              .formatted(hole.from(), hole.until()));
      exit = Exit.REFUSED;
    }
    return haveBothEnds() ? exit : Exit.REFUSED;
  }

  /** Of each case whose zip file's parts were named one by one. */
  private boolean haveBothEnds() {
    Map<String, List<Manifest.Selection>> cases =
        checked.stream()
            .filter(BundleCheck.Report::standsForCase)
            .map(BundleCheck.Report::selection)
            .collect(groupingBy(part -> requireNonNull(part.caseReference())));
    boolean all = true;
    for (var each : cases.entrySet()) {
      Optional<String> lost = CaseHoles.lostEnd(each.getValue());
      lost.ifPresent(reason -> refuse("the parts of case " + each.getKey(), reason));
      all &= lost.isEmpty();
    }
    return all;
  }

  private boolean check(Verifier verifier, Path file, byte[] bytes) throws IOException {
    if (EvidenceFiles.isBundle(bytes)) {
      return checkBundle(verifier, file, bytes);
    }
    if (ListFile.isList(bytes)) {
      return checkList(verifier, file);
    }
    return checkReceipt(verifier, file, bytes);
  }

  private boolean checkErasure(
      Verifier verifier, Path file, byte[] bytes, BundleCheck.@Nullable Report bundle) {
    try {
      ErasureFile verdict = ErasureFile.verify(verifier, file, bytes);
      for (BundleCheck.Report each :
          bundle == null
              ? checked.stream().filter(verdict::isOfTheCaseOf).toList()
              : List.of(bundle)) {
        verdict.requireToCover(each);
      }
      print(verdict, verdict::text);
      return true;
    } catch (VerificationException e) {
      return refuse(file, e);
    }
  }

  private boolean checkBundle(Verifier verifier, Path file, byte[] bytes) throws IOException {
    try {
      BundleCheck.Report report = bundles.check(verifier, file, bytes, this::note);
      print(report.verdict(), report::text);
      checked.add(report);
      Path erasure = ErasureFile.beside(file);
      return (!Files.exists(erasure)
              || checkErasure(verifier, erasure, EvidenceFiles.start(erasure), report))
          && report.verdict().verified();
    } catch (VerificationException e) {
      return refuse(file, e);
    }
  }

  private boolean checkList(Verifier verifier, Path file) throws IOException {
    requireNoOptionOfBundles(file);
    try {
      ListCheck verdict = ListCheck.of(verifier, file);
      print(verdict, verdict::text);
      return true;
    } catch (VerificationException e) {
      return refuse(file, e);
    }
  }

  private void requireNoOptionOfBundles(Path file) {
    if (bundles.isAskedFor()) {
      throw new IllegalArgumentException(
          "--rows and --checkpoint are for bundles, and " + file + " is none");
    }
  }

  private boolean checkReceipt(Verifier verifier, Path file, byte[] bytes) throws IOException {
    requireNoOptionOfBundles(file);
    Path reading = file;
    try {
      Receipt receipt = verifier.verify(bytes);
      reading = RollCallFiles.beside(file);
      RollCall call =
          Files.exists(reading)
              ? verifier.verifyRollCall(EvidenceFiles.start(reading), receipt)
              : null;
      String signedBy = verifier.signatures(requireNonNull(receipt.proof()).signed()).describe();
      Receipt compact = receipt.with(null, null);
      Verdict verdict = new Verdict(file.toString(), true, null, compact, call, signedBy);
      print(verdict, () -> describe(verdict, receipt));
      return true;
    } catch (VerificationException e) {
      return refuse(reading, e);
    }
  }

  private boolean refuse(Path file, VerificationException cause) {
    refuse(file.toString(), String.valueOf(cause.getMessage()));
    return false;
  }

  private void refuse(String what, String reason) {
    print(
        new Verdict(what, false, reason, null, null, null),
        () -> Printable.of("NOT VERIFIED " + what + ": " + reason));
  }

  private String describe(Verdict verdict, Receipt receipt) {
    String line =
        "VERIFIED %s: receipt %d%s, with the outcome of each of its %,d components, is signed by the cluster.%s Signers: %s."
            .formatted(
                Printable.of(verdict.file()),
                receipt.id(),
                receipt.action().revokes()
                    ? ""
                    : ", which is of a " + receipt.action() + " and revoked nothing",
                receipt.counts().total(),
                verdict.rollCall() == null ? "" : " So is its roll call.",
                verdict.signedBy());
    if (files.size() == 1) {
      return ReceiptText.renderBriefly(receipt, verdict.rollCall()) + "\n" + line;
    }
    WeakGuards weak =
        WeakGuards.among(requireNonNull(receipt.components()).stream().map(Component::member));
    return line
        + " It speaks only for guarded work."
        + ReceiptText.warnings(receipt)
        + (weak.isEmpty() ? "" : " Not fully guarded: " + weak.names() + ".");
  }
}
