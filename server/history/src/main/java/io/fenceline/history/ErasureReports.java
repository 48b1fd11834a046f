package io.fenceline.history;

import static com.google.common.base.Strings.emptyToNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.protocol.pb.ErasureStatement;
import io.fenceline.protocol.pb.StoreReport;
import io.fenceline.protocol.pb.StoreStanding;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ErasureReport;
import io.fenceline.receipt.Leaves;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Signer;
import java.util.HexFormat;

/** Puts the ledger's reports of erasure into the form of a proof. */
public final class ErasureReports {
  private ErasureReports() {}

  /** Without a proof. */
  public static ErasureReport of(StoreReport report) {
    return new ErasureReport(
        report.getNamesGaps() ? ErasureReport.FORMAT : ErasureReport.FORMAT_WITHOUT_GAPS,
        HexFormat.of().toHexDigits(report.getCluster()),
        emptyToNull(report.getCaseReference()),
        report.getThrough(),
        Moment.instant(report.getAtMicros()),
        report.getStoresList().stream().map(ErasureReports::store).toList(),
        Events.gaps(report.getGapsList()));
  }

  /** The one that was logged as this event, with this node's signature. */
  static ErasureReport proven(HistoryView view, long event, Signer signer) {
    Unpacker stored = view.justLogged(Key.Kind.ERASURES, event);
    long leaf = stored.number();
    ErasureReport report = unpack(stored);
    ReceiptBuilder receipts = new ReceiptBuilder(view);
    Checkpoint.Signed signed = receipts.checkpoint(signer);
    return report.with(
        new RollCall.Proof(
            receipts.inclusion(signed.unverified(), view.subtrees(), leaf, Leaves.erasures(report)),
            signed.checkpoint(),
            signed.endorsement()));
  }

  /** Reads what follows the index of the leaf in a record. */
  static ErasureReport unpack(Unpacker stored) {
    try {
      return of(StoreReport.parseFrom(stored.bytes()));
    } catch (InvalidProtocolBufferException e) {
      throw new HistoryException("a report of erasure is damaged", e);
    }
  }

  private static ErasureReport.Store store(StoreStanding store) {
    ErasureStatement said = store.getStatement();
    return new ErasureReport.Store(
        store.getName(),
        store.getOwner(),
        store.getEraseWithinSeconds(),
        store.getRetired(),
        store.getDueMicros() == 0 ? null : Moment.instant(store.getDueMicros()),
        store.hasStatement()
            ? new ErasureReport.Statement(
                said.getThrough(),
                said.getKept(),
                said.getExceptions(),
                Moment.instant(said.getAtMicros()))
            : null,
        ErasureReport.State.PENDING);
  }
}
