package io.fenceline.cli.evidence;

import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.ListDigest;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Printable;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a whole list of the affected comes to.
 *
 * @param of null for the preview of an app, as are {@code counted} and {@code exact}
 * @param patients null if the rows are of several receipts, under which one patient may recur
 */
record ListSummary(
    ListStatement.@Nullable Subject of,
    long grants,
    long perhaps,
    @Nullable Long patients,
    ListStatement.@Nullable Counted counted,
    @Nullable Boolean exact,
    List<Manifest.Gap> gaps) {

  /** Takes a list's rows in their order. */
  static final class Counter implements Consumer<AffectedGrant> {
    private final ListDigest digest = new ListDigest(ListDigest.Rows.NONE);
    private @Nullable AffectedGrant last;
    private long patients;
    private boolean severalReceipts;

    @Override
    public void accept(AffectedGrant row) {
      digest.add(row);
      if (!row.perhaps()) {
        severalReceipts |= last != null && last.receipt() != row.receipt();
        patients += last != null && last.patient().equals(row.patient()) ? 0 : 1;
        last = row;
      }
    }

    ListDigest.Rows rows() {
      return digest.rows();
    }

    ListSummary summary(@Nullable ListStatement signed) {
      return new ListSummary(
          signed == null ? null : signed.of(),
          rows().grants(),
          rows().perhaps(),
          severalReceipts ? null : Long.valueOf(patients),
          signed == null ? null : signed.counted(),
          signed == null ? null : Boolean.valueOf(signed.isExact()),
          signed == null ? List.of() : signed.gaps());
    }
  }

  String text() {
    String found =
        many(grants, "grant") + (patients == null ? "" : " of " + many(patients, "patient"));
    if (of == null || counted == null) {
      return "The app has %s. This is not signed, and grants may have come and gone meanwhile."
          .formatted(found);
    }
    String subject =
        switch (of.kind()) {
          case REVOKE -> "Revoke %d ended %s.".formatted(of.through(), found);
          case HOLD -> "Hold %d stopped %s, and ended none.".formatted(of.through(), found);
          case CASE ->
              "Up to receipt %d, case %s has %s, which ended %s."
                  .formatted(
                      of.through(), of.caseReference(), many(counted.receipts(), "revoke"), found);
        };
    return Printable.of(subject + " " + exactness(counted));
  }

  private String exactness(ListStatement.Counted signed) {
    if (Boolean.TRUE.equals(exact)) {
      return "The list is exact, and agrees with the signed count."
          + (perhaps == 0 ? "" : " So no row that says 'perhaps' belongs in it.");
    }
    String lost = gaps.stream().map(ListSummary::lost).collect(Collectors.joining());
    if (signed.uncounted() == 0 && grants == signed.grants()) {
      return "The list agrees with the signed count, but is NOT EXACT." + lost;
    }
    String why =
        signed.uncounted() > 0
            ? "release 0.1.0 did not count what %s ended"
                .formatted(many(signed.uncounted(), "revoke"))
            : "the signed count is %,d".formatted(signed.grants());
    return "The list is NOT EXACT: %s. The log no longer knows whether %s more had access then, whose rows say 'perhaps'."
            .formatted(why, many(perhaps, "grant"))
        + lost;
  }

  private static String lost(Manifest.Gap gap) {
    return " A recovery or a restore has left a gap %s. Any revoke of that time is missing."
        .formatted(
            gap.from().equals(Instant.EPOCH)
                ? "at an unknown time"
                : "from " + gap.from() + " to " + gap.until());
  }

  private static String many(long count, String noun) {
    return "%,d %s%s".formatted(count, noun, count == 1 ? "" : "s");
  }
}
