package io.fenceline.cli.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.api.OutsideHttp;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Witness;
import io.fenceline.receipt.Witness.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.LongFunction;

/** Asks one C2SP witness for cosignatures. */
public record WitnessClient(URI prefix) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** Other callers may advance the witness between two of our requests. */
  private static final int ATTEMPTS = 10;

  /** The witness has cosigned a longer history. A newer checkpoint may do. */
  public static final class Ahead extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final long seen;
    private final long shown;

    public Ahead(URI witness, long seen, long shown) {
      super(
          "history has SHRUNK: the witness %s has seen %,d entries, and the cluster shows %,d"
              .formatted(witness, seen, shown));
      this.seen = seen;
      this.shown = shown;
    }

    /** Whether the cluster still lacks entries that a witness had seen before it was asked. */
    public boolean confirms(Ahead earlier) {
      return shown < earlier.seen;
    }
  }

  public WitnessClient {
    if (!List.of("http", "https").contains(String.valueOf(prefix.getScheme()))) {
      throw new IllegalArgumentException("a witness's URL starts with http:// or https://");
    }
  }

  /**
   * Returns the checkpoint with the witness's cosignature added.
   *
   * @param proofFrom the consistency proof from a smaller size to the checkpoint's
   * @throws IllegalStateException if the witness refuses
   */
  public Checkpoint.Signed cosign(Checkpoint.Signed signed, LongFunction<List<String>> proofFrom) {
    long size = signed.unverified().size();
    long known = 0;
    try (OutsideHttp http = new OutsideHttp(null, WitnessServer.MAX_BODY_BYTES, PATIENCE)) {
      for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
        List<String> proof = known == 0 ? List.of() : proofFrom.apply(known);
        Answer answer = post(http, Witness.request(known, proof, signed.checkpoint()), signed);
        if (answer.status() == Witness.OK) {
          return signed.withCosignatures(answer.body());
        }
        boolean conflict = answer.status() == Witness.CONFLICT;
        boolean otherSize =
            conflict
                && answer.body().matches("[0-9]{1,18}\n")
                && Long.parseLong(answer.body().strip()) != known;
        // Version 1.0.0 of tlog-witness answers another root at the same size with 409, not 422.
        if (conflict && !otherSize && known == size) {
          throw forked("it has another root for the size " + size);
        }
        if (!otherSize) {
          throw refusal(answer);
        }
        known = Long.parseLong(answer.body().strip());
        if (known > size) {
          throw new Ahead(prefix, known, size);
        }
      }
    }
    throw new IllegalStateException("the witness " + prefix + " keeps moving on; try again");
  }

  private IllegalStateException refusal(Answer answer) {
    String reason = answer.body().lines().findFirst().orElse("");
    return answer.status() == Witness.INCONSISTENT
        ? forked(reason)
        : new IllegalStateException(
            "the witness %s refuses with %d: %s".formatted(prefix, answer.status(), reason));
  }

  private IllegalStateException forked(String reason) {
    return new IllegalStateException(
        "history has FORKED from what the witness %s saw: %s".formatted(prefix, reason));
  }

  private Answer post(OutsideHttp http, String body, Checkpoint.Signed signed) {
    String endorsement = Base64.getEncoder().encodeToString(signed.endorsement().getBytes(UTF_8));
    URI address = URI.create(prefix.toString().replaceAll("/+$", "") + WitnessServer.PATH);
    try {
      OutsideHttp.Reply reply =
          http.post(address, Map.of(Witness.ENDORSEMENT_HEADER, endorsement), body).get();
      return new Answer(reply.status(), reply.body());
    } catch (ExecutionException e) {
      throw new UncheckedIOException(
          new IOException("no answer from the witness " + prefix + ": " + e.getCause(), e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }
}
