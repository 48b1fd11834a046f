package io.fenceline.spring;

import io.fenceline.data.Purger;
import io.fenceline.encryption.Encrypted;
import io.fenceline.encryption.EncryptedValues;
import io.fenceline.encryption.KeyCensus;
import io.fenceline.encryption.KeyRing;
import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import jakarta.persistence.EntityManagerFactory;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.jdbc.ReturningWork;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;

/**
 * The bean that looks after every column of the type {@link EncryptedText}. It sets revoked values
 * to null by itself, and changes only the version of a value that it has read.
 */
public final class EncryptedColumns implements SmartInitializingSingleton, AutoCloseable {
  private static final int PAGE = 500;

  private final Guard guard;
  private final Reads reads;
  private final EncryptedValues values;
  private final ListableBeanFactory beans;
  private final Map<SessionFactoryImplementor, List<EncryptedColumn>> columns =
      new ConcurrentHashMap<>();
  private @Nullable Purger purger;

  /** One value as it was read. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Found(
      SessionFactoryImplementor factory, EncryptedColumn column, Object id, byte[] stored) {
    byte[] context() {
      return column.contextOf(id);
    }
  }

  private interface Step<X extends Exception> {
    long take(List<Found> page) throws X;
  }

  EncryptedColumns(Guard guard, Reads reads, KeyRing ring, ListableBeanFactory beans) {
    this.guard = guard;
    this.reads = reads;
    this.beans = beans;
    values = new EncryptedValues(guard, ring);
  }

  /** Checks the mappings, and starts the purger. */
  @Override
  public void afterSingletonsInstantiated() {
    for (EntityManagerFactory each : beans.getBeansOfType(EntityManagerFactory.class).values()) {
      var factory = each.unwrap(SessionFactoryImplementor.class);
      columns.put(factory, EntityEncryption.install(values, reads, factory));
    }
    if (columns.values().stream().anyMatch(some -> !some.isEmpty())) {
      purger = Purger.start(guard, this::purge);
    }
  }

  /** Sets the revoked values to null, and returns how many. */
  public long purge() {
    return sweep(page ->
        replace(
            page.stream().filter(old -> values.isRevoked(old.stored(), old.context())).toList(),
            null));
  }

  /**
   * Moves the current values to the ring's newest key, and returns how many. A value that cannot be
   * opened now, such as a held one, stays as it is, and a {@link #census} shows it.
   *
   * @throws Refused if the lease expired, or a hold came during the call. It can be repeated.
   */
  public long rewrite() throws Refused {
    return sweep(page -> {
      guard.requireLease();
      long count = 0;
      for (Found old : page) {
        count += rewrite(old);
      }
      return count;
    });
  }

  private long rewrite(Found old) throws Refused {
    var count = new AtomicLong();
    try (Permit.Scope part = Work.begin(guard)) {
      Encrypted fresh = values.rewrite(old.stored(), old.context()).orElse(null);
      if (fresh != null) {
        fresh.use(guard, stored -> count.set(replace(List.of(old), stored)));
      }
    } catch (Unopened stays) {
      return 0;
    } catch (Refused | RuntimeException failure) {
      if (!values.isRevoked(old.stored(), old.context())) {
        throw failure;
      }
    }
    return count.get();
  }

  /**
   * Counts the values that need each of the ring's keys. It may first wait, as {@link
   * EncryptedValues#census} does.
   */
  public KeyCensus census() throws InterruptedException {
    KeyCensus census = values.census();
    var unused =
        sweep(page -> {
          page.forEach(found -> census.count(found.stored()));
          return page.size();
        });
    return census;
  }

  @Override
  public void close() {
    if (purger != null) {
      purger.close();
    }
  }

  /** Shows the step each value that is there throughout, and adds up its answers. */
  private <X extends Exception> long sweep(Step<X> step) throws X {
    long sum = 0;
    for (var each : columns.entrySet()) {
      for (EncryptedColumn column : each.getValue()) {
        List<Found> page = read(each.getKey(), column, null);
        while (!page.isEmpty() && !Thread.currentThread().isInterrupted()) {
          sum += step.take(page);
          page = read(each.getKey(), column, page.get(page.size() - 1).id());
        }
        if (!page.isEmpty()) {
          throw new CancellationException("the sweep of " + column.name() + " was interrupted");
        }
      }
    }
    return sum;
  }

  /** In SQL, since a mapping's filters may hide rows. A policy that would is an error. */
  private static List<Found> read(
      SessionFactoryImplementor factory, EncryptedColumn column, @Nullable Object after) {
    String query =
        "SELECT %2$s, %3$s FROM %1$s WHERE %3$s IS NOT NULL %4$s ORDER BY 1 LIMIT %5$s"
            .formatted(
                column.table(),
                column.idColumn(),
                column.column(),
                after == null ? "" : "AND " + column.idColumn() + " > ?",
                PAGE);
    return inTransaction(
        factory,
        connection -> {
          try (PreparedStatement all = connection.prepareStatement("SET LOCAL row_security = off");
              PreparedStatement select = connection.prepareStatement(query)) {
            all.execute();
            if (after != null) {
              select.setObject(1, after);
            }
            List<Found> page = new ArrayList<>();
            for (ResultSet rows = select.executeQuery(); rows.next(); ) {
              page.add(new Found(factory, column, rows.getObject(1), rows.getBytes(2)));
            }
            return page;
          }
        });
  }

  /** Stores the bytes in place of those of one column's values that are unchanged. */
  private static long replace(List<Found> olds, byte @Nullable [] stored) {
    if (olds.isEmpty()) {
      return 0;
    }
    EncryptedColumn column = olds.get(0).column();
    String sql =
        "UPDATE %1$s SET %3$s = ? WHERE %2$s = ? AND %3$s = ?"
            .formatted(column.table(), column.idColumn(), column.column());
    long count = 0;
    // One at a time, so that it cannot deadlock with the application's transactions.
    for (Found old : olds) {
      count +=
          inTransaction(
              old.factory(),
              connection -> {
                try (PreparedStatement update = connection.prepareStatement(sql)) {
                  update.setBytes(1, stored);
                  update.setObject(2, old.id());
                  update.setBytes(3, old.stored());
                  return update.executeUpdate();
                }
              });
    }
    return count;
  }

  private static <T> T inTransaction(SessionFactoryImplementor factory, ReturningWork<T> step) {
    return factory.fromStatelessTransaction(session -> session.doReturningWork(step));
  }
}
