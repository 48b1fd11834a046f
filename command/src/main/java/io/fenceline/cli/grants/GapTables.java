package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.Ticket;
import io.fenceline.cli.grants.RecoveredGrants.Shown;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Recovered;
import io.fenceline.client.Targets;
import io.fenceline.protocol.LostTable;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Applies what surviving hosts' tables show of a recovery's gap. A count that has risen proves a
 * revoke. A table does not show a bar, so an app that was revoked in the gap is held as well.
 *
 * <p>A table is compared with the state as it was recovered, so nothing that has been done since
 * hides what it shows. It does not say which holds cover a cell, so an open hold is no reason to
 * leave one out: the operator may close that one, and know nothing of another.
 */
final class GapTables {
  /** How many grants and apps the tables show as revoked, and as held or perhaps barred. */
  record Result(
      boolean dryRun, long grantsRevoked, long grantsHeld, long appsRevoked, long appsHeld) {
    String describe() {
      return "By the tables, this %s %,d grants and %,d apps, and %s %,d grants and %,d apps."
          .formatted(
              dryRun ? "would revoke" : "revoked",
              grantsRevoked,
              appsRevoked,
              dryRun ? "hold" : "held",
              grantsHeld,
              appsHeld);
    }
  }

  /** Beyond this the whole patient is held, since the log limits the holds of each. */
  private static final int MOST_HOLDS_OF_A_PATIENT = 200;

  private static final String OF_AN_APP = "it was held, or revoked and perhaps barred, in the gap";

  private final RecoveredGrants grants;
  private final EarlierRuns earlierRuns;
  private final List<LostTable> tables = new ArrayList<>();

  /**
   * Those at an earlier position. One that shows more is from a log that went back and parted from
   * it, where a number may have meant another grant. So it can only cause a hold.
   */
  private final List<LostTable> older = new ArrayList<>();

  private final List<Long> lost;
  private final boolean dryRun;
  private final Consumer<Object> notes;
  private long grantsRevoked;
  private long grantsHeld;
  private long appsHeld;
  private boolean endedSomeTwice;

  /** Checks every file before anything is sent. */
  GapTables(
      FencelineClient client,
      Recovered state,
      List<Path> files,
      boolean dryRun,
      Consumer<Object> notes)
      throws IOException {
    this.grants = new RecoveredGrants(client, state);
    this.earlierRuns = grants.earlierRuns();
    this.dryRun = dryRun;
    this.notes = notes;
    lost = state.lostClusters().stream().map(HexFormat::fromHexDigitsToLong).toList();
    long present =
        HexFormat.fromHexDigitsToLong(await(client.receipt(state.recovery().id())).cluster());
    for (Path file : files) {
      LostTable table = LostTable.read(file);
      if (table.cluster() == present) {
        notes.accept(file + " is of the recovered log itself, so it adds nothing");
        continue;
      }
      if (table.isCutShort()) {
        notes.accept(file + " is cut short or damaged after receipt " + table.position());
      }
      if (table.follows(lost.getLast(), state.keptThrough())) {
        keepIfFurthest(tables, table);
      } else if (table.cluster() == lost.getLast()) {
        notes.accept(file + " is older than the recovered state, so it can only cause holds");
        keepIfFurthest(older, table);
      } else if (lost.contains(table.cluster())) {
        notes.accept(file + " is of a log that was lost earlier, and counts for that log's grants");
        keepIfFurthest(tables, table);
      } else {
        throw new IllegalArgumentException(
            "nothing was sent: "
                + file
                + " is of another history than the recovered state; leave it out");
      }
    }
  }

  /** A table holds all that the earlier ones of its log do, so thousands need the room of one. */
  private static void keepIfFurthest(List<LostTable> tables, LostTable table) {
    tables.removeIf(table::includes);
    if (tables.stream().noneMatch(kept -> kept.includes(table))) {
      tables.add(table);
    }
  }

