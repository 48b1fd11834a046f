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
import io.fenceline.spring.StoredColumn.Found;
import jakarta.persistence.EntityManagerFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;

/**
 * The bean that looks after every column of the type {@link EncryptedText}. It sets revoked values
 * to null by itself, and changes only the version of a value that it has read.
 */
public final class EncryptedColumns implements SmartInitializingSingleton, AutoCloseable {
  private final Guard guard;
  private final Reads reads;
  private final EncryptedValues values;
  private final ListableBeanFactory beans;

  /** Null until the mappings have been read. */
  private volatile @Nullable List<StoredColumn> columns;

  private @Nullable Purger purger;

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
    List<StoredColumn> all = new ArrayList<>();
    for (EntityManagerFactory each : beans.getBeansOfType(EntityManagerFactory.class).values()) {
      all.addAll(EntityEncryption.install(values, reads, each));
    }
    columns = all;
    if (!all.isEmpty()) {
      DataSources sources = beans.getBeanProvider(DataSources.class).getIfAvailable();
      purger = Purger.start(guard, () -> purgeEverywhere(sources));
    }
  }

  /** One database's or table's failure does not keep another from its purge. */
  private void purgeEverywhere(@Nullable DataSources sources) {
    List<DataSource> pools = sources == null ? List.of() : sources.guardedPools();
    List<RuntimeException> failures = new ArrayList<>();
    for (StoredColumn column : columns()) {
      Set<String> met = new HashSet<>();
      List<StoredColumn> tables = new ArrayList<>();
      tryEach(
          column.knownDatabases(pools),
          each -> tables.addAll(column.writableIn(each, met)),
          failures);
      tryEach(tables, each -> purge(List.of(each)), failures);
    }
    if (!failures.isEmpty()) {
      throw failures.get(0);
    }
  }

  private static <T> void tryEach(List<T> all, Consumer<T> step, List<RuntimeException> failures) {
    for (int i = 0; i < all.size() && !Thread.currentThread().isInterrupted(); i++) {
      try {
        step.accept(all.get(i));
      } catch (RuntimeException failure) {
        failures.add(failure);
      }
    }
  }

  /** Sets the revoked values of this thread's target or tenant to null, and returns how many. */
  public long purge() {
    return purge(columns());
  }

  private long purge(List<StoredColumn> some) {
    // One at a time, so that it cannot deadlock with the application's transactions.
    return sweep(
        some,
        page -> page.stream().filter(this::isRevoked).mapToLong(old -> old.replace(null)).sum());
  }

  private boolean isRevoked(Found value) {
    return values.isRevoked(value.stored(), value.context());
  }

  /**
   * Moves the current values to the ring's newest key, and returns how many. A value that cannot be
   * opened now, such as a held one, stays as it is, and a {@link #census} shows it.
   *
   * @throws Refused if the lease expired, or a hold came during the call. It can be repeated.
   */
  public long rewrite() throws Refused {
    return sweep(
        columns(),
        page -> {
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
        fresh.use(guard, stored -> count.set(old.replace(stored)));
      }
    } catch (Unopened stays) {
      return 0;
    } catch (Refused | RuntimeException failure) {
      if (!isRevoked(old)) {
        throw failure;
      }
    }
    return count.get();
  }

  /**
   * Counts the values that need each of the ring's keys. It may first wait, as {@link
   * EncryptedValues#census} does. It reads every schema in every target of a routing data source.
   *
   * @throws IllegalStateException before the application's beans have all been made, or if it
   *     cannot list the databases or may not read a schema
   */
  public KeyCensus census() throws InterruptedException {
    return census(List.of());
  }

  /**
   * As {@link #census()}, where the databases cannot be listed. Name each by its tenant in
   * Hibernate, or by a {@link DataSource}.
   */
  public KeyCensus census(Collection<?> tenants) throws InterruptedException {
    List<StoredColumn> everywhere =
        columns().stream().flatMap(column -> column.everywhere(tenants).stream()).toList();
    KeyCensus census = values.census();
    var unused =
        sweep(
            everywhere,
            page -> {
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

  private List<StoredColumn> columns() {
    List<StoredColumn> known = columns;
    if (known == null) {
      throw new IllegalStateException(
          "EncryptedColumns knows its columns only once all beans have been made:"
              + " call it from an ApplicationRunner, or later");
    }
    return known;
  }

  /** Shows the step each value that is there throughout, and adds up its answers. */
  private static <X extends Exception> long sweep(List<StoredColumn> columns, Step<X> step)
      throws X {
    long sum = 0;
    for (StoredColumn column : columns) {
      List<Found> page = column.read(null);
      while (!page.isEmpty() && !Thread.currentThread().isInterrupted()) {
        sum += step.take(page);
        page = column.read(page.get(page.size() - 1).id());
      }
      if (!page.isEmpty()) {
        throw new CancellationException("the sweep of " + column.name() + " was interrupted");
      }
    }
    return sum;
  }
}
