package io.fenceline.cli.grants;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.CellValues;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Recovered;
import io.fenceline.client.Targets;
import io.fenceline.protocol.LostTable;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies what surviving hosts' tables show of a recovery's gap. A count that has risen proves a
 * revoke. A table does not show a bar, so an app that was revoked in the gap is held as well.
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

  private final RecoveredGrants grants;
  private final List<LostTable> tables = new ArrayList<>();
  private final boolean dryRun;
  private final Consumer<Object> notes;
  private long grantsRevoked;
  private long grantsHeld;
  private long appsRevoked;
  private long appsHeld;

  /** Checks every file before anything is sent. */
  GapTables(
      FencelineClient client,
      Recovered state,
      List<Path> files,
      boolean dryRun,
      Consumer<Object> notes)
      throws IOException {
    this.grants = new RecoveredGrants(client, state);
    this.dryRun = dryRun;
    this.notes = notes;
    long lost = HexFormat.fromHexDigitsToLong(state.lostClusters().getLast());
    for (Path file : files) {
      LostTable table = LostTable.read(file);
      if (table.isCutShort()) {
        notes.accept(file + " is cut short or damaged after receipt " + table.position());
      }
      if (table.follows(lost, state.keptThrough())) {
        keepIfFurthest(table);
      } else if (table.cluster() == lost) {
        notes.accept(file + " is older than the recovered state, so it adds nothing");
      } else {
        throw new IllegalArgumentException(
            "nothing was sent: " + file + " is of another history than the recovered state");
      }
    }
  }

  /** A table holds all that the earlier ones of its log do, so thousands need the room of one. */
  private void keepIfFurthest(LostTable table) {
    tables.removeIf(table::includes);
    if (tables.stream().noneMatch(kept -> kept.includes(table))) {
      tables.add(table);
    }
  }

  Result apply() {
    if (!tables.isEmpty()) {
      for (Recovered.Page page : grants.pages(false)) {
        applyToApps(page.apps());
        applyToGrants(page.grants());
      }
    }
    return new Result(dryRun, grantsRevoked, grantsHeld, appsRevoked, appsHeld);
  }

  private void applyToApps(List<Recovered.App> apps) {
    List<Target> revoked = new ArrayList<>();
    List<Target> held = new ArrayList<>();
    for (Recovered.App app : apps) {
      boolean ended = any(table -> CellValues.count(table.ofApp(app.number())) > app.revokes());
      if (ended && !grants.state().open()) {
        revoked.add(Targets.app(app.name()));
      }
      if (!app.held() && (ended || any(table -> CellValues.isHeld(table.ofApp(app.number()))))) {
        held.add(Targets.app(app.name()));
        notes.accept(
            Printable.of(
                "app '%s' was revoked or held in the gap, so it is to be held in case %s; lift that if it was not barred or held"
                    .formatted(app.name(), grants.caseReference())));
      }
    }
    // The revoke takes an app off the list, so a second run could not make up for a missing hold.
    if (!dryRun) {
      grants.hold(held, "it was held, or revoked and perhaps barred, in the gap");
      grants.revokeWhole(revoked);
    }
    appsHeld += held.size();
    appsRevoked += revoked.size();
  }

  private void applyToGrants(List<Recovered.Item> listed) {
    List<Recovered.Item> revoked = new ArrayList<>();
    List<Target> held = new ArrayList<>();
    for (Recovered.Item grant : listed) {
      Ticket ticket = Ticket.parse(requireNonNull(grant.ticket()));
      if (any(table -> stamp(table, ticket) > ticket.stamp())) {
        revoked.add(grant);
      } else if (!grant.held() && any(table -> CellValues.isHeld(table.ofGrant(ticket.grant())))) {
        held.add(grant.target());
      }
    }
    if (!dryRun) {
      grants.hold(held, "it was held in the gap");
      grants.revoke(revoked);
    }
    grantsHeld += held.size();
    grantsRevoked += revoked.size();
  }

  private static long stamp(LostTable table, Ticket ticket) {
    return (long) CellValues.count(table.ofGrant(ticket.grant()))
        + CellValues.count(table.ofApp(ticket.app()));
  }

  private boolean any(Predicate<LostTable> shows) {
    return tables.stream().anyMatch(shows);
  }
}
