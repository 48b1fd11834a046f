package io.fenceline.history;

import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Joined;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * An endless stream of events from a fleet of 4,000, at 667 revokes a second of simulated time. The
 * patients are random UUIDs and the times have jitter, so that compression gets no unfair help.
 */
final class Storm {
  /** Who is fenced in the seals. */
  enum Trouble {
    NONE,
    /** 40 of 4,000 on 16 hosts, with a new victim every 50 ms, and 8 restarts each 6 s. */
    CHURN,
    /** As churn, with a table for each component and 4,000 expired; one differs in every seal. */
    EXPIRED_TABLES
  }

  static final int FLEET = 4_000;

  private final SplittableRandom random = new SplittableRandom(7);
  private final Trouble trouble;
  private final List<Event> events = new ArrayList<>(new Script().events);
  private final int[] components = new int[FLEET];
  private final int[] victims = new int[40];
  private final List<Integer> expired = new ArrayList<>();
  private long nowMicros = Script.START_MICROS;
  private long nextVictimMicros = nowMicros;
  private long nextRestartMicros = nowMicros;
  private long version;
  private int lastComponent;
  private long event = 1;
  private long position;

  Storm(Trouble trouble) {
    this.trouble = trouble;
    IntStream.range(0, FLEET).forEach(this::start);
    Arrays.setAll(victims, _ -> random.nextInt(FLEET));
    if (trouble == Trouble.EXPIRED_TABLES) {
      IntStream.range(0, FLEET).forEach(slot -> expired.add(table(slot)));
    }
  }

  /** The events of one more revoke, and of its seal. */
  List<Event> next() {
    nowMicros += random.nextInt(3_000);
    for (;
        trouble != Trouble.NONE && nextRestartMicros <= nowMicros;
        nextRestartMicros += 750_000) {
      start(random.nextInt(FLEET));
    }
    for (; nextVictimMicros <= nowMicros; nextVictimMicros += 50_000) {
      victims[random.nextInt(victims.length)] = random.nextInt(FLEET);
    }
    revoke();
    seal();
    List<Event> made = List.copyOf(events);
    events.clear();
    return made;
  }

  private void revoke() {
    Revoked.Builder request =
        Revoked.newBuilder()
            .setFirst(position + 1)
            .setRequester("patient-portal")
            .setRequested(moment(-2_000))
            .setAccepted(moment(0))
            .setRegistryVersion(version);
    request.addItems(
        Script.item(
            new Target(
                new UUID(random.nextLong(), random.nextLong()).toString(),
                "app-" + random.nextInt(1_000),
                "scope-" + random.nextInt(8))));
    position++;
    add(Event.newBuilder().setRevoked(request));
  }

  private void seal() {
    Seal.Builder seal = Script.range(position, position);
    if (trouble != Trouble.NONE) {
      Arrays.stream(victims)
          .forEach(slot -> seal.addFenced(Script.fence(components[slot], 0, Cause.BARRED)));
    }
    if (!expired.isEmpty()) {
      expired.set(random.nextInt(FLEET), table(random.nextInt(FLEET)) + random.nextInt(2));
    }
    add(
        Event.newBuilder()
            .setSealed(
                Sealed.newBuilder()
                    .setAt(moment(8_000))
                    .addSeals(seal.addAllExpiredTables(expired))));
  }

  private void start(int slot) {
    int table = table(slot);
    RegistryChanged.Builder change =
        RegistryChanged.newBuilder().setTable(table).setHost("host-" + table);
    if (components[slot] != 0) {
      add(
          Event.newBuilder()
              .setRegistryChanged(change.clone().setVersion(++version).addLeft(components[slot])));
    }
    components[slot] = ++lastComponent;
    change.addJoined(
        Joined.newBuilder()
            .setComponent(lastComponent)
            .setInfo(
                ComponentInfo.newBuilder()
                    .setName("export-worker-" + slot)
                    .setKind("exporter")
                    .setOwner("team-" + slot % 30)
                    .setEnforcement("kernel-timer")));
    add(Event.newBuilder().setRegistryChanged(change.setVersion(++version)));
  }

  /** Tables are numbered with irregular gaps, as they are after many reboots. */
  private int table(int slot) {
    return trouble == Trouble.EXPIRED_TABLES
        ? 1 + slot * 16 + new SplittableRandom(slot).nextInt(14)
        : 1 + slot % 16;
  }

  private io.fenceline.protocol.pb.Moment moment(long offsetMicros) {
    long latest = nowMicros + offsetMicros + random.nextInt(1_000);
    return Script.moment(latest).toBuilder()
        .setEarliestMicros(latest - 200 - random.nextInt(500))
        .build();
  }

  private void add(Event.Builder next) {
    events.add(next.setNumber(++event).build());
  }
}
