package io.fenceline.fhir;

import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.fhir.RecordStore.Stored;
import java.time.ZoneId;
import java.util.List;

/**
 * The time zone in which all of a cluster's readers take a Consent's dates that have no time. It is
 * that of the first process that needed one, so that no grant's end depends on who loads it.
 */
public final class SharedZone {
  private SharedZone() {}

  /** What {@link #settle} would give. It changes nothing. */
  public static ZoneId of(FencelineClient client) {
    String name = read(client).value();
    return name.isEmpty() ? ZoneId.systemDefault() : ZoneId.of(name);
  }

  /** Gives the cluster this process's zone if it has none, and returns the one that it has. */
  public static ZoneId settle(FencelineClient client) {
    Stored<String> stored = read(client);
    if (!stored.value().isEmpty()) {
      return ZoneId.of(stored.value());
    }
    store(client).write(List.of(RecordStore.update(stored, ZoneId.systemDefault().getId())));
    return of(client);
  }

  private static Stored<String> read(FencelineClient client) {
    return store(client).read(List.of(ConsentRecord.ZONE)).get(0);
  }

  private static RecordStore<String> store(FencelineClient client) {
    return new RecordStore<>(client, "", String.class, "");
  }
}
