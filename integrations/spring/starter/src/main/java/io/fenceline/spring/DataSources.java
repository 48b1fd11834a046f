package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Purger;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.GuardedDataSource;
import io.fenceline.jdbc.TablePurge;
import io.fenceline.jdbc.TicketScope;
import io.fenceline.spring.Destinations.OwnConnections;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.Ordered;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.util.ClassUtils;

/** Puts a guarded data source around each pool, beneath Spring's own proxies. */
final class DataSources
    implements BeanPostProcessor, Ordered, TicketScope, HealthConfiguration.Databases {
  private final Supplier<Guard> guard;
  private final Supplier<Reads> reads;
  private final Supplier<FencelineProperties> properties;
  private final Map<GuardedDataSource, String> names = new LinkedHashMap<>();
  private final List<DataSource> unguarded = new ArrayList<>();

  DataSources(
      Supplier<Guard> guard, Supplier<Reads> reads, Supplier<FencelineProperties> properties) {
    this.guard = guard;
    this.reads = reads;
    this.properties = properties;
  }

  /** Before the decorators of tracing libraries, which must be outside. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  /** Liquibase migrates as it is initialized, and may connect as a user of its own. */
  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    return Libraries.isA(bean, "liquibase.integration.spring.SpringLiquibase")
        ? Proxies.around(bean, new OwnConnections("org.postgresql."))
        : bean;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (Libraries.isA(bean, "org.springframework.batch.core.repository.JobRepository")) {
      return Proxies.around(bean, new BatchRecords());
    }
    if (bean.getClass().getName().equals("org.flywaydb.core.Flyway")) {
      // It may connect as a user of its own, and rows that it changes stay in their database.
      return Proxies.around(bean, new OwnConnections("org.postgresql."));
    }
    if (!(bean instanceof DataSource source)) {
      return bean;
    }
    if (properties.get().jdbc().unguarded().contains(name)) {
      // Whichever its driver. The pool's threads start inside its first call.
      var declared = (DataSource) Proxies.around(source, new OwnConnections(""));
      unguarded.add(declared);
      return declared;
    }
    return guarded(source, name);
  }

  private DataSource guarded(DataSource source, String name) {
    if (unguarded.contains(source)) {
      return source;
    }
    if (source instanceof DelegatingDataSource proxy && proxy.getTargetDataSource() != null) {
      proxy.setTargetDataSource(guarded(proxy.getTargetDataSource(), name));
      return proxy;
    }
    if (source instanceof AbstractRoutingDataSource router) {
      Map<Object, Object> targets = new LinkedHashMap<>();
      router.getResolvedDataSources().forEach((key, pool) -> targets.put(key, guarded(pool, name)));
      router.setTargetDataSources(targets);
      if (router.getResolvedDefaultDataSource() != null) {
        router.setDefaultTargetDataSource(guarded(router.getResolvedDefaultDataSource(), name));
      }
      router.initialize();
      return router;
    }
    try {
      if (source.isWrapperFor(GuardedDataSource.class)) {
        if (names.containsKey(source.unwrap(GuardedDataSource.class))) {
          return source;
        }
        throw new UnsafeWiringException(
            "the data source '"
                + name
                + "' was guarded by hand, so responses would not learn what it reads",
            "Declare the pool itself, and the starter guards it.");
      }
    } catch (SQLException e) {
      throw unsafe(name, e);
    }
    GuardedDataSource guarded = new GuardedDataSource(guard.get(), source, this);
    names.put(guarded, name);
    return inPlaceOf(source, guarded);
  }

  /**
   * The bean keeps the pool's class, since Boot copies its settings for Flyway's and Liquibase's
   * own user. Every way to a connection leads through the guarded data source.
   */
  private static DataSource inPlaceOf(DataSource pool, GuardedDataSource guarded) {
    return (DataSource)
        Proxies.around(
            pool,
            call -> {
              Method method = call.getMethod();
              Object[] arguments = call.getArguments();
              Method own =
                  ClassUtils.getMethodIfAvailable(
                      DataSource.class, method.getName(), method.getParameterTypes());
              if (own == null) {
                return call.proceed();
              }
              return own.getName().equals("unwrap") && ((Class<?>) arguments[0]).isInstance(pool)
                  ? ((ProxyMethodInvocation) call).getProxy()
                  : AopUtils.invokeJoinpointUsingReflection(guarded, own, arguments);
            });
  }

  List<DataSource> guardedPools() {
    return List.copyOf(names.keySet());
  }

  /** Those that were first met under this bean. */
  List<DataSource> guardedPools(String bean) {
    return guardedPools().stream().filter(pool -> bean.equals(names.get(pool))).toList();
  }

  /** Call it once migrations have run. */
  void verify() {
    names.forEach((source, name) -> {
      try {
        source.verify();
      } catch (SQLException e) {
        throw unsafe(name, e);
      }
    });
  }

  @Override
  public List<String> withForeignRows() {
    return names.entrySet().stream()
        .filter(named -> named.getKey().hasMetForeignRows())
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Starts a purger for each table that the properties name. */
  List<Purger> startPurgers() throws SQLException {
    List<TablePurge> purges = new ArrayList<>();
    for (String table : properties.get().jdbc().purge()) {
      int before = purges.size();
      for (GuardedDataSource source : names.keySet()) {
        if (source.protectedTables().stream().anyMatch(name -> isNamed(name, table))) {
          purges.add(new TablePurge(guard.get(), source, table));
        }
      }
      if (purges.size() == before) {
        throw new IllegalArgumentException(
            "fenceline.jdbc.purge names '" + table + "', which is not a protected table");
      }
    }
    return purges.stream().map(purge -> Purger.start(guard.get(), purge::run)).toList();
  }

  @Override
  public List<Ticket> tickets() {
    Work work = Work.orNull();
    return work == null ? List.of() : work.holdings().ticketsOfTransaction();
  }

  @Override
  public @Nullable List<Ticket> ofNewData() {
    if (Flush.isSendingOnlyWhatWasSaid()) {
      return List.of();
    }
    return reads.get().isUnfollowed() ? null : new Inheritance().ofStatement();
  }

  @Override
  public Addition additionFrom(List<Ticket> ofNewData) {
    return ofNewData.isEmpty() || Flush.isSendingWhatWasSaid()
        ? Addition.NONE
        : new Inheritance().additionFrom(ofNewData);
  }

  @Override
  public void add(List<Ticket> read) {
    BatchReader.fetched(read);
    try {
      reads.get().fetched(read);
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }

  @Override
  public void beforeCommit() throws Refused {
    Work work = Work.orNull();
    if (work != null) {
      work.requireSent();
      work.requirePartition();
    }
  }

  @Override
  public void refused(Refused why) {
    Work work = Work.orNull();
    if (work != null) {
      work.refused(why);
    }
  }

  @Override
  public void failed(SQLException failure) {
    Tenures.Claim claim = claim();
    if (claim != null && claim.takeRefusal(failure)) {
      refused(Refused.leaseExpired("the database knows another owner of the job's partition"));
    } else {
      Objections.raiseAnyIn(failure);
    }
  }

  @Override
  public @Nullable String fence() {
    Tenures.Claim claim = claim();
    return claim == null ? null : claim.sql();
  }

  private static Tenures.@Nullable Claim claim() {
    Work work = Work.orNull();
    return work == null ? null : work.claim();
  }

  private static boolean isNamed(String qualified, String table) {
    return qualified.equals(table) || qualified.endsWith("." + table);
  }

  private static UnsafeWiringException unsafe(String name, SQLException cause) {
    var unsafe =
        new UnsafeWiringException(
            "in the data source '" + name + "', " + cause.getMessage(),
            "If it holds no patient's data, list it in fenceline.jdbc.unguarded.");
    unsafe.addSuppressed(cause);
    return unsafe;
  }
}
