package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.require;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The rule by which a checkpoint is believed. Each check throws {@link IllegalArgumentException}.
 */
record Trust(KeyFile keys) {
  /** Requires a quorum of the log's nodes, and every witness. */
  Signatures open(Checkpoint.Signed signed) {
    Signatures found = signatures(signed);
    require(
        found.nodes().size() >= found.quorum(),
        "the checkpoint is signed by %s, but a proof needs %s log nodes"
            .formatted(String.join(" and ", found.nodes()), found.quorum()));
    Note note = Note.parse(signed.checkpoint());
    for (VerifierKey witness : keys.witnesses()) {
      require(
          note.cosignedAt(witness).isPresent(),
          "the checkpoint is not cosigned by the witness %s+%s"
              .formatted(witness.name(), witness.id()));
    }
    return found;
  }

  /** Requires that every key is believed and has signed, but no number of them. */
  Signatures signatures(Checkpoint.Signed signed) {
    List<Endorsement> endorsements =
        Endorsement.split(signed.endorsement()).stream().map(keys::believed).toList();
    Note note = Note.parse(signed.checkpoint());
    List<String> nodes = new ArrayList<>();
    int quorum = Integer.MAX_VALUE;
    for (Endorsement each : endorsements) {
      require(note.isSignedBy(each.key()), "the checkpoint's signature does not hold");
      require(!nodes.contains(each.holder()), each.holder() + " is counted twice as a signer");
      nodes.add(each.holder());
      // A forger chooses which endorsements to show, so the highest would protect little more.
      quorum = Math.min(quorum, each.quorum());
    }
    List<Signatures.Cosignature> cosignatures = new ArrayList<>();
    for (VerifierKey witness : keys.witnesses()) {
      Optional<Instant> time = note.cosignedAt(witness);
      time.ifPresent(at -> cosignatures.add(new Signatures.Cosignature(witness.name(), at)));
    }
    return new Signatures(
        Checkpoint.parse(note.text()), nodes, quorum, keys.listsSigners(), cosignatures);
  }

  /** Requires that the tally is of its checkpoint, and has the same signers among the nodes. */
  Signatures signatures(Tally.Signed signed) {
    Signatures found = signatures(signed.checkpoint());
    requireWith(
        found, signed.checkpoint(), signed.unverified().checkpoint(), signed.note(), "tally");
    return found;
  }

  /** The same for the statement of a list. */
  Signatures signatures(ListStatement.Signed signed) {
    Signatures found = signatures(signed.checkpoint());
    requireWith(
        found, signed.checkpoint(), signed.unverified().checkpoint(), signed.note(), "list");
    return found;
  }

  private static void requireWith(
      Signatures found, Checkpoint.Signed signed, Checkpoint named, String text, String what) {
    require(named.equals(found.checkpoint()), "the " + what + " is of another checkpoint");
    Note note = Note.parse(text);
    require(
        note.signatures().size() == found.nodes().size()
            && Endorsement.split(signed.endorsement()).stream()
                .allMatch(each -> note.isSignedBy(Endorsement.read(each).key())),
        "the " + what + " is not signed by just the nodes that signed the checkpoint");
  }
}
