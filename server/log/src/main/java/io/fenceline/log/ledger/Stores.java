package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.base.Texts;
import io.fenceline.protocol.DecidedTime;
import io.fenceline.protocol.pb.DatedRevoke;
import io.fenceline.protocol.pb.ErasureQuery;
import io.fenceline.protocol.pb.ErasureStatement;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.StoreReport;
import io.fenceline.protocol.pb.StoreRequest;
import io.fenceline.protocol.pb.StoreRow;
import io.fenceline.protocol.pb.StoreStanding;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The declared stores, and what their owners have stated. Nothing here takes a position or is fed
 * to a host, so no receipt depends on it. verification/models/erasure.pml checks the rules.
 */
public final class Stores {
  private static final int MAX_STORES = 1_000;
  private static final int MAX_CLEAN_STATEMENTS = 32;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  /** Past the resets that the lost history may have had. */
  private static final int GENERATIONS_SKIPPED_BY_RESTORE = 1_000;

  private static final int FIRST_VERSION_OF_ADMISSIONS = 9;

  private final Rows rows;
  private final HeadRow.Builder head;
  private final SortedMap<String, StoreRow> stores = new TreeMap<>();

  Stores(Rows rows, HeadRow.Builder head) {
    this.rows = rows;
    this.head = head;
    rows.scan(Rows.STORE, StoreRow.parser(), row -> stores.put(row.getName(), row));
  }

  /** Checks a request's form, or throws {@link IllegalArgumentException}. */
  public static void check(StoreRequest request) {
    checkName("a store's name", request.getName());
    if (request.getAction() == StoreRequest.Action.ACTION_DECLARE) {
      checkName("the owner is a token's name, which", request.getOwner());
      checkArgument(request.getEraseWithinSeconds() > 0, "a store needs a time limit");
    }
    if (!request.getStatement().getExceptions().isEmpty()) {
      Texts.check("the text of the exceptions", request.getStatement().getExceptions());
    }
    if (!request.getMark().isEmpty()) {
      Texts.check("the mark", request.getMark());
    }
  }

  private static void checkName(String what, String name) {
    checkArgument(
        NAME.matcher(name).matches(),
        "%s is 1 to 64 letters, digits, dots, dashes and underscores",
        what);
  }

  void apply(StoreRequest request, Moment ordered, long completeThrough) throws Rejected {
    long nowMicros = DecidedTime.latestMicros(ordered);
    put(
        switch (request.getAction()) {
          case ACTION_DECLARE -> declared(request, nowMicros);
          case ACTION_RETIRE -> retired(owned(request), nowMicros);
          case ACTION_RESET -> voided(owned(request), 1);
          case ACTION_STATE ->
              stated(owned(request), request, ordered.getLatestMicros(), completeThrough);
          case UNRECOGNIZED -> throw new IllegalStateException("a store's action is unknown");
        });
  }

  /** The history that a restore or a recovery dropped may have had a reset of any store. */
  void voidAll() {
    List.copyOf(stores.values())
        .forEach(row -> put(voided(row.toBuilder(), GENERATIONS_SKIPPED_BY_RESTORE)));
  }

  StoreReport.Builder report(ErasureQuery query, long nowMicros) {
    NavigableMap<Long, Long> revokes = new TreeMap<>();
    for (DatedRevoke revoke : query.getRevokesList()) {
      revokes.put(revoke.getId(), revoke.getAcceptedMicros());
    }
    StoreReport.Builder report =
        StoreReport.newBuilder()
            .setCaseReference(query.getCaseReference())
            .setThrough(revokes.isEmpty() ? 0 : revokes.lastKey())
            .setAtMicros(nowMicros);
    if (hearsAdmissions()) {
      report.setNamesGaps(true).addAllGaps(new Gaps(head).forList());
    }
    String only = query.getStore();
    for (StoreRow row : (only.isEmpty() ? stores : stores.subMap(only, only + '\0')).values()) {
      // Retiring a store must not hide that it never erased what it held.
      boolean retiredBefore =
          row.getRetiredMicros() != 0
              && (revokes.isEmpty() || wasRetiredBefore(row, revokes.firstEntry()));
      if (!retiredBefore) {
        report.addStores(
            standing(row, revokes, report.getThrough())
                .addAllMarks(only.isEmpty() ? List.of() : marksOf(row)));
      }
    }
    return report;
  }

