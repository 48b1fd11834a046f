package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.checked;
import static io.fenceline.receipt.Checks.hashes;
import static io.fenceline.receipt.Checks.require;
import static io.fenceline.receipt.Checks.requireLeaf;
import static io.fenceline.receipt.Checks.requireSame;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Checks receipts and checkpoints offline, with a cluster's key file alone. Thread-safe. */
public final class Verifier {
  private final Trust trust;

  /** Believes every signer that this key endorses. An auditor uses the whole {@link KeyFile}. */
  public Verifier(VerifierKey clusterKey) {
    this(new KeyFile(clusterKey));
  }

  public Verifier(KeyFile keys) {
    this.trust = new Trust(keys);
  }

  /**
   * Reads the text of a {@link KeyFile}.
   *
   * @throws IllegalArgumentException if it is not one
   */
  public static Verifier parse(String keyFile) {
    return new Verifier(KeyFile.parse(keyFile));
  }

  /** A verifier that also requires this witness's cosignature. */
  public Verifier requiring(VerifierKey witness) {
    return new Verifier(trust.keys().requiring(witness));
  }

  Verifier withoutWitnesses() {
    return new Verifier(trust.keys().withoutWitnesses());
  }

  Trust trust() {
    return trust;
  }

  /** Says who has signed, whether or not they are enough for a proof. */
  public Signatures signatures(Checkpoint.Signed signed) throws VerificationException {
    return checked(() -> trust.signatures(signed));
  }

  /** The same for a tally, whose signers must be those of its checkpoint. */
  public Signatures signatures(Tally.Signed signed) throws VerificationException {
    return checked(() -> trust.signatures(signed));
  }

  /** The same for the statement of a list. */
  public Signatures signatures(ListStatement.Signed signed) throws VerificationException {
    return checked(() -> trust.signatures(signed));
  }

  /**
   * Returns the statement if a majority has signed it of a whole list, and that list has just these
   * rows.
   *
   * @param rows what a {@link ListDigest} made of them all, in order
   */
  public ListStatement verify(ListStatement.Signed signed, ListDigest.Rows rows)
      throws VerificationException {
    ListStatement list = verifyPages(signed);
    return checked(() -> {
      openExactly(signed.checkpoint());
      require(list.next() == null, "the proof is of only a part of a list");
      long stated = list.rows().grants() + list.rows().perhaps();
      long given = rows.grants() + rows.perhaps();
      require(stated == given, "the signed list has " + stated + " rows, and this one " + given);
      require(list.rows().equals(rows), "a row was changed, or the rows are in another order");
      return list;
    });
  }

  /** Returns what a quorum of the log's nodes has said of a list's pages so far. */
  public ListStatement verifyPages(ListStatement.Signed signed) throws VerificationException {
    return checked(() -> {
      Signatures found = trust.signatures(signed);
      require(
          found.nodes().size() >= found.quorum(),
          "the list is signed by %s, but a proof needs %s log nodes"
              .formatted(String.join(" and ", found.nodes()), found.quorum()));
      return signed.unverified();
    });
  }

  /** Returns the receipt if every part of the file is proven. */
  public Receipt verify(byte[] json) throws VerificationException {
    return checked(() -> {
      JsonNode given = ReceiptJson.tree(json);
      Receipt proven = prove(ReceiptJson.read(given));
      requireSame("", given, ReceiptJson.treeOf(proven));
      return proven;
    });
  }

  /**
   * Returns the roll call if every part of the file is proven.
   *
   * @param receipt the one that it belongs to, as {@link #verify(byte[])} returned it
   */
  public RollCall verifyRollCall(byte[] json, Receipt receipt) throws VerificationException {
    return checked(() -> {
      JsonNode given = ReceiptJson.tree(json);
      require(given.isObject(), "not a roll call: it is no JSON object");
      RollCall claimed = ReceiptJson.read(given, RollCall.class, "not a roll call: ");
      RollCall.Statement call = claimed.statement();
      RollCall.Proof proof = claimed.proof();
      Checkpoint log = openExactly(proof.signed());
      requireLeaf(log, proof.leaf(), Leaves.rollCall(call), "the roll call as stated");
      require(
          claimed.id() == receipt.id()
              && call.first() <= receipt.id()
              && receipt.id() <= call.last(),
          "the roll call is for another receipt");
      Roster roster = Roster.of(requireNonNull(receipt.components(), "the receipt is not in full"));
      RollCall proven = RollCall.of(receipt.cluster(), receipt.id(), roster, call, proof);
      requireSame("", given, ReceiptJson.treeOf(proven));
      return proven;
    });
  }

