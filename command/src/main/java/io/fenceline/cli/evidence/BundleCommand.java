package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.client.Problem.Kind.TOO_LARGE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.EvidenceFiles;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.witness.WitnessClient;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.BundleParts;
import io.fenceline.receipt.BundleSummary;
import io.fenceline.receipt.BundleText;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.Manifest;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bundle",
    description =
        "Saves one proof of every revoke of a case, or of a range of time, for 'fenceline verify'.")
public final class BundleCommand extends ClientCommand {
  /** A node with a heap of 1 GiB can make a part of this many, even if they came one by one. */
  private static final int PART_REVOKES = 50_000;

  /** Busy nodes need far longer for a large one than for any other request. */
  private static final int MAKING_SECONDS = 300;

  private record Saved(String file, long bytes, @Nullable Integer parts, BundleSummary summary) {}

  @Parameters(paramLabel = "FILE", description = "A new file, such as breach.bundle.")
  Path file = Path.of("");

  @Option(
      names = "--case",
      paramLabel = "TEXT",
      order = 1,
      description = "As given to 'revoke --case'.")
  @Nullable String caseReference;

  @Option(names = "--from", paramLabel = "TIME", order = 2, description = "Accepted since.")
  @Nullable Instant from;

  @Option(names = "--until", paramLabel = "TIME", order = 3, description = "Accepted before.")
  @Nullable Instant until;

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      order = 4,
      description = "Add the proof that history has only grown since this kept checkpoint.")
  @Nullable Path keptFile;

  @Mixin final WitnessOption witnesses = new WitnessOption();

  private int partRevokes = PART_REVOKES;

  BundleCommand() {
    timeoutSeconds = MAKING_SECONDS;
  }

  @Override
  protected Exit run() throws IOException {
    Manifest.Selection selection = new Manifest.Selection(caseReference, from, until);
    Checkpoint.Signed kept = keptFile == null ? null : CheckpointCommand.readKept(keptFile);
    for (Path each : List.of(file, ErasureFile.beside(file))) {
      if (Files.exists(each)) {
        throw new FileAlreadyExistsException(each.toString());
      }
    }
    FencelineClient client = client();
    BundleParts parts;
    try {
      Bundle whole = finished(client, await(client.bundleFile(selection)), kept);
      DurableFiles.keep(Files.write(file, BundleFile.write(whole), CREATE_NEW));
      parts = new BundleParts(whole);
    } catch (FencelineException e) {
      if (!e.problem().is(TOO_LARGE)) {
        throw e;
      }
      parts = saveInParts(client, selection, kept);
    }
    Integer count = parts.count() > 1 ? Integer.valueOf(parts.count()) : null;
    Saved saved = new Saved(file.toString(), Files.size(file), count, parts.summary());
    String text =
        BundleText.render(parts)
            + "\nSaved %s, of %,d bytes%s."
                .formatted(file, saved.bytes(), count == null ? "" : " in " + count + " parts");
    print(saved, () -> text);
    if (caseReference != null) {
      ErasureFile.saveBeside(client, witnesses, file, caseReference)
          .ifPresent(report ->
              note(report.describe() + "\nSaved that as " + ErasureFile.beside(file) + "."));
    }
    return Exit.DONE;
  }

  /** Writes a zip file of bundles, which appears only once it has them all. */
  private BundleParts saveInParts(
      FencelineClient client, Manifest.Selection all, Checkpoint.@Nullable Signed kept)
      throws IOException {
    Path partial = Files.createTempFile(file.toAbsolutePath().getParent(), "bundle", ".partial");
    try {
      BundleParts parts;
      try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(partial))) {
        zip.setLevel(Deflater.NO_COMPRESSION);
        parts = new BundleParts(savePart(client, all, kept, zip, nameOfPart(1)));
        while (!Objects.equals(parts.selection().until(), end(all))) {
          note("%,d revokes".formatted(parts.summary().revokes()));
          var rest =
              new Manifest.Selection(all.caseReference(), parts.selection().until(), all.until());
          parts.add(savePart(client, rest, kept, zip, nameOfPart(parts.count() + 1)));
        }
      }
      DurableFiles.sync(partial);
      DurableFiles.keep(Files.move(partial, file));
      return parts;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private String nameOfPart(int number) {
    return (from == null && until == null
            ? EvidenceFiles.PART_OF_CASE
            : EvidenceFiles.PART_OF_RANGE)
        + "%05d.bundle".formatted(number);
  }

  /** As a manifest holds it. */
  private static @Nullable Instant end(Manifest.Selection of) {
    return of.until() == null ? null : of.until().truncatedTo(ChronoUnit.MICROS);
  }

  private Bundle savePart(
      FencelineClient client,
      Manifest.Selection rest,
      Checkpoint.@Nullable Signed kept,
      ZipOutputStream zip,
      String name)
      throws IOException {
    Bundle part = finished(client, firstPart(client, rest), kept);
    zip.putNextEntry(new ZipEntry(name));
    zip.write(BundleFile.write(part));
    return part;
  }

  /**
   * Long names and large fleets leave room for fewer revokes, so it asks for fewer from then on.
   */
  private byte[] firstPart(FencelineClient client, Manifest.Selection rest) {
    for (; ; partRevokes /= 2) {
      try {
        return await(client.bundleFile(rest, partRevokes));
      } catch (FencelineException e) {
        if (!e.problem().is(TOO_LARGE) || partRevokes == 1) {
          throw e;
        }
      }
    }
  }

  private Bundle finished(FencelineClient client, byte[] file, Checkpoint.@Nullable Signed kept) {
    Bundle bundle = BundleFile.read(file);
    if (bundle.tally().isEmpty()) {
      throw new IllegalStateException(
          "the node that answered had no other node count the bundle; upgrade it, and try again");
    }
    ConsistencyProof growth =
        kept == null
            ? null
            : CheckpointCommand.growth(
                client, kept.unverified().size(), bundle.signed().unverified().size());
    return witnessed(client, bundle.with(bundle.signed(), growth));
  }

  private Bundle witnessed(FencelineClient client, Bundle bundle) {
    try {
      return bundle.with(witnesses.cosign(client, bundle.signed()), bundle.header().consistency());
    } catch (WitnessClient.Ahead _) {
      // Another export would take as long, and be overtaken too.
      Checkpoint.Signed later =
          WitnessOption.fresh(() -> witnesses.cosign(client, await(client.checkpoint())));
      return bundle.witnessedIn(
          later,
          await(
              client.consistency(bundle.signed().unverified().size(), later.unverified().size())));
    }
  }
}
