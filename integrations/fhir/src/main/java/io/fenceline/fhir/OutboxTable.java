package io.fenceline.fhir;

import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.EntityTransaction;
import jakarta.persistence.PersistenceException;
import jakarta.persistence.Query;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * Texts of any length by id, in a table of HAPI's database. It uses only what all of HAPI's
 * databases have in common, and so keeps a text in parts.
 */
final class OutboxTable {
  /** Hibernate puts its default schema there. */
  private static final String NAME = "{h-schema}FENCELINE_OUTBOX";

  private static final int PART_LENGTH = 4_000;
  private static final int WAIT_MILLIS = 2_000;
  private static final String COLUMNS =
      "(WRITE_ID VARCHAR(36) NOT NULL, PART_NO INTEGER NOT NULL, CONTENT VARCHAR(4000) NOT NULL,"
          + " PRIMARY KEY (WRITE_ID, PART_NO))";

  static final String REMEDY =
      "run CREATE TABLE FENCELINE_OUTBOX "
          + COLUMNS
          + " in HAPI's database unless it is there, let HAPI's user select, insert and delete in it";

  /** A row that is no entry, and whose content tells this database from any other. */
  private static final String NAME_ROW = "(database)";

  private static final int NAME_PART = -1;

  final EntityManagerFactory database;
  final String databaseId;

  /** Creates the table unless it is there. */
  OutboxTable(EntityManagerFactory database) {
    this.database = database;
    try {
      read();
    } catch (PersistenceException missing) {
      create();
    }
    databaseId = readId().orElseGet(this::makeId);
  }

  private Optional<String> readId() {
    return inOwnTransaction(entities -> read(entities, NAME_ROW));
  }

  private String makeId() {
    String id = UUID.randomUUID().toString();
    try {
      inOwnTransaction(entities -> insert(entities, NAME_ROW, NAME_PART, id).executeUpdate());
      return id;
    } catch (PersistenceException taken) {
      return readId().orElseThrow(() -> taken);
    }
  }

  /** One text, as that transaction sees it. */
  Optional<String> read(EntityManager transaction, String id) {
    String sql = "SELECT CONTENT FROM " + NAME + " WHERE WRITE_ID = ?1 ORDER BY PART_NO";
    List<?> parts = transaction.createNativeQuery(sql).setParameter(1, id).getResultList();
    return parts.stream().map(String.class::cast).reduce(String::concat);
  }

  Map<String, String> read() {
    String sql =
        "SELECT WRITE_ID, CONTENT FROM " + NAME + " WHERE PART_NO >= 0 ORDER BY WRITE_ID, PART_NO";
    List<?> rows = inOwnTransaction(entities -> entities.createNativeQuery(sql).getResultList());
    Map<String, String> texts = new HashMap<>();
    for (Object row : rows) {
      Object[] columns = (Object[]) row;
      texts.merge((String) columns[0], (String) columns[1], String::concat);
    }
    return texts;
  }

  /**
   * Throws unless the id is missing, and no transaction that has added it can still commit. The
   * database makes a second insert of a key wait for the outcome of the first. That wait is cut
   * short, since the database may keep a transaction open for hours after its client has lost it.
   */
  void requireSettledAndAbsent(String id) {
    inOwnTransaction(entities -> {
      insert(entities, id, 0, "?")
          .setHint("jakarta.persistence.query.timeout", WAIT_MILLIS)
          .executeUpdate();
      return remove(entities, id);
    });
  }

  void add(EntityManager transaction, String id, String text) {
    for (int from = 0; from < text.length(); from += PART_LENGTH) {
      String part = text.substring(from, Math.min(from + PART_LENGTH, text.length()));
      insert(transaction, id, from / PART_LENGTH, part).executeUpdate();
    }
  }

  private static Query insert(EntityManager transaction, String id, int number, String part) {
    return transaction
        .createNativeQuery(
            "INSERT INTO " + NAME + " (WRITE_ID, PART_NO, CONTENT) VALUES (?1, ?2, ?3)")
        .setParameter(1, id)
        .setParameter(2, number)
        .setParameter(3, part);
  }

  /** In the order of their ids, so that two servers do not lock each other out. */
  void remove(Collection<String> ids) {
    inOwnTransaction(entities -> ids.stream().sorted().mapToInt(id -> remove(entities, id)).sum());
  }

  private static int remove(EntityManager transaction, String id) {
    return transaction
        .createNativeQuery("DELETE FROM " + NAME + " WHERE WRITE_ID = ?1")
        .setParameter(1, id)
        .executeUpdate();
  }

  private void create() {
    String sql = "CREATE TABLE " + NAME + " " + COLUMNS;
    try {
      inOwnTransaction(entities -> entities.createNativeQuery(sql).executeUpdate());
    } catch (PersistenceException refused) {
      try {
        // Another server may have been starting too.
        read();
      } catch (PersistenceException stillMissing) {
        throw new IllegalStateException(
            "cannot read or create the outbox's table; " + REMEDY, refused);
      }
    }
  }

  <T> T inOwnTransaction(Function<EntityManager, T> work) {
    try (EntityManager entities = database.createEntityManager()) {
      EntityTransaction transaction = entities.getTransaction();
      transaction.begin();
      try {
        T result = work.apply(entities);
        transaction.commit();
        return result;
      } finally {
        if (transaction.isActive()) {
          transaction.rollback();
        }
      }
    }
  }
}
