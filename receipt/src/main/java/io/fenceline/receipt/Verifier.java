package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks receipts and checkpoints offline, with a cluster's public key alone. Thread-safe. */
public final class Verifier {
  private static final String WITHDRAWN = "withdrawn ";

  private final VerifierKey clusterKey;
  private final Set<String> withdrawn;

  public Verifier(VerifierKey clusterKey) {
    this(clusterKey, Set.of());
  }

  private Verifier(VerifierKey clusterKey, Set<String> withdrawn) {
    this.clusterKey = clusterKey;
    this.withdrawn = withdrawn;
  }

  /**
   * Reads a public key file: the cluster's key, and then a line {@code withdrawn KEY} for each
   * signing key that is no longer to be trusted.
   *
   * @throws IllegalArgumentException if it is not one
   */
  public static Verifier parse(String keyFile) {
    List<String> lines = List.of(keyFile.strip().split("\\s*\n\\s*", -1));
    Set<String> withdrawn = new HashSet<>();
    for (String line : lines.subList(1, lines.size())) {
      if (!line.startsWith(WITHDRAWN)) {
        throw new IllegalArgumentException(
            "not a public key file: after the key, each line is \"withdrawn KEY\"");
      }
      withdrawn.add(VerifierKey.parse(line.substring(WITHDRAWN.length())).toString());
    }
    return new Verifier(VerifierKey.parse(lines.get(0)), withdrawn);
  }

  /** Returns the receipt if every part of the file is proven. */
  public Receipt verify(byte[] json) throws VerificationException {
    return checked(() -> {
      JsonNode given = ReceiptJson.tree(json);
      Receipt proven = prove(ReceiptJson.read(given));
      requireSame("", given, ReceiptJson.tree(ReceiptJson.write(proven)));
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
      RollCall claimed = ReceiptJson.readRollCall(given);
      RollCall.Statement call = claimed.statement();
      RollCall.Proof proof = claimed.proof();
      Checkpoint log = open(new Checkpoint.Signed(proof.checkpoint(), proof.endorsement()));
      requireLeaf(log, proof.leaf(), Leaves.rollCall(call), "the roll call as stated");
      require(
          claimed.id() == receipt.id()
              && call.first() <= receipt.id()
              && receipt.id() <= call.last(),
          "the roll call is for another receipt");
      Roster roster = roster(requireNonNull(receipt.components(), "the receipt is not in full"));
      RollCall proven = RollCall.of(receipt.cluster(), receipt.id(), roster, call, proof);
      requireSame("", given, ReceiptJson.tree(ReceiptJson.write(proven)));
      return proven;
    });
  }

  /** Returns the checkpoint if a key that the cluster's key endorses has signed it. */
  public Checkpoint verify(Checkpoint.Signed signed) throws VerificationException {
    return checked(() -> open(signed));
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
    Checkpoint log = open(new Checkpoint.Signed(proof.checkpoint(), proof.endorsement()));
    Revoke revoke = claimed.revoke();
    Roster roster = roster(components);
    Seal seal = proof.seal();
    byte[] salt = Encodings.fromBase64(proof.salt(), Leaves.SALT_BYTES, "the salt");
    // A receipt is handed to people, so nobody may add a line to it. A kept checkpoint may be
    // cosigned.
    require(
        Stream.of(proof.checkpoint(), proof.endorsement())
            .allMatch(note -> Note.parse(note).signatures().size() == 1),
        "a signature was added to the receipt");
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

  private static Roster roster(List<Component> components) {
    return Roster.EMPTY.with(components.stream().map(Component::member).toList(), List.of());
  }

  private Checkpoint open(Checkpoint.Signed signed) {
    Note endorsement = Note.parse(signed.endorsement());
    require(
        endorsement.isSignedBy(clusterKey),
        "the signing key is not endorsed by the cluster key "
            + clusterKey.name()
            + "+"
            + clusterKey.id());
    VerifierKey signer = Endorsement.subject(endorsement);
    require(
        !withdrawn.contains(signer.toString()),
        "the signing key " + signer.id() + " has been withdrawn: fetch the receipt again");
    Note checkpoint = Note.parse(signed.checkpoint());
    require(checkpoint.isSignedBy(signer), "the checkpoint's signature does not hold");
    return Checkpoint.parse(checkpoint.text());
  }

  private static void requireLeaf(Checkpoint log, Proof.Inclusion at, byte[] leaf, String what) {
    require(
        Merkle.includes(log.rootHash(), log.size(), at.index(), leaf, hashes(at.path())),
        what + " is not in the signed log: it or its path was changed");
  }

  private static void requireSame(String place, JsonNode given, JsonNode proven) {
    if (given.equals(proven)) {
      return;
    }
    require(!given.isMissingNode(), place + " is missing");
    require(!proven.isMissingNode(), place + " was added");
    if (given.isObject() && proven.isObject()) {
      Stream.of(proven, given)
          .flatMap(JsonNode::propertyStream)
          .map(Map.Entry::getKey)
          .forEach(key -> requireSame(place + "/" + key, given.path(key), proven.path(key)));
    } else if (given.isArray() && proven.isArray()) {
      IntStream.range(0, Math.max(given.size(), proven.size()))
          .forEach(i -> requireSame(place + "/" + i, given.path(i), proven.path(i)));
    }
    throw new IllegalArgumentException(place + " was changed: the signed log gives " + proven);
  }

  private static List<byte[]> hashes(List<String> path) {
    return path.stream()
        .map(hash -> Encodings.fromBase64(hash, Sha256.BYTES, "a hash in a path"))
        .toList();
  }

  private static void require(boolean holds, String reason) {
    if (!holds) {
      throw new IllegalArgumentException(reason);
    }
  }

  private static <T> T checked(Supplier<T> check) throws VerificationException {
    try {
      return check.get();
    } catch (IllegalArgumentException e) {
      throw new VerificationException(String.valueOf(e.getMessage()), e);
    }
  }
}