  private StoreRow.Builder retired(StoreRow.Builder row, long nowMicros) {
    row.setRetiredMicros(nowMicros);
    return hearsAdmissions() ? row.setRetiredAfter(head.getPosition()) : row;
  }

  /** One wrong clock can put a revoke's time ahead, so it counts only for want of a position. */
  private static boolean wasRetiredBefore(StoreRow row, Map.Entry<Long, Long> revoke) {
    return row.hasRetiredAfter()
        ? row.getRetiredAfter() < revoke.getKey()
        : row.getRetiredMicros() < revoke.getValue();
  }

  private static List<String> marksOf(StoreRow row) {
    return Stream.of(row.getLatestMark(), row.getCleanMark())
        .filter(mark -> !mark.isEmpty())
        .distinct()
        .toList();
  }

  private StoreStanding.Builder standing(
      StoreRow row, NavigableMap<Long, Long> revokes, long through) {
    StoreStanding.Builder standing =
        StoreStanding.newBuilder()
            .setName(row.getName())
            .setOwner(row.getOwner())
            .setEraseWithinSeconds(row.getEraseWithinSeconds())
            .setGeneration(row.getGeneration())
            .setRetired(row.getRetiredMicros() != 0)
            .setOwedAfter(row.getOwedAfter());
    if (row.hasLatest()) {
      // Nothing tells which revokes the copies that it admits are of.
      boolean overrules = hearsAdmissions() && !isClean(row.getLatest());
      standing.setStatement(
          row.getCleanList().stream()
              .filter(each -> !overrules && each.getThrough() >= through)
              .findFirst()
              .orElse(row.getLatest()));
    }
    long stated = row.getLatest().getThrough();
    Stream.of(
            revokes.higherEntry(stated), revokes.higherEntry(Math.max(stated, row.getOwedAfter())))
        .filter(Objects::nonNull)
        .mapToLong(revoke -> owedSince(row, revoke.getKey(), revoke.getValue()))
        .min()
        .ifPresent(
            since -> standing.setDueMicros(since + SECONDS.toMicros(row.getEraseWithinSeconds())));
    return standing;
  }

  /** Retiring a store and declaring it again gains no time for what it had left unstated. */
  private static long owedSince(StoreRow row, long revoke, long acceptedMicros) {
    boolean inherited = revoke > row.getOwedAfter() && acceptedMicros <= row.getOwedUntilMicros();
    return Math.max(
        Math.max(acceptedMicros, row.getDeclaredMicros()), inherited ? 0 : row.getRenewedMicros());
  }

  private boolean hearsAdmissions() {
    return RowsVersion.entries(head) >= FIRST_VERSION_OF_ADMISSIONS;
  }

  private static boolean isClean(ErasureStatement statement) {
    return statement.getKept() == 0 && statement.getExceptions().isEmpty();
  }

  private StoreRow.Builder declared(StoreRequest request, long nowMicros) throws Rejected {
    StoreRow earlier = stores.get(request.getName());
    if (earlier == null && stores.size() >= MAX_STORES) {
      throw new Rejected(
          Rejection.Kind.KIND_INVALID,
          MAX_STORES + " stores have been declared, which is the limit; use a retired one's name");
    }
    StoreRow.Builder row =
        earlier == null
            ? StoreRow.newBuilder().setName(request.getName()).setDeclaredMicros(nowMicros)
            : earlier.toBuilder();
    if (row.getRetiredMicros() != 0 && hearsAdmissions()) {
      row.setRenewedMicros(nowMicros)
          .setOwedAfter(Math.max(row.getOwedAfter(), row.getLatest().getThrough()))
          .setOwedUntilMicros(row.getRetiredMicros());
    }
    // A statement is its owner's word, of a store that has been in use ever since.
    if (earlier != null
        && (earlier.getRetiredMicros() != 0 || !earlier.getOwner().equals(request.getOwner()))) {
      voided(row, 1);
    }
    return row.setOwner(request.getOwner())
        .setEraseWithinSeconds(request.getEraseWithinSeconds())
        .clearRetiredMicros();
  }

