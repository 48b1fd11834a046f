package io.fenceline.cli.evidence;

import io.fenceline.cli.common.EvidenceFiles;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What {@code verify} says of a list of the affected whose proof holds. */
record ListCheck(String file, boolean verified, String signedBy, ListSummary list) {
  /** Reads the list as a stream, and the proof beside it. */
  static ListCheck of(Verifier verifier, Path file) throws IOException, VerificationException {
    Path proofFile = ListFile.proofOf(file);
    try {
      if (!Files.exists(proofFile)) {
        throw new IllegalArgumentException(
            "there is no " + proofFile + " beside it; only a receipt's or a case's list has one");
      }
      ListStatement.Signed proof = ListStatement.Signed.read(EvidenceFiles.start(proofFile));
      ListSummary.Counter counter = new ListSummary.Counter();
      ListFile.read(file, verifier.verifyPages(proof).of().kind(), counter);
      ListStatement statement = verifier.verify(proof, counter.rows());
      return new ListCheck(
          file.toString(), true, verifier.signatures(proof).describe(), counter.summary(statement));
    } catch (IllegalArgumentException e) {
      throw new VerificationException(String.valueOf(e.getMessage()), e);
    }
  }

  String text() {
    return list.text()
        + "\n"
        + Printable.of(
            "VERIFIED %s: each signer has worked out these rows itself, and none was changed, dropped or added. Signers: %s."
                .formatted(file, signedBy));
  }
}
