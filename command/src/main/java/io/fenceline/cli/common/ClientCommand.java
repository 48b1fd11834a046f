package io.fenceline.cli.common;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Profile;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptText;
import io.fenceline.receipt.RollCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to a cluster. */
public abstract class ClientCommand extends BaseCommand {
  @Mixin protected final DirectoryOption directory = new DirectoryOption();

  @Option(
      names = "--profile",
      paramLabel = "FILE",
      order = 91,
      description = "A client profile. Default: client.json in the cluster's directory.")
  protected @Nullable Path profileFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      order = 92,
      description = "How long each request keeps trying. Default: ${DEFAULT-VALUE}.")
  protected int timeoutSeconds = 15;

  private @Nullable FencelineClient client;

  @Override
  public final Integer call() throws Exception {
    try {
      return super.call();
    } finally {
      if (client != null) {
        client.close();
      }
    }
  }

  /**
   * Connects on first use, so that bad input is refused first. It is closed when the command ends.
   */
  protected final FencelineClient client() throws IOException {
    if (client == null) {
      client = FencelineClient.open(profile());
    }
    return client;
  }

  protected final Profile profile() throws IOException {
    Path file = profileFile == null ? directory.layout().profileFile() : profileFile;
    if (profileFile == null && !Files.exists(file)) {
      throw new IllegalArgumentException(
          "found no cluster in %s: start one with 'fenceline up', or name one with --dir or --profile"
              .formatted(directory.path));
    }
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException("--timeout must be at least 1");
    }
    return Profile.read(file).withPatience(Duration.ofSeconds(timeoutSeconds));
  }

  /** The times that an answer about the past cannot speak for. */
  protected final List<HistoryGap> restores(FencelineClient client) {
    try {
      return FencelineClient.await(client.restores());
    } catch (FencelineException e) {
      note("It is not known whether a restore has dropped any history: " + e.getMessage());
      return List.of();
    }
  }

  /** Only the full form names a silent host's components, and those that were not fully guarded. */
  protected final String text(FencelineClient client, Receipt receipt, @Nullable RollCall call) {
    if (receipt.components() != null || !receipt.isComplete() || receipt.counts().total() == 0) {
      return ReceiptText.render(receipt, call);
    }
    try {
      Receipt full = FencelineClient.await(client.fullReceipt(receipt.id()));
      return receipt.expiredHosts().isEmpty() && (call == null || call.silentHosts().isEmpty())
          ? ReceiptText.renderBriefly(full, call)
          : ReceiptText.renderExceptions(full, call);
    } catch (FencelineException e) {
      note("The components are not named: " + e.getMessage());
      return ReceiptText.render(receipt, call);
    }
  }
}
