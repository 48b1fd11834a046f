package io.fenceline.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceline.protocol.pb.Progress;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Component;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Merkle;
import io.fenceline.receipt.Outcome;
import io.fenceline.receipt.Outcomes;
import io.fenceline.receipt.Proof;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Roster;
import io.fenceline.receipt.Seal;
import io.fenceline.receipt.Signer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives receipts and proofs from a revoke, its seal and its registry version. */
record ReceiptBuilder(HistoryView view) {
  /** The summary for the revokes of one seal and version that as many partial fences cover. */
  record Memo(long sealLeaf, long version, long partialFences, Outcomes.Summary summary) {}

  Optional<Receipt> compact(long position) {
    return view.chunk(position).map(chunk -> compact(chunk.revoke(position)));
  }

  Receipt compact(Revoke revoke) {
    return view.seal(revoke.id())
        .map(seal -> compact(revoke, seal))
        .orElseGet(() -> Receipt.of(revoke, null, Outcomes.Summary.allPending(roster(revoke))));
  }

  private Receipt compact(Revoke revoke, StoredSeal seal) {
    return Receipt.of(revoke, seal.at(), seal.exceptions().restored(), summary(revoke, seal));
  }

  /** Neighbours mostly share a chunk and a seal, which are then looked up once. */
  List<Receipt> complete(Collection<Long> positions, List<EarlySeals.Early> early) {
    List<Receipt> complete = new ArrayList<>(positions.size());
    Chunk chunk = null;
    StoredSeal seal = null;
    for (long position : positions) {
      if (chunk == null || position < chunk.first() || position > chunk.last()) {
        chunk = view.chunk(position).orElse(null);
      }
      if (chunk != null && (seal == null || position < seal.first() || position > seal.last())) {
        seal = view.seal(position).orElseGet(() -> EarlySeals.find(early, position));
      }
      if (chunk != null && seal != null) {
        complete.add(compact(chunk.revoke(position), seal));
      }
    }
    return complete;
  }

  Optional<Receipt> full(long position, Supplier<Checkpoint.Signed> signed) {
    return view.chunk(position)
        .map(chunk ->
            view.seal(position)
                .map(seal -> proven(chunk, position, seal, signed.get()))
                .orElseGet(() -> unsealed(chunk.revoke(position))));
  }

  Optional<Receipt> pending(long position, Progress progress) {
    return view.chunk(position)
        .map(chunk -> chunk.revoke(position))
        .map(revoke -> {
          Optional<StoredSeal> seal = view.seal(position);
          if (seal.isPresent()) {
            return listed(
                revoke,
                seal.get().seal(),
                Outcomes.of(roster(revoke), seal.get().seal(), position),
                null);
          }
          // The leader says that it is sealed, but not who was fenced, so all are shown as pending.
          return progress.getSealed()
              ? unsealed(revoke)
              : listed(revoke, null, Events.outcomes(roster(revoke), progress), null);
        });
  }

  Checkpoint.Signed checkpoint(Signer signer) {
    Head head = view.head;
    if (head.eras().isEmpty()) {
      throw new HistoryException("this node has no history yet");
    }
    Checkpoint checkpoint = checkpoint(head.tree().size(), head.tree().root());
    return new Checkpoint.Signed(signer.sign(checkpoint), signer.endorsement());
  }

  Optional<Checkpoint> checkpointAt(long size) {
    return size < 1 || size > view.head.tree().size()
        ? Optional.empty()
        : Optional.of(checkpoint(size, Merkle.root(view.subtrees(), size)));
  }

  private Checkpoint checkpoint(long size, byte[] root) {
    String cluster = view.head.eras().getLast().founding().cluster();
    return new Checkpoint(Checkpoint.ORIGIN_PREFIX + cluster, size, base64(root));
  }

  ConsistencyProof consistency(long from, long to) {
    long size = view.head.tree().size();
    checkArgument(
        1 <= from && from <= to && to <= size,
        "a consistency proof needs 1 <= from <= to <= %s, the size of this node's log",
        size);
    return new ConsistencyProof(
        from, to, base64(Merkle.consistencyPath(view.subtrees(), from, to)));
  }

  private Receipt proven(Chunk chunk, long position, StoredSeal stored, Checkpoint.Signed signed) {
    Revoke revoke = chunk.revoke(position);
    RegistryVersion registry = view.registry(revoke.registryVersion());
    Seal seal = stored.seal();
    byte[] salt = view.head.eraOfPosition(position).founding().salts().apply(position);
    Merkle.Subtrees tree = view.subtrees();
    Checkpoint at = signed.unverified();
    Proof proof =
        new Proof(
            base64(salt),
            seal,
            registry.roster().declared(),
            inclusion(at, tree, chunk.leaf(position), Leaves.revoke(revoke, salt)),
            inclusion(
                at, tree, registry.leaf(), Leaves.registry(registry.version(), registry.roster())),
            inclusion(at, tree, stored.leaf(), Leaves.seal(seal)),
            signed.checkpoint(),
            signed.endorsement());
    return listed(revoke, seal, Outcomes.of(registry.roster(), seal, position), proof);
  }

  /** Checks the path too, so that damage which got past the checksums is not handed out. */
  Proof.Inclusion inclusion(Checkpoint at, Merkle.Subtrees subtrees, long index, byte[] leaf) {
    if (index >= at.size() || at.size() > view.head.tree().size()) {
      throw new HistoryException("this node's history has been replaced since it was signed");
    }
    List<byte[]> path = Merkle.inclusionPath(subtrees, index, at.size());
    if (!Merkle.includes(Base64.getDecoder().decode(at.root()), at.size(), index, leaf, path)) {
      throw new HistoryException(
          "the history is damaged: leaf " + index + " does not match its record");
    }
    return new Proof.Inclusion(index, base64(path));
  }

  private Receipt unsealed(Revoke revoke) {
    Roster roster = roster(revoke);
    return Receipt.of(revoke, null, Outcomes.Summary.allPending(roster))
        .with(
            roster.members().stream().map(m -> Component.of(m, Outcome.PENDING, null)).toList(),
            null);
  }

  private static Receipt listed(
      Revoke revoke, @Nullable Seal seal, Outcomes outcomes, @Nullable Proof proof) {
    Receipt compact =
        seal == null
            ? Receipt.of(revoke, null, outcomes.summary())
            : Receipt.sealed(revoke, seal, outcomes.summary());
    return compact.with(outcomes.components(), proof);
  }

  private Outcomes.Summary summary(Revoke revoke, StoredSeal seal) {
    int partial = 0;
    for (Seal.Fence fence : seal.partial()) {
      partial += revoke.id() > fence.after() ? 1 : 0;
    }
    Memo memo = view.recent.summary.get();
    if (memo == null
        || memo.sealLeaf() != seal.leaf()
        || memo.version() != revoke.registryVersion()
        || memo.partialFences() != partial) {
      memo =
          new Memo(
              seal.leaf(),
              revoke.registryVersion(),
              partial,
              Outcomes.of(roster(revoke), seal.seal(), revoke.id()).summary());
      view.recent.summary.set(memo);
    }
    return memo.summary();
  }

  private Roster roster(Revoke revoke) {
    return view.registry(revoke.registryVersion()).roster();
  }

  static List<String> base64(List<byte[]> hashes) {
    return hashes.stream().map(ReceiptBuilder::base64).toList();
  }

  static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