  Result apply() {
    List<Shown> endedApps = new ArrayList<>();
    if (!tables.isEmpty() || !older.isEmpty()) {
      for (Recovered.Page page : grants.pages(false)) {
        applyToGrants(page.grants(), Objects.requireNonNullElse(page.ended(), List.of()));
        endedApps.addAll(holdApps(page.apps()));
        catchUpEpochs(page);
      }
    }
    // Those grants are listed as ended only now.
    if (endedSomeTwice) {
      grants.pages(false).forEach(this::catchUpEpochs);
    }
    // Last, when they end nothing. An app's count would overtake tickets from the gap.
    List<Shown> left =
        endedApps.stream()
            .filter(app ->
                !earlierRuns.revokedAfterHold(
                    app.target(), grants.caseReference(), app.reason(OF_AN_APP)))
            .toList();
    long appsRevoked =
        (long) endedApps.size() - left.size() + (dryRun ? left.size() : grants.revokeEmptied(left));
    return new Result(dryRun, grantsRevoked, grantsHeld, appsRevoked, appsHeld);
  }

  /**
   * The gap may have given an ended grant again, and revoked it again. Each such revoke is
   * repeated, or a late request from between the two would name the grant's present epoch.
   */
  private void catchUpEpochs(Recovered.Page page) {
    if (dryRun || page.ended() == null) {
      return;
    }
    List<Shown> missed = new ArrayList<>();
    List<LostTable> ofLastLog = tablesFrom(lost.size() - 1);
    for (Recovered.Ended grant : page.ended()) {
      int shown =
          ofLastLog.stream()
              .mapToInt(table -> CellValues.count(table.ofGrant(grant.number())))
              .max()
              .orElse(0);
      for (int count = Objects.requireNonNullElse(grant.revokes(), shown); count < shown; count++) {
        missed.add(new Shown(grant.target(), "gap-%x-epoch-%x".formatted(lost.getLast(), count)));
      }
    }
    var _ = grants.revokeEmptied(missed);
  }

  /** Returns those whose counts have risen. */
  private List<Shown> holdApps(List<Recovered.App> apps) {
    Map<Target, Shown> ended = new LinkedHashMap<>();
    List<Shown> suspect = new ArrayList<>();
    for (Recovered.App app : apps) {
      for (LostTable table : tablesFrom(app.generation())) {
        int cell = table.ofApp(app.number());
        Shown shown = shown(Targets.app(app.name()), table, cell);
        boolean counted = CellValues.count(cell) > app.revokes();
        if (counted) {
          ended.put(shown.target(), shown);
        }
        if (counted || isHeldOrMarked(app, table)) {
          suspect.add(shown);
        }
      }
      for (LostTable table : older) {
        if (CellValues.count(table.ofApp(app.number())) > app.revokes()) {
          suspect.add(shown(Targets.app(app.name()), table, table.ofApp(app.number())));
        }
      }
    }
    Set<Target> held = hold(suspect, OF_AN_APP);
    for (Target app : held) {
      notes.accept(
          Printable.of(
              "app '%s' was revoked or held in the gap, so it is to be held in case %s; lift that if it was not barred or held"
                  .formatted(app.app(), grants.caseReference())));
    }
    appsHeld += held.size();
    return List.copyOf(ended.values());
  }

  /** A log that was itself recovered shows some revokes of apps in the turns alone. */
  private boolean isHeldOrMarked(Recovered.App app, LostTable table) {
    int cell = table.ofApp(app.number());
    int marked = CarriedCells.markedAsRevoked(app.cell(), lost.size() - 1);
    return CellValues.count(cell) == app.revokes()
        && (CellValues.isHeld(cell)
            || (table.generation() > 0 && CellValues.turns(cell) >= CellValues.turns(marked)));
  }

