package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.checked;
import static io.fenceline.receipt.Checks.hashes;
import static io.fenceline.receipt.Checks.require;
import static io.fenceline.receipt.Checks.requireLeaf;
import static io.fenceline.receipt.Checks.requireSame;

import java.util.List;

/** Checks bundles offline, with the trust of a {@link Verifier}. Thread-safe. */
public record BundleVerifier(Verifier verifier) {
  /** Returns the bundle if every part of the file is proven, and no part is missing. */
  public Bundle verify(byte[] file) throws VerificationException {
    Bundle bundle = checked(() -> BundleFile.read(file));
    Bundle.Later later = bundle.header().later();
    if (later != null) {
      var unused = checked(() -> verifier.openExactly(later.signed()));
      ofOwn(bundle).verifyConsistency(bundle.signed(), later.signed(), later.consistency());
    }
    return checked(() -> {
      Checkpoint log = ofOwn(bundle).openExactly(bundle.signed());
      bundle.tally().ifPresent(tally -> requireOwn(tally, bundle));
      require(
          bundle.tally().isPresent() || !bundle.header().manifest().tallied(),
          "its tally was removed, so a revoke may have been left out");
      return prove(bundle, log);
    });
  }

  /** The nodes that signed a verified bundle, and its witnesses. */
  public Signatures signatures(Bundle bundle) throws VerificationException {
    Signatures own = ofOwn(bundle).signatures(bundle.signed());
    return new Signatures(
        own.checkpoint(),
        own.nodes(),
        own.quorum(),
        own.listed(),
        verifier.signatures(bundle.witnessed()).witnesses());
  }

  /**
   * Checks that a verified bundle's log starts with the whole log of a checkpoint that was kept.
   */
  public void verifyExtends(Bundle bundle, Checkpoint.Signed kept) throws VerificationException {
    long size = verifier.verifyKept(kept).size();
    ConsistencyProof proof = bundle.header().consistency();
    if (size == bundle.signed().unverified().size()) {
      proof = new ConsistencyProof(size, size, List.of());
    } else if (proof == null || proof.from() != size) {
      throw new VerificationException(
          "it has no proof from the kept checkpoint, of size "
              + size
              + ": export it again with that checkpoint",
          null);
    }
    ofOwn(bundle).verifyGrowth(kept, bundle.signed(), proof);
  }

  /** For the bundle's own checkpoint, which needs no witness if a later one has them. */
  private Verifier ofOwn(Bundle bundle) {
    return bundle.header().later() == null ? verifier : verifier.withoutWitnesses();
  }

  private void requireOwn(Tally.Signed tally, Bundle bundle) {
    var unused = ofOwn(bundle).trust().signatures(tally);
    require(
        tally.unverified().manifestLeaf() == bundle.header().manifestLeaf().index(),
        "its tally is of another manifest");
  }

  private static Bundle prove(Bundle bundle, Checkpoint log) {
    Manifest manifest = bundle.header().manifest();
    requireLeaf(
        log, bundle.header().manifestLeaf(), Leaves.manifest(manifest), "the manifest as stated");
    ConsistencyProof growth = bundle.header().consistency();
    require(
        growth == null
            || (growth.to() == log.size()
                && Merkle.mayBeConsistent(
                    growth.from(), log.rootHash(), log.size(), hashes(growth.path()))),
        "its proof from an earlier checkpoint was changed");
    Evidence.Findings found = bundle.evidence().examine();
    require(
        found.contents().equals(manifest.contents()),
        "it does not hold what its manifest says: a revoke or another part was dropped or added");
    require(
        MultiProof.includes(log.rootHash(), log.size(), found.leaves(), hashes(bundle.hashes())),
        "its revokes and outcomes are not all in the signed log: one of them, or a hash, was changed");
    require(
        bundle.evidence().requests().stream().allMatch(manifest.selection()::covers),
        "it holds a revoke of another case or time");
    requireSame(
        "/summary", ReceiptJson.treeOf(bundle.summary()), ReceiptJson.treeOf(found.summary()));
    return bundle;
  }
}
