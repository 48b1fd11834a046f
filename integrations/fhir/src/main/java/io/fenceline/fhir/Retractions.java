package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.util.List;
import java.util.Map;

/**
 * What undoes each write that revokes before it is stored, since it can hold nothing. It is in the
 * log before that write is, so any server can take back the write of one that has stopped.
 */
final class Retractions {
  record Noted(String database, List<Retraction> oldestFirst) {}

  private final Notes<Noted> notes;

  Retractions(FencelineClient client) {
    notes = new Notes<>(client, "Retractions/", Noted.class);
  }

  /** If there is no room, only the write's own server can take it back. */
  void note(OpenWrite.Name write, List<Retraction> oldestFirst) {
    var unused =
        notes.change(write.id(), write.id(), old -> new Noted(write.database(), oldestFirst));
  }

  List<String> writesOn(String database) {
    return notes.all().entrySet().stream()
        .filter(one -> one.getValue().database.equals(database))
        .map(Map.Entry::getKey)
        .toList();
  }

  List<Retraction> of(String write) {
    Noted noted = notes.near(write).get(write);
    return noted == null ? List.of() : noted.oldestFirst;
  }

  void drop(String write) {
    notes.remove(write, write);
  }
}
