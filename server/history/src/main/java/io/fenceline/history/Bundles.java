package io.fenceline.history;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Merkle;
import io.fenceline.receipt.MultiProof;
import io.fenceline.receipt.Signer;
import java.util.List;

/** Ties evidence and its logged manifest to a checkpoint. */
record Bundles(HistoryView view) {
  record LoggedManifest(long leaf, Manifest manifest) {}

  LoggedManifest manifest(long event) {
    Unpacker stored = view.justLogged(Key.Kind.MANIFEST, event);
    long leaf = stored.number();
    try {
      return new LoggedManifest(
          leaf, Events.manifest(io.fenceline.protocol.pb.Manifest.parseFrom(stored.bytes())));
    } catch (InvalidProtocolBufferException e) {
      throw new HistoryException("the history is damaged", e);
    }
  }

  Bundle prove(Evidence evidence, Evidence.Findings findings, long event, Signer signer) {
    LoggedManifest logged = manifest(event);
    Manifest manifest = logged.manifest();
    ReceiptBuilder receipts = new ReceiptBuilder(view);
    Checkpoint.Signed signed = receipts.checkpoint(signer);
    Merkle.Subtrees subtrees = view.subtrees();
    Tree tree = view.head.tree();
    List<byte[]> hashes = MultiProof.of(subtrees, findings.leaves().navigableKeySet(), tree.size());
    if (!MultiProof.includes(tree.root(), tree.size(), findings.leaves(), hashes)) {
      throw new HistoryException("the history is damaged: a leaf does not match its record");
    }
    Bundle.Header header =
        new Bundle.Header(
            Bundle.formatOf(manifest, evidence, false),
            manifest,
            receipts.inclusion(
                signed.unverified(), subtrees, logged.leaf(), Leaves.manifest(manifest)),
            signed.checkpoint(),
            signed.endorsement(),
            null,
            null,
            null);
    return new Bundle(
        header, findings.summary(), evidence, Lists.transform(hashes, ReceiptBuilder::base64));
  }
}
