package io.fenceline.history;

import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.RollCall;
import java.util.Optional;
import java.util.function.Supplier;

/** Derives a receipt's roll call, and its proof, from the stored statement. */
record RollCallBuilder(HistoryView view) {

  Optional<RollCall> of(long position, Supplier<Checkpoint.Signed> signed) {
    return view.chunk(position)
        .flatMap(
            chunk -> stored(position).map(c -> proven(chunk.revoke(position), c, signed.get())));
  }

  /** A roll call is in the era in which it was made: its revoke's, or seldom the next. */
  Optional<StoredRollCall> stored(long position) {
    Head head = view.head;
    if (position > head.calledThrough()) {
      return Optional.empty();
    }
    for (int era = head.eraOfPosition(position).number(); era <= head.eras().size(); era++) {
      Optional<Cursor.Entry> next = view.records.ceiling(Key.of(era, Key.Kind.ROLL_CALL, position));
      if (next.isPresent()) {
        return next.map(entry -> StoredRollCall.unpack(entry.number, entry.unpacker()))
            .filter(call -> call.statement().first() <= position);
      }
    }
    return Optional.empty();
  }

  private RollCall proven(Revoke revoke, StoredRollCall call, Checkpoint.Signed signed) {
    ReceiptBuilder receipts = new ReceiptBuilder(view);
    byte[] leaf = Leaves.rollCall(call.statement());
    return RollCall.of(
        revoke.cluster(),
        revoke.id(),
        view.registry(revoke.registryVersion()).roster(),
        call.statement(),
        new RollCall.Proof(
            receipts.inclusion(signed.unverified(), view.subtrees(), call.leaf(), leaf),
            signed.checkpoint(),
            signed.endorsement()));
  }
}
