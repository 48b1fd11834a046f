package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.AppRow;
import org.jspecify.annotations.Nullable;

/** An app that has a number, and so a cell in the epoch table. Only {@link Apps} changes it. */
final class App {
  final String name;
  final int number;

  /** Its revokes from before it had a number. */
  final int base;

  int cell;
  boolean granted;
  int liveGrants;

  /** Its revokes that its cell does not count, since a recovery had pinned that. */
  int uncounted;

  /** Its cell as the last recovery found it. Release 0.5.0 did not record that. */
  @Nullable Integer recoveredCell;

  /** The token whose grant gave it its number, and when. They are empty and 0 if none is known. */
  String namer;

  long namedMicros;

  App(AppRow row) {
    namer = row.getNamer().intern();
    namedMicros = row.getNamedMicros();
    name = row.getName();
    number = row.getNumber();
    base = row.getBase();
    cell = row.getRevokes();
    granted = row.getGranted();
    liveGrants = row.getLiveGrants();
    uncounted = row.getUncounted();
    recoveredCell = row.hasRecoveredCell() ? row.getRecoveredCell() : null;
  }

  AppRow row() {
    AppRow.Builder row = AppRow.newBuilder();
    if (recoveredCell != null) {
      row.setRecoveredCell(recoveredCell);
    }
    return row.setName(name)
        .setNumber(number)
        .setBase(base)
        .setRevokes(cell)
        .setGranted(granted)
        .setLiveGrants(liveGrants)
        .setUncounted(uncounted)
        .setNamer(namer)
        .setNamedMicros(namedMicros)
        .build();
  }
}
