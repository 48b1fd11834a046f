package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.receipt.ErasureReport;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A verified report of erasure. A case's is kept beside its bundle, as NAME.erasure.json. */
record ErasureFile(String file, boolean verified, ErasureReport erasure, String signedBy) {
  static Path beside(Path bundle) {
    return Path.of(bundle + ".erasure.json");
  }

  /** Saves nothing if no store is declared, or if the case has only holds. */
  static Optional<ErasureReport> saveBeside(
      FencelineClient client, Path bundle, String caseReference) throws IOException {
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
    byte[] proof = await(client.stores().reportFile(caseReference, null, true));
    Files.write(beside(bundle), proof, CREATE_NEW);
    return Optional.of(ApiProtocol.decode(proof, ErasureReport.class));
  }

  static ErasureFile verify(Verifier verifier, Path file, byte[] bytes)
      throws VerificationException {
    ErasureReport report = verifier.verifyErasures(bytes);
    String signers = verifier.signatures(requireNonNull(report.proof()).signed()).describe();
    return new ErasureFile(file.toString(), true, report, signers);
  }

  String text() {
    return "%s\nVERIFIED %s: the cluster has signed that these statements were made. Signers: %s."
        .formatted(erasure.describe(), Printable.of(file), signedBy);
  }
}
