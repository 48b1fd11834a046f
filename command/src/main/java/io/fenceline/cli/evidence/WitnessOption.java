package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.cli.witness.WitnessClient;
import io.fenceline.client.FencelineClient;
import io.fenceline.receipt.Checkpoint;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The witnesses that are to cosign what a command saves. */
final class WitnessOption {
  private static final int FETCHES = 5;
  private static final String OVERTAKEN =
      "other callers kept showing the witness a newer checkpoint first; try again without them";

  /**
   * Shows an auditor that the cluster has kept one history. It is off because someone outside must
   * run the witness. Name one if the auditor does not trust the operator. See
   * journal/majority-proofs.md.
   */
  @Option(
      names = "--witness",
      paramLabel = "URL",
      description = "Have this C2SP witness cosign, or fail. May be repeated.")
  List<URI> urls = new ArrayList<>();

  /** Call it within {@link #fresh}, right after fetching the checkpoint. */
  Checkpoint.Signed cosign(FencelineClient client, Checkpoint.Signed signed) {
    long size = signed.unverified().size();
    Checkpoint.Signed cosigned = signed;
    for (URI url : urls) {
      cosigned =
          new WitnessClient(url)
              .cosign(cosigned, from -> await(client.consistency(from, size)).path());
    }
    return cosigned;
  }

  /**
   * Fetches again if someone has meanwhile shown a witness a newer checkpoint, since a witness
   * never goes back. History has shrunk only if the last fetch lacks what it knew at the first.
   */
  static <T extends @Nullable Object> T fresh(Supplier<T> fetchAndCosign) {
    WitnessClient.Ahead first = null;
    for (int fetch = 1; ; fetch++) {
      try {
        return fetchAndCosign.get();
      } catch (WitnessClient.Ahead ahead) {
        first = first == null ? ahead : first;
        if (fetch == FETCHES) {
          throw ahead.confirms(first) ? ahead : new IllegalStateException(OVERTAKEN);
        }
      }
    }
  }
}
