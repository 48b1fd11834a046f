package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.witness.WitnessClient;
import io.fenceline.client.FencelineClient;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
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
  private record Saved(String file, int bytes, BundleSummary summary) {}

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

  @Override
  protected Exit run() throws IOException {
    Manifest.Selection selection = new Manifest.Selection(caseReference, from, until);
    Checkpoint.Signed kept = keptFile == null ? null : CheckpointCommand.readKept(keptFile);
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    FencelineClient client = client();
    Bundle bundle = witnessed(client, fetch(client, selection, kept));
    byte[] bytes = BundleFile.write(bundle);
    Files.write(file, bytes, CREATE_NEW);
    print(
        new Saved(file.toString(), bytes.length, bundle.summary()),
        () ->
            BundleText.render(bundle) + "\nSaved %s, of %,d bytes.".formatted(file, bytes.length));
    return Exit.DONE;
  }

  private Bundle fetch(
      FencelineClient client, Manifest.Selection selection, Checkpoint.@Nullable Signed kept) {
    Bundle bundle = BundleFile.read(await(client.bundleFile(selection)));
    if (bundle.tally().isEmpty()) {
      throw new IllegalStateException(
          "the node that answered had no other node count the bundle; upgrade it, and try again");
    }
    ConsistencyProof growth =
        kept == null
            ? null
            : CheckpointCommand.growth(
                client, kept.unverified().size(), bundle.signed().unverified().size());
    return bundle.with(bundle.signed(), growth);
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
