package io.fenceline.history;

import io.fenceline.protocol.pb.Fenced;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Seal;
import java.util.Comparator;
import java.util.List;

/** A roll call as it is stored. There are about two a second, so each holds its lists whole. */
record StoredRollCall(long leaf, RollCall.Statement statement) {
  static StoredRollCall of(long leaf, io.fenceline.protocol.pb.RollCall call) {
    List<Seal.Fence> silent =
        call.getSilentList().stream()
            .filter(fence -> fence.getAfter() < call.getLast())
            .sorted(Comparator.comparingInt(Fenced::getComponent).thenComparing(Fenced::getAfter))
            .map(fence ->
                new Seal.Fence(
                    fence.getComponent(),
                    fence.getAfter() < call.getFirst() ? 0 : fence.getAfter(),
                    Cause.ofCode(fence.getCauseValue())))
            .toList();
    List<Integer> tables = call.getSilentTablesList().stream().sorted().distinct().toList();
    return new StoredRollCall(
        leaf,
        new RollCall.Statement(
            call.getFirst(), call.getLast(), Events.moment(call.getAt()), silent, tables));
  }

  static StoredRollCall unpack(long last, Unpacker in) {
    return new StoredRollCall(
        in.number(),
        new RollCall.Statement(
            last - in.number(),
            last,
            in.moment(0),
            in.list(() -> new Seal.Fence(in.integer(), in.number(), Cause.ofCode(in.integer()))),
            in.list(in::integer)));
  }

  byte[] pack() {
    Packer out = new Packer().number(leaf).number(statement.last() - statement.first());
    return out.moment(statement.at(), 0)
        .list(
            statement.silent(),
            fence ->
                out.number(fence.component()).number(fence.after()).number(fence.cause().code()))
        .list(statement.silentTables(), table -> out.number(table))
        .finish();
  }
}
