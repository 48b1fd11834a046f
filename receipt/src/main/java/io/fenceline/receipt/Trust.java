package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.require;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a key file says, and the rule by which a checkpoint is believed. Each check throws {@link
 * IllegalArgumentException}.
 *
 * @param withdrawn signing keys, as text
 * @param witnesses every one must have cosigned
 */
record Trust(VerifierKey clusterKey, Set<String> withdrawn, List<VerifierKey> witnesses) {
  private static final String WITHDRAWN = "withdrawn ";
  private static final String WITNESS = "witness ";

  static Trust parse(String keyFile) {
    List<String> lines = List.of(keyFile.strip().split("\\s*\n\\s*", -1));
    Set<String> withdrawn = new HashSet<>();
    List<VerifierKey> witnesses = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      if (line.startsWith(WITHDRAWN)) {
        withdrawn.add(VerifierKey.parse(line.substring(WITHDRAWN.length())).toString());
      } else if (line.startsWith(WITNESS)) {
        witnesses.add(VerifierKey.parseWitness(line.substring(WITNESS.length())));
      } else {
        throw new IllegalArgumentException(
            "not a public key file: after the key, each line is \"withdrawn KEY\" or \"witness KEY\"");
      }
    }
    return new Trust(VerifierKey.parse(lines.get(0)), withdrawn, witnesses);
  }

  /** Requires a quorum of the log's nodes, and every witness. */
  Signatures open(Checkpoint.Signed signed) {
    Signatures found = signatures(signed);
    require(
        found.nodes().size() >= found.quorum(),
        "the checkpoint is signed by %s, but a proof needs %s log nodes"
            .formatted(String.join(" and ", found.nodes()), found.quorum()));
    Note note = Note.parse(signed.checkpoint());
    for (VerifierKey witness : witnesses) {
      require(
          note.cosignedAt(witness).isPresent(),
          "the checkpoint is not cosigned by the witness %s+%s"
              .formatted(witness.name(), witness.id()));
    }
    return found;
  }

  /** Requires that every key is endorsed and has signed, but no number of them. */
  Signatures signatures(Checkpoint.Signed signed) {
    List<Endorsement> endorsements =
        Endorsement.split(signed.endorsement()).stream().map(this::endorsed).toList();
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
    for (VerifierKey witness : witnesses) {
      Optional<Instant> time = note.cosignedAt(witness);
      time.ifPresent(at -> cosignatures.add(new Signatures.Cosignature(witness.name(), at)));
    }
    return new Signatures(Checkpoint.parse(note.text()), nodes, quorum, cosignatures);
  }

  /** Requires that the tally is of its checkpoint, and has the same signers among the nodes. */
  Signatures signatures(Tally.Signed signed) {
    Signatures found = signatures(signed.checkpoint());
    require(
        signed.unverified().checkpoint().equals(found.checkpoint()),
        "the tally is of another checkpoint");
    Note note = Note.parse(signed.note());
    require(
        note.signatures().size() == found.nodes().size()
            && Endorsement.split(signed.checkpoint().endorsement()).stream()
                .allMatch(each -> note.isSignedBy(Endorsement.read(each).key())),
        "the tally is not signed by just the nodes that signed the checkpoint");
    return found;
  }

  private Endorsement endorsed(Note note) {
    require(
        note.isSignedBy(clusterKey),
        "the signing key is not endorsed by the cluster key %s+%s"
            .formatted(clusterKey.name(), clusterKey.id()));
    Endorsement endorsement = Endorsement.read(note);
    require(
        !withdrawn.contains(endorsement.key().toString()),
        "the signing key %s has been withdrawn: fetch the receipt again"
            .formatted(endorsement.key().id()));
    return endorsement;
  }
}
