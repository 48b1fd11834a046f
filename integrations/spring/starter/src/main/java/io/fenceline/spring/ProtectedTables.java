package io.fenceline.spring;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.hibernate.annotations.HQLSelect;
import org.hibernate.annotations.SQLSelect;
import org.hibernate.annotations.Subselect;
import org.hibernate.metamodel.mapping.internal.EntityCollectionPart;
import org.hibernate.persister.collection.CollectionPersister;
import org.hibernate.persister.entity.EntityPersister;

/** Tells which mappings read protected data, whether or not they map its tickets. */
final class ProtectedTables {
  /**
   * The relations that have tickets, the application's functions that may read any, and the views
   * that lead to one of those.
   */
  private static final String NAMES =
      """
      WITH RECURSIVE found (catalog, id, name) AS (
        SELECT 'pg_class'::regclass, c.oid, relname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE attname = 'tickets' AND atttypid IN ('text[]'::regtype, 'varchar[]'::regtype)
          AND relnamespace::regnamespace::text <> 'fenceline_guard'
        UNION
        SELECT 'pg_proc'::regclass, p.oid, proname FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE provolatile <> 'i' AND lanname NOT IN ('c', 'internal') AND prorettype <> 'trigger'::regtype
          AND pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'fenceline_guard')
        UNION
        SELECT 'pg_class'::regclass, c.oid, relname FROM found
        JOIN pg_depend ON refclassid = catalog AND refobjid = id AND classid = 'pg_rewrite'::regclass
        JOIN pg_rewrite r ON r.oid = objid JOIN pg_class c ON c.oid = ev_class)
      SELECT DISTINCT lower(name) FROM found
      """;

  private static final Pattern WORD = Pattern.compile("(?U)[\\w$]+");
  private static final Pattern QUOTED = Pattern.compile("(?<=\")[^\"]+(?=\")");
  private static final Pattern OWN_COLUMN =
      Pattern.compile("(\\$PlaceHolder\\$|\\{@})\\.\"?\\w+\"?");

  /** Without their schemas, so that every tenant's tables count. */
  private final Set<String> names = new HashSet<>();

  private final Map<EntityPersister, Boolean> readers = new ConcurrentHashMap<>();

  /** Call it once migrations have run. It asks each pool, since a router has no tenant yet. */
  ProtectedTables(List<DataSource> pools) {
    for (DataSource pool : pools) {
      try (Connection connection = pool.getConnection()) {
        load(connection);
      } catch (SQLException e) {
        throw new IllegalStateException("cannot list the protected tables: " + e.getMessage(), e);
      }
    }
  }

  private void load(Connection connection) throws SQLException {
    try (Statement query = connection.createStatement();
        ResultSet rows = query.executeQuery(NAMES)) {
      while (rows.next()) {
        names.add(rows.getString(1));
      }
    }
    if (!connection.getAutoCommit()) {
      connection.rollback();
    }
  }

  boolean areReadBy(EntityPersister entity) {
    return readers.computeIfAbsent(
        entity, it -> areNamedIn(Stream.of(it.getPropertySpaces())) || areReadBesideRowOf(it));
  }

  boolean areReadBy(CollectionPersister collection) {
    return areNamedIn(Stream.of(collection.getCollectionSpaces()))
        || (collection.getAttributeMapping().getElementDescriptor()
                instanceof EntityCollectionPart elements
            && areReadBy(elements.getAssociatedEntityMappingType().getEntityPersister()));
  }

  /** Whether SQL of the mapping's own, such as a formula, may fill the entity from other rows. */
  boolean areReadBesideRowOf(EntityPersister entity) {
    List<String> texts = new ArrayList<>();
    entity.forEachSelectable((index, column) -> {
      if (column.isFormula()) {
        texts.add(column.getSelectionExpression());
      } else if (column.getCustomReadExpression() != null) {
        texts.add(column.getCustomReadExpression());
      }
    });
    // Hibernate puts this mark before the row's own columns, which may be named like a table.
    texts.replaceAll(text -> OWN_COLUMN.matcher(text).replaceAll(""));
    Class<?> type = entity.getMappedClass();
    if (type.isAnnotationPresent(Subselect.class)) {
      texts.add(type.getAnnotation(Subselect.class).value());
    }
    if (type.isAnnotationPresent(SQLSelect.class)) {
      texts.add(type.getAnnotation(SQLSelect.class).sql());
    }
    return areNamedIn(texts.stream().map(SqlSources::of))
        || (type.isAnnotationPresent(HQLSelect.class) && !names.isEmpty());
  }

  private boolean areNamedIn(Stream<String> sql) {
    return sql.flatMap(text -> Stream.of(WORD, QUOTED).flatMap(it -> it.matcher(text).results()))
        .map(MatchResult::group)
        .anyMatch(word -> names.contains(word.toLowerCase(Locale.ROOT)));
  }
}