  /** Returns the report of erasure if every part of the file is proven. */
  public ErasureReport verifyErasures(byte[] json) throws VerificationException {
    return checked(() -> ErasureReport.verified(json, this));
  }

  /** Returns the checkpoint if a quorum of the log's nodes, and every witness, has signed it. */
  public Checkpoint verify(Checkpoint.Signed signed) throws VerificationException {
    return checked(() -> open(signed));
  }

  /**
   * Returns a checkpoint that the auditor verified earlier, and has kept since. They vouch for it,
   * so it may be older than their witnesses, and its keys may have been withdrawn meanwhile.
   */
  public Checkpoint verifyKept(Checkpoint.Signed kept) throws VerificationException {
    return new Verifier(trust.keys().clusterKey()).verify(kept);
  }

  /** As {@link #verifyConsistency}, from a checkpoint that was {@linkplain #verifyKept kept}. */
  public void verifyGrowth(Checkpoint.Signed kept, Checkpoint.Signed newer, ConsistencyProof proof)
      throws VerificationException {
    verify(newer);
    new Verifier(trust.keys().clusterKey()).verifyConsistency(kept, newer, proof);
  }

  /** Checks that the log of the newer checkpoint starts with the whole log of the older one. */
  public void verifyConsistency(
      Checkpoint.Signed older, Checkpoint.Signed newer, ConsistencyProof proof)
      throws VerificationException {
    checked(() -> {
      Checkpoint from = open(older);
      Checkpoint to = open(newer);
      require(
          proof.from() == from.size() && proof.to() == to.size(),
          "the proof is not from size " + from.size() + " to size " + to.size());
      require(
          Merkle.consistent(
              from.rootHash(), from.size(), to.rootHash(), to.size(), hashes(proof.path())),
          "the newer checkpoint does not extend the older one: the history or the proof was changed");
      return to;
    });
  }

  /** Rebuilds the receipt from the three leaves alone, once each is shown to be in the log. */
  private Receipt prove(Receipt claimed) {
    Proof proof = claimed.proof();
    List<Component> components = claimed.components();
    if (proof == null || components == null) {
      throw new IllegalArgumentException(
          "it has no proof or no components: only the full form of a complete receipt can be verified");
    }
    Checkpoint log = openExactly(proof.signed());
    Revoke revoke = claimed.revoke();
    Roster roster =
        Roster.of(components)
            .declaring(proof.declared() == null ? List.of() : proof.declared())
            .countingOnce(claimed.format() >= Absent.FIRST_FORMAT_COUNTING_ONCE);
    Seal seal = proof.seal();
    byte[] salt = Encodings.fromBase64(proof.salt(), Leaves.SALT_BYTES, "the salt");
    requireLeaf(log, proof.revokeLeaf(), Leaves.revoke(revoke, salt), "the revoke as stated");
    requireLeaf(
        log,
        proof.registryLeaf(),
        Leaves.registry(revoke.registryVersion(), roster),
        "this list of components");
    requireLeaf(log, proof.sealLeaf(), Leaves.seal(seal), "the seal as stated");
    require(
        seal.first() <= revoke.id() && revoke.id() <= seal.last(), "the seal is for other revokes");
    Outcomes outcomes = Outcomes.of(roster, seal, revoke.id());
    return Receipt.sealed(revoke, seal, outcomes.summary()).with(outcomes.components(), proof);
  }

  private Checkpoint open(Checkpoint.Signed signed) {
    return trust.open(signed).checkpoint();
  }

  /** A receipt is handed to people, so nobody may add a line to it but a witness's. */
  Checkpoint openExactly(Checkpoint.Signed signed) {
    Signatures found = trust.open(signed);
    long lines =
        Note.parse(signed.checkpoint()).signatures().stream()
            .filter(line -> !line.isCosignature())
            .count();
    require(lines == found.nodes().size(), "a signature was added to the receipt");
    return found.checkpoint();
  }
}
