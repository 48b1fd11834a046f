package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "checkpoint",
    description = {
      "Checks that history has only grown since the checkpoint that you kept.",
      "Then it keeps the new one. If the file does not exist, it starts one."
    })
public final class CheckpointCommand extends ClientCommand {
  private record Result(@Nullable Long keptSize, long size, String root) {}

  @Parameters(paramLabel = "FILE", description = "Where you keep the checkpoint.")
  Path file = Path.of("");

  @Mixin final KeyOption key = new KeyOption();
  @Mixin final WitnessOption witnesses = new WitnessOption();

  @Override
  protected Exit run() throws IOException, VerificationException {
    Verifier verifier = key.verifier(directory);
    FencelineClient client = client();
    Checkpoint.Signed signed =
        WitnessOption.fresh(() -> witnesses.cosign(client, await(client.checkpoint())));
    Checkpoint now = verifier.verify(signed);
    Long keptSize = Files.exists(file) ? checkGrowth(client, verifier, signed, now.size()) : null;
    DurableFiles.replace(file, ApiProtocol.encode(signed));
    print(
        new Result(keptSize, now.size(), now.root()),
        () ->
            keptSize == null
                ? "Kept a first checkpoint, of %,d entries, in %s.".formatted(now.size(), file)
                : "History has grown from %,d to %,d entries, and none was rewritten."
                    .formatted(keptSize, now.size()));
    return Exit.DONE;
  }

  private long checkGrowth(
      FencelineClient client, Verifier verifier, Checkpoint.Signed newer, long size)
      throws IOException, VerificationException {
    Checkpoint.Signed kept = readKept(file);
    long keptSize = verifier.verifyKept(kept).size();
    verifier.verifyGrowth(kept, newer, growth(client, keptSize, size));
    return keptSize;
  }

  static Checkpoint.Signed readKept(Path file) throws IOException {
    try {
      return ApiProtocol.decode(Files.readAllBytes(file), Checkpoint.Signed.class);
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException(file + " is not a kept checkpoint", e);
    }
  }

  static ConsistencyProof growth(FencelineClient client, long keptSize, long size) {
    if (keptSize > size) {
      throw new IllegalStateException(
          "history has SHRUNK from %,d to %,d entries".formatted(keptSize, size));
    }
    return await(client.consistency(keptSize, size));
  }
}
