package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.AppRow;

/** An app that has a number, and so a cell in the epoch table. Only {@link Apps} changes it. */
final class App {
  final String name;
  final int number;

  /** Its revokes from before it had a number. */
  final int base;

  int cell;
  boolean granted;
  int liveGrants;

  App(AppRow row) {
    name = row.getName();
    number = row.getNumber();
    base = row.getBase();
    cell = row.getRevokes();
    granted = row.getGranted();
    liveGrants = row.getLiveGrants();
  }

  AppRow row() {
    return AppRow.newBuilder()
        .setName(name)
        .setNumber(number)
        .setBase(base)
        .setRevokes(cell)
        .setGranted(granted)
        .setLiveGrants(liveGrants)
        .build();
  }
}