  private void applyToGrants(List<Recovered.Item> listed, List<Recovered.Ended> ended) {
    List<Recovered.Item> revoked = new ArrayList<>();
    ListMultimap<String, Shown> heldByPatient = LinkedListMultimap.create();
    for (Recovered.Item grant : listed) {
      Ticket ticket = Ticket.parse(requireNonNull(grant.ticket()));
      List<LostTable> knowing = tablesFrom(Iterables.indexOf(lost, ticket::isOf));
      if (knowing.stream().anyMatch(table -> stamp(table, ticket) > ticket.stamp())) {
        revoked.add(grant);
        endedSomeTwice |=
            knowing.stream().anyMatch(table -> stamp(table, ticket) > ticket.stamp() + 1);
      }
      for (LostTable table : knowing) {
        int cell = table.ofGrant(ticket.grant());
        if (CellValues.isHeld(cell) && stamp(table, ticket) >= ticket.stamp()) {
          heldByPatient.put(grant.target().patient(), shown(grant.target(), table, cell));
        }
      }
      for (LostTable table : older) {
        if (stamp(table, ticket) > ticket.stamp()) {
          heldByPatient.put(
              grant.target().patient(),
              shown(grant.target(), table, table.ofGrant(ticket.grant())));
        }
      }
    }
    // The gap may have given such a grant again, and the hold must meet it when it is given anew.
    for (LostTable table : tablesFrom(lost.size() - 1)) {
      for (Recovered.Ended grant : ended) {
        int cell = table.ofGrant(grant.number());
        if (CellValues.isHeld(cell)) {
          heldByPatient.put(grant.target().patient(), shown(grant.target(), table, cell));
        }
      }
    }
    grantsRevoked += dryRun ? revoked.size() : grants.revoke(revoked);

    List<Shown> asked = new ArrayList<>();
    heldByPatient.asMap().forEach((patient, shown) -> asked.addAll(fewHolds(patient, shown)));
    Set<Target> held = hold(asked, "it was held in the gap");
    grantsHeld +=
        heldByPatient.values().stream()
            .map(Shown::target)
            .distinct()
            .filter(
                grant -> held.contains(grant) || held.contains(Targets.patient(grant.patient())))
            .count();
  }

  private static Collection<Shown> fewHolds(String patient, Collection<Shown> ofGrants) {
    if (ofGrants.size() <= MOST_HOLDS_OF_A_PATIENT) {
      return ofGrants;
    }
    // A grant is listed elsewhere once it has ended.
    List<String> sorted = ofGrants.stream().map(Shown::toString).sorted().toList();
    HashCode all = Hashing.murmur3_128().hashString(sorted.toString(), UTF_8);
    return List.of(new Shown(Targets.patient(patient), "gap-" + all));
  }

  /** Returns the targets that are held, and names the others. */
  private Set<Target> hold(List<Shown> shown, String reason) {
    List<Shown> open = dryRun ? shown : grants.hold(shown, reason, earlierRuns);
    Set<Target> held = new LinkedHashSet<>(Lists.transform(open, Shown::target));
    shown.stream()
        .map(Shown::target)
        .distinct()
        .filter(target -> !held.contains(target))
        .forEach(target ->
            notes.accept(
                Printable.of(
                    "patient '%s', app '%s', scope '%s' is not held again, since an earlier run held it on the same evidence"
                        .formatted(target.patient(), target.app(), target.scope()))));
    return held;
  }

  private static Shown shown(Target target, LostTable table, int cell) {
    return new Shown(target, "gap-%x-%x".formatted(table.cluster(), cell));
  }

  private static long stamp(LostTable table, Ticket ticket) {
    return (long) CellValues.count(table.ofGrant(ticket.grant()))
        + CellValues.count(table.ofApp(ticket.app()));
  }

  /** An earlier log may have given the numbers of this generation to others. */
  private List<LostTable> tablesFrom(int generation) {
    List<Long> earlier = lost.subList(0, Math.max(0, generation));
    return tables.stream().filter(table -> !earlier.contains(table.cluster())).toList();
  }
}