  private StoreRow.Builder owned(StoreRequest request) throws Rejected {
    StoreRow row = stores.get(request.getName());
    boolean exists = row != null && row.getRetiredMicros() == 0;
    if (row != null
        && exists
        && (request.getOwner().isEmpty() || request.getOwner().equals(row.getOwner()))) {
      return row.toBuilder();
    }
    throw request.getOwner().isEmpty()
        ? new Rejected(Rejection.Kind.KIND_INVALID, "no store of that name is declared")
        : new Rejected(Rejection.Kind.KIND_OUTRANKED, notOwned(request.getOwner()));
  }

  /** It does not say whether another owner has the store. */
  public static String notOwned(String owner) {
    return "no store of that name is declared with the owner '" + owner + "'";
  }

  private static StoreRow.Builder voided(StoreRow.Builder row, int generations) {
    return row.clearLatest()
        .clearClean()
        .clearLatestMark()
        .clearCleanMark()
        .setGeneration(row.getGeneration() + generations);
  }

  private StoreRow.Builder stated(
      StoreRow.Builder row, StoreRequest request, long nowMicros, long completeThrough)
      throws Rejected {
    ErasureStatement statement = request.getStatement().toBuilder().setAtMicros(nowMicros).build();
    if (request.getGeneration() != row.getGeneration()) {
      throw new Rejected(
          Rejection.Kind.KIND_ENDS_ANOTHER,
          "nothing was recorded, since the store is in generation %s; name that only for a sweep that began after it was restored"
              .formatted(Integer.toString(row.getGeneration())));
    }
    if (statement.getThrough() > completeThrough) {
      throw new Rejected(
          Rejection.Kind.KIND_ENDS_ANOTHER,
          "nothing was recorded, since receipts are complete only through "
              + completeThrough
              + "; begin the sweep once they are complete");
    }
    long reached = row.getLatest().getThrough();
    if (hearsAdmissions()
        && !isClean(statement)
        && isClean(row.getLatest())
        && statement.getThrough() < reached) {
      throw new Rejected(
          Rejection.Kind.KIND_ENDS_ANOTHER,
          "nothing was recorded, since the store is stated with no exception through "
              + reached
              + "; to take that back, name that position or a later one, or reset the store");
    }
    String mark = request.getMark();
    if (statement.getThrough() >= reached) {
      if (hearsAdmissions() && !isClean(row.getLatest())) {
        // What an admission has overruled must not date the erasure again.
        row.clearClean();
      }
      row.setLatest(statement).setLatestMark(mark.isEmpty() ? row.getLatestMark() : mark);
    }
    int kept = row.getCleanCount();
    if (isClean(statement)
        && (kept == 0 || statement.getThrough() > row.getClean(kept - 1).getThrough())) {
      row.addClean(statement).setCleanMark(mark.isEmpty() ? row.getCleanMark() : mark);
      thin(row, nowMicros);
    }
    return row;
  }

  /** Drops the one that leaves the smallest gap for its age. A later one then dates its revokes. */
  private static void thin(StoreRow.Builder row, long nowMicros) {
    if (row.getCleanCount() <= MAX_CLEAN_STATEMENTS) {
      return;
    }
    int best = 1;
    double smallest = Double.MAX_VALUE;
    for (int i = 1; i < row.getCleanCount() - 1; i++) {
      long before = row.getClean(i - 1).getAtMicros();
      double gap =
          (double) (row.getClean(i + 1).getAtMicros() - before) / Math.max(1, nowMicros - before);
      if (gap < smallest) {
        smallest = gap;
        best = i;
      }
    }
    row.removeClean(best);
  }

  private void put(StoreRow.Builder changed) {
    StoreRow row = changed.build();
    stores.put(row.getName(), row);
    rows.put(Rows.key(Rows.STORE, row.getName()), row);
  }
}
