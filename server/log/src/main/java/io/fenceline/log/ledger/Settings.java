package io.fenceline.log.ledger;

import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.SettingRequest;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The cluster's replicated settings, such as withdrawals. All are kept in memory. */
final class Settings {
  /** Older entries have a limit, as the releases that wrote them did. */
  private static final int FIRST_VERSION_WITHOUT_LIMIT = 5;

  private static final int FIRST_VERSION_OF_REVISIONS = 9;

  private final Rows rows;
  private final Map<String, String> values = new ConcurrentHashMap<>();
  private final AtomicInteger withdrawals = new AtomicInteger();

  private volatile Map<String, String> view = Collections.unmodifiableMap(values);

  Settings(Rows rows) {
    this.rows = rows;
    rows.scan(Rows.SETTING, SettingRequest.parser(), s -> values.put(s.getKey(), s.getValue()));
    withdrawals.set((int) values.keySet().stream().filter(Settings::isWithdrawal).count());
  }

  private static boolean isWithdrawal(String key) {
    return key.startsWith(Ledger.WITHDRAWN);
  }

  int withdrawals() {
    return withdrawals.get();
  }

  /** A live view that any thread may read. It is another object after each change. */
  Map<String, String> view() {
    return view;
  }

  void remove(String key) {
    boolean had = values.remove(key) != null;
    withdrawals.addAndGet(had && isWithdrawal(key) ? -1 : 0);
    rows.delete(Rows.key(Rows.SETTING, key));
  }

  private boolean isOvertaken(SettingRequest setting) {
    String present = values.getOrDefault(setting.getKey(), "");
    String expected = setting.getReplaces();
    return setting.hasReplaces()
        && !(expected.isEmpty() ? present.isEmpty() : present.startsWith(expected));
  }

  /** An empty value removes the setting. */
  void set(SettingRequest setting, int entryVersion) throws Rejected {
    byte[] key = Rows.key(Rows.SETTING, setting.getKey());
    if (setting.getIfAbsent() && values.containsKey(setting.getKey())) {
      return;
    }
    if (entryVersion >= FIRST_VERSION_OF_REVISIONS && isOvertaken(setting)) {
      throw new Rejected(
          Rejection.Kind.KIND_OVERLOADED,
          "nothing was done, since another change of that setting came first; send it again");
    }
    if (setting.getValue().isEmpty()) {
      remove(setting.getKey());
    } else if (values.containsKey(setting.getKey())
        || entryVersion >= FIRST_VERSION_WITHOUT_LIMIT
        || values.size() < Limits.SETTINGS) {
      boolean had = values.put(setting.getKey(), setting.getValue()) != null;
      withdrawals.addAndGet(!had && isWithdrawal(setting.getKey()) ? 1 : 0);
      rows.put(key, setting);
    } else {
      throw new Rejected(
          Rejection.Kind.KIND_INVALID, "there are " + Limits.SETTINGS + " settings, the limit");
    }
    view = Collections.unmodifiableMap(values);
  }
}
