package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.AppRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Every app's number and revokes. There are few enough to keep in memory. */
public final class Apps {
  private final Rows rows;
  private final List<AppRow> byNumber = new ArrayList<>();
  private final Map<String, AppRow> byName = new ConcurrentHashMap<>();

  Apps(Rows rows) {
    this.rows = rows;
    rows.scan(Rows.APP, AppRow.parser(), this::remember);
  }

  public int count() {
    return byNumber.size();
  }

  /** The app's cell in the epoch table. */
  public int revokes(int number) {
    return byNumber.get(number).getRevokes();
  }

  /** Any thread may call. */
  @Nullable AppRow find(String name) {
    return byName.get(name);
  }

  AppRow findOrAdd(String name) {
    AppRow app = byName.get(name);
    return app != null ? app : put(AppRow.newBuilder().setName(name).setNumber(count()));
  }

  AppRow put(AppRow.Builder changed) {
    AppRow app = changed.build();
    rows.put(Rows.key(Rows.APP, app.getNumber()), app);
    remember(app);
    return app;
  }

  private void remember(AppRow app) {
    if (byName.put(app.getName(), app) == null) {
      byNumber.add(app);
    } else {
      byNumber.set(app.getNumber(), app);
    }
  }
}
