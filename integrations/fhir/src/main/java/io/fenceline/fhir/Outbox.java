package io.fenceline.fhir;

import static io.fenceline.fhir.Sweeps.attempt;

import io.fenceline.client.FencelineClient;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Makes the grants follow what became of each transaction that wrote Consents.
 *
 * <p>The log and HAPI's database do not commit together. So a transaction stores an entry with its
 * Consents, which exists if and only if it has committed. The entry stays until the log has taken
 * it. Its own request sends it first. If that fails, or its server stops, any server on the
 * database does. A transaction that has ended without its entry has its {@linkplain HeldWrites
 * holds lifted}. One of an earlier release may have to be {@linkplain Retractions retracted}.
 */
final class Outbox {

  private final FencelineClient client;
  private final OutboxTable table;
  private final HeldWrites held;
  private final Retractions retractions;

  /** The entries that the log has taken, until they are removed. */
  private final Set<String> sent = ConcurrentHashMap.newKeySet();

  /** The entries that the sweeping thread last saw. */
  private Set<String> lastSwept = Set.of();

  private Outbox(FencelineClient client, OutboxTable table) {
    this.client = client;
    this.table = table;
    held = new HeldWrites(client, table);
    retractions = new Retractions(client);
  }

  /** It works until the client or the database is closed. */
  static Outbox start(FencelineClient client, EntityManagerFactory database) {
    Outbox outbox = new Outbox(client, new OutboxTable(database));
    BooleanSupplier open = () -> !client.isClosed() && database.isOpen();
    Sweeps.start("fenceline-consent-outbox", open, outbox::sendAll);
    // It waits for transactions that the database still has open, which no grant must do.
    Sweeps.start("fenceline-consent-retractions", open, outbox::retractAll);
    Sweeps.startHoldingKeptDoubts(client, open);
    return outbox;
  }

  EntityManagerFactory database() {
    return table.database;
  }

  OpenWrite.Name add(EntityManager transaction, LateWrites writes) {
    String id = UUID.randomUUID().toString();
    table.add(transaction, id, RecordStore.encode(writes));
    return new OpenWrite.Name(id, table.databaseId);
  }

  /** Sends another transaction's entry now, if this one sees it, and says whether it did. */
  boolean sendIfCommitted(EntityManager transaction, String id) {
    Optional<String> text = table.read(transaction, id);
    text.ifPresent(committed -> send(id, committed));
    return text.isPresent();
  }

  /** For writes that were committed without an entry. */
  void addCommitted(LateWrites writes) {
    table.inOwnTransaction(transaction -> add(transaction, writes));
  }

  void sent(String id) {
    sent.add(id);
  }

  /** A commit that is reported as failed may have landed, or may yet. */
  void retractUnlessCommitted(WriteSet writes) {
    held.failed(writes.patients());
  }

  private void sendAll() {
    attempt("send what FENCELINE_OUTBOX holds", this::sendOverdue);
    attempt("remove what has been sent", this::removeSent);
  }

  private void retractAll() {
    held.sweep();
    attempt("look for writes to take back", () -> retractions.sweep(table));
  }

  /** An entry is left to its own request until the next sweep. */
  private void sendOverdue() {
    Map<String, String> entries = table.read();
    entries.forEach((id, text) -> {
      if (lastSwept.contains(id) && !sent.contains(id)) {
        attempt("send " + id, () -> send(id, text));
      }
    });
    lastSwept = Set.copyOf(entries.keySet());
  }

  private void send(String id, String text) {
    if (RecordStore.decode(text, LateWrites.class)
        .send(client, new OpenWrite.Name(id, table.databaseId))) {
      sent(id);
    }
  }

  private void removeSent() {
    List<String> ids = List.copyOf(sent);
    if (!ids.isEmpty()) {
      table.remove(ids);
      ids.forEach(sent::remove);
    }
  }
}
