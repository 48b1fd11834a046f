package io.fenceline.spring;

import io.fenceline.data.Ticketed;
import io.fenceline.encryption.EncryptedValues;
import io.fenceline.encryption.Unopened;
import jakarta.persistence.EntityManagerFactory;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.sql.DataSource;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.jdbc.ReturningWork;
import org.jspecify.annotations.Nullable;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** The values that a database holds in one {@link EncryptedColumn}. */
final class StoredColumn {
  private static final int PAGE = 500;
  private static final int UNKNOWN = -1;

  /** No id is longer than a page of its index. */
  private static final int LONGEST_ID = 8_192;

  private final EncryptedValues values;
  private final EntityManagerFactory entities;
  private final EncryptedColumn column;
  private final EntityDatabase database;
  private final String table;

  /** The length to which the database pads an id with spaces, or 0 if it pads none. */
  private volatile int idWidth = UNKNOWN;

  /** One value as it was read. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Found(StoredColumn column, Object id, byte[] stored) {
    byte[] context() {
      return column.contextOf(id, stored);
    }

    /** Stores the bytes in its place if it is unchanged, and returns 1 if so. */
    long replace(byte @Nullable [] fresh) {
      return column.replace(this, fresh);
    }
  }

  StoredColumn(EncryptedValues values, EntityManagerFactory entities, EncryptedColumn column) {
    this(
        values,
        entities,
        column,
        new EntityDatabase.Current(entities.unwrap(SessionFactory.class)),
        column.table());
  }

  private StoredColumn(
      EncryptedValues values,
      EntityManagerFactory entities,
      EncryptedColumn column,
      EntityDatabase database,
      String table) {
    this.table = table;
    this.values = values;
    this.entities = entities;
    this.column = column;
    this.database = database;
  }

  String name() {
    return column.name();
  }

  /** The same column in each database and schema. It throws if one is out of reach. */
  Collection<StoredColumn> everywhere(Collection<?> named) {
    Map<String, StoredColumn> found = new LinkedHashMap<>();
    Map<String, String> forbidden = new LinkedHashMap<>();
    for (EntityDatabase each : EntityDatabase.allOf(entities, named)) {
      List<ColumnTable> tables = ColumnTable.allIn(each, column);
      if (tables.isEmpty()) {
        throw new IllegalStateException("a database has no table " + table + " for " + name());
      }
      for (ColumnTable other : tables) {
        if (other.isReadable()) {
          found.putIfAbsent(other.identity(), in(each, other));
        } else {
          forbidden.put(other.identity(), other.name());
        }
      }
    }
    forbidden.keySet().removeAll(found.keySet());
    if (!forbidden.isEmpty()) {
      throw new IllegalStateException(
          "%s may hold values of %s, so a census needs USAGE on the schema and SELECT on the table"
              .formatted(String.join(", ", forbidden.values()), name()));
    }
    return found.values();
  }

  /** As {@link EntityDatabase#knownOf}. */
  List<EntityDatabase> knownDatabases(List<DataSource> pools) {
    return EntityDatabase.knownOf(entities, pools);
  }

  /** The same column in each schema where it can be changed, but for tables that have been met. */
  List<StoredColumn> writableIn(EntityDatabase other, Set<String> met) {
    List<StoredColumn> found = new ArrayList<>();
    for (ColumnTable each : ColumnTable.allIn(other, column)) {
      if (each.isReadable() && each.isWritable() && met.add(each.identity())) {
        found.add(in(other, each));
      } else if (each.otherRole() != null && met.add(each.identity())) {
        found.add(in(new EntityDatabase.AsRole(other, each.otherRole()), each));
      }
    }
    return found;
  }

  private StoredColumn in(EntityDatabase other, ColumnTable found) {
    return new StoredColumn(values, entities, column, other, found.name());
  }

  /** That of a new value. */
  byte[] contextOf(Object id) {
    return column.contextOf(id);
  }

  /** A value is bound to the id as Java spelled it, with any part of the database's padding. */
  private byte[] contextOf(Object id, byte[] stored) {
    int width = idWidth;
    String bare = width > 0 ? id.toString().replaceFirst(" +\\z", "") : "";
    int padding = width > 0 ? width - bare.codePointCount(0, bare.length()) : 0;
    for (int spaces = 0; padding > 0 && spaces <= padding; spaces++) {
      byte[] context = contextOf(bare + " ".repeat(spaces));
      if (values.isAuthentic(stored, context)) {
        return context;
      }
    }
    return contextOf(id);
  }

  /**
   * Opens an entity's value, which a cache may have kept since before its row was rewritten.
   *
   * @return null if its key is gone, and its row has null by now
   */
  @Nullable Ticketed<byte[]> open(Object id, byte[] stored) throws Unopened {
    try {
      return values.open(stored, contextOf(id, stored));
    } catch (Unopened why) {
      boolean isOutdated = why.reason() == Unopened.Reason.UNKNOWN_KEY;
      if (!isOutdated && (why.reason() != Unopened.Reason.DAMAGED || idWidth == 0)) {
        throw why;
      }
      // This also finds out whether ids are padded.
      List<byte @Nullable []> rows = lookUp(id);
      byte[] current = isOutdated && !rows.isEmpty() ? rows.get(0) : stored;
      if (!Arrays.equals(current, stored)) {
        entities.unwrap(SessionFactory.class).getCache().evictEntityData(column.entity(), id);
      }
      return current == null ? null : values.open(current, contextOf(id, current));
    }
  }

  /** On the thread's own connection if it has one, since the pool may have no other left. */
  private List<byte @Nullable []> lookUp(Object id) {
    ReturningWork<List<byte @Nullable []>> query =
        connection -> {
          try (PreparedStatement select =
              connection.prepareStatement(sql("SELECT %2$s, %3$s FROM %1$s WHERE %2$s = ?"))) {
            select.setObject(1, id.toString(), Types.OTHER);
            List<byte @Nullable []> found = new ArrayList<>();
            for (ResultSet rows = run(select); rows.next(); ) {
              found.add(rows.getBytes(2));
            }
            return found;
          }
        };
    return TransactionSynchronizationManager.getResource(entities)
            instanceof EntityManagerHolder own
        ? own.getEntityManager().unwrap(Session.class).doReturningWork(query)
        : database.inTransaction(query);
  }

  /** In SQL, since a mapping's filters may hide rows. A policy that would is an error. */
  List<Found> read(@Nullable Object after) {
    String query =
        sql(
            "SELECT %2$s, %3$s FROM %1$s WHERE %3$s IS NOT NULL"
                + (after == null ? "" : " AND %2$s > ?")
                + " ORDER BY 1 LIMIT "
                + PAGE);
    return database.inTransaction(connection -> {
      try (PreparedStatement all = connection.prepareStatement("SET LOCAL row_security = off");
          PreparedStatement select = connection.prepareStatement(query)) {
        all.execute();
        if (after != null) {
          select.setObject(1, after);
        }
        List<Found> page = new ArrayList<>();
        for (ResultSet rows = run(select); rows.next(); ) {
          page.add(new Found(this, rows.getObject(1), rows.getBytes(2)));
        }
        return page;
      }
    });
  }

  private ResultSet run(PreparedStatement select) throws SQLException {
    ResultSet rows = select.executeQuery();
    ResultSetMetaData types = rows.getMetaData();
    idWidth =
        types.getColumnType(1) == Types.CHAR ? Math.min(types.getPrecision(1), LONGEST_ID) : 0;
    return rows;
  }

  private long replace(Found old, byte @Nullable [] fresh) {
    return database.inTransaction(connection -> {
      try (PreparedStatement update =
          connection.prepareStatement(
              sql("UPDATE %1$s SET %3$s = ? WHERE %2$s = ? AND %3$s = ?"))) {
        update.setBytes(1, fresh);
        update.setObject(2, old.id());
        update.setBytes(3, old.stored());
        return update.executeUpdate();
      }
    });
  }

  /** Fills in the table, its id and the column. */
  private String sql(String template) {
    return template.formatted(table, column.idColumn(), column.column());
  }
}
