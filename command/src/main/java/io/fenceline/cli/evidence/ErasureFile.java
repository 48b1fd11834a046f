package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ErasureReport;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A verified report of erasure. A case's is kept beside its bundle, as NAME.erasure.json. */
record ErasureFile(String file, boolean verified, ErasureReport erasure, String signedBy) {
  static Path beside(Path bundle) {
    return Path.of(bundle + ".erasure.json");
  }

  /** Saves nothing if no store is declared, or if the case has only holds. */
  static Optional<ErasureReport> saveBeside(
      FencelineClient client, WitnessOption witnesses, Path bundle, String caseReference)
      throws IOException {
    try {
      if (await(client.stores().report(caseReference)).stores().isEmpty()) {
        return Optional.empty();
      }
    } catch (FencelineException e) {
      if (e.problem().is(Problem.Kind.NOT_FOUND)) {
        return Optional.empty();
      }
      throw e;
    }
    return Optional.of(save(client, witnesses, beside(bundle), caseReference, null));
  }

  static ErasureReport save(
      FencelineClient client,
      WitnessOption witnesses,
      Path file,
      @Nullable String caseReference,
      @Nullable Long receipt)
      throws IOException {
    ErasureReport cosigned =
        WitnessOption.fresh(() -> {
          byte[] json = await(client.stores().reportFile(caseReference, receipt, true));
          ErasureReport report = ApiProtocol.decode(json, ErasureReport.class);
          RollCall.Proof proof = requireNonNull(report.proof());
          Checkpoint.Signed all = witnesses.cosign(client, proof.signed());
          return report.with(new RollCall.Proof(proof.leaf(), all.checkpoint(), all.endorsement()));
        });
    DurableFiles.keep(Files.write(file, cosigned.toJson(), CREATE_NEW));
    return cosigned;
  }

  static ErasureFile verify(Verifier verifier, Path file, byte[] bytes)
      throws VerificationException {
    ErasureReport report = verifier.verifyErasures(bytes);
    String signers = verifier.signatures(requireNonNull(report.proof()).signed()).describe();
    return new ErasureFile(file.toString(), true, report, signers);
  }

  boolean isOfTheCaseOf(BundleCheck.Report bundle) {
    return Objects.equals(bundle.selection().caseReference(), erasure.caseReference());
  }

  /**
   * An earlier report of the same case says nothing of the revokes that have joined it since, and
   * the ids of two histories cannot be compared.
   */
  void requireToCover(BundleCheck.Report bundle) throws VerificationException {
    long lastRevoke = bundle.lastRevoke();
    if (!isOfTheCaseOf(bundle)) {
      throw new VerificationException("it is of another case than the bundle beside it", null);
    }
    if (!bundle
        .origins()
        .contains(requireNonNull(erasure.proof()).signed().unverified().origin())) {
      throw new VerificationException(
          "a restore or a recovery lies between it and the bundle beside it; export them together",
          null);
    }
    if (erasure.through() < lastRevoke) {
      throw new VerificationException(
          "it stops at receipt %s, and the bundle beside it goes on to %s; export them together"
              .formatted(Long.toString(erasure.through()), Long.toString(lastRevoke)),
          null);
    }
  }

  String text() {
    return "%s\nVERIFIED %s: the cluster has signed that these statements were made. Signers: %s."
        .formatted(erasure.describe(), Printable.of(file), signedBy);
  }
}
