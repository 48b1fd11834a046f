package io.fenceline.log.ledger;

import io.fenceline.base.Texts;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.AppRow;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The apps that have numbers. There are few enough to keep in memory. */
public final class Apps {
  private final Rows rows;
  private final TicketMaker stamps;
  private final List<App> byNumber = new ArrayList<>();
  private final Map<String, List<App>> byCanonicalName = new ConcurrentHashMap<>();
  private final Set<App> changed = new LinkedHashSet<>();
  private int granted;
  private int liveGrants;

  Apps(Rows rows, TicketMaker stamps) {
    this.stamps = stamps;
    this.rows = rows;
    rows.scan(Rows.APP, AppRow.parser(), this::remember);
  }

  public int count() {
    return byNumber.size();
  }

  /** The app's cell in the epoch table. */
  public int revokes(int number) {
    return get(number).cell;
  }

  /** Over all apps. */
  public int liveGrants() {
    return liveGrants;
  }

  /** How many more can be granted anything. A number is never freed, since cells only rise. */
  public int room() {
    return Math.min(Limits.APPS - granted, Limits.APP_NUMBERS - count());
  }

  public boolean isNumbered(String canonicalName) {
    return byCanonicalName.containsKey(canonicalName);
  }

  /**
   * The apps that one token has named since some time.
   *
   * @param room what was left before the first of them
   */
  public record Named(int count, long firstMicros, int room) {}

  public Optional<Named> namedBy(String token, long sinceMicros) {
    int count = 0;
    App first = null;
    for (App app : byNumber.reversed()) {
      if (app.namedMicros != 0 && app.namedMicros <= sinceMicros) {
        break;
      }
      if (app.namedMicros != 0 && app.namer.equals(token)) {
        count++;
        first = app;
      }
    }
    return first == null
        ? Optional.empty()
        : Optional.of(new Named(count, first.namedMicros, room() + count() - first.number));
  }

  /** Notes who has named the apps from this number on, which the present entry has added. */
  void noteNamer(int firstNumber, String token, long micros) {
    for (App app : byNumber.subList(token.isEmpty() ? count() : firstNumber, count())) {
      app.namer = token.intern();
      app.namedMicros = micros;
      changed.add(app);
    }
  }

  /** How many have been granted anything. */
  int granted() {
    return granted;
  }

  /** How often it has been revoked as a whole. */
  int wholeRevokes(App app) {
    return app.base + app.uncounted + stamps.revokes(app.cell);
  }

  App get(int number) {
    return byNumber.get(number);
  }

  /**
   * The app with this canonical name, if it has a number. Entries of version 1 numbered each
   * spelling of a name, so there may be several. Any thread may call.
   */
  List<App> named(String canonicalName) {
    return byCanonicalName.getOrDefault(canonicalName, List.of());
  }

  App add(String name, int earlierRevokes) {
    App app =
        remember(
            AppRow.newBuilder().setName(name).setNumber(count()).setBase(earlierRevokes).build());
    changed.add(app);
    return app;
  }

  void markGranted(App app) {
    if (!app.granted) {
      app.granted = true;
      granted++;
      changed.add(app);
    }
  }

  void addLiveGrants(App app, int change) {
    if (change != 0) {
      app.liveGrants += change;
      liveGrants += change;
      changed.add(app);
    }
  }

  /** Counts a revoke of the whole app, and returns how many live grants that ends. */
  int revoke(App app) {
    int ended = app.liveGrants;
    addLiveGrants(app, -ended);
    setCell(app, stamps.raised(app.cell));
    return ended;
  }

  /** Counts a revoke in the row of an app that has no live grant, and gives it this cell. */
  void revokeInRow(App app, int cell) {
    app.uncounted = TicketMaker.oneMore(app.uncounted);
    setCell(app, cell);
  }

  void noteRecovered(App app) {
    app.recoveredCell = app.cell;
    changed.add(app);
  }

  void setCell(App app, int cell) {
    app.cell = cell;
    changed.add(app);
  }

  void endAllGrants() {
    byNumber.forEach(app -> addLiveGrants(app, -app.liveGrants));
  }

  /** Adds the apps that have changed to the entry's rows. */
  void write() {
    // Clearing the set would cost as much as the most that it has ever held.
    for (var each = changed.iterator(); each.hasNext(); each.remove()) {
      App app = each.next();
      rows.put(Rows.key(Rows.APP, app.number), app.row());
    }
  }

  private App remember(AppRow row) {
    App app = new App(row);
    byNumber.add(app);
    byCanonicalName.merge(
        Texts.canonical(app.name),
        List.of(app),
        (known, added) -> Stream.concat(known.stream(), added.stream()).toList());
    granted += app.granted ? 1 : 0;
    liveGrants += app.liveGrants;
    return app;
  }
}
