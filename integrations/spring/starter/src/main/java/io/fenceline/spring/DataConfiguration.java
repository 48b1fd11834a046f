package io.fenceline.spring;

import static io.fenceline.spring.FencelineAutoConfiguration.later;

import io.fenceline.base.KeyRingFile;
import io.fenceline.data.Purger;
import io.fenceline.encryption.KeyRing;
import io.fenceline.guard.Guard;
import jakarta.persistence.EntityManagerFactory;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.flywaydb.core.api.callback.Callback;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;

/** Guards JDBC, transactions and JPA, as far as the application has them. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(name = "org.springframework.jdbc.datasource.DelegatingDataSource")
final class DataConfiguration {
  @Bean
  static DataSources fencelineDataSources(BeanFactory beans) {
    return new DataSources(
        later(beans, Guard.class),
        later(beans, Reads.class),
        later(beans, FencelineProperties.class));
  }

  @Bean
  static Transactions fencelineTransactions(BeanFactory beans) {
    return new Transactions(later(beans, Guard.class), later(beans, Reads.class));
  }

  /** It takes the guard so as to be closed before it. */
  @Bean
  @Lazy(false)
  Tables fencelineTables(DataSources sources, Guard guard) {
    return new Tables(sources);
  }

  /** Checks the tables once migrations have run, and keeps their purgers. */
  static final class Tables implements SmartInitializingSingleton, AutoCloseable {
    private final DataSources sources;
    private List<Purger> purgers = List.of();

    Tables(DataSources sources) {
      this.sources = sources;
    }

    @Override
    public void afterSingletonsInstantiated() {
      sources.verify();
      try {
        purgers = sources.startPurgers();
      } catch (SQLException e) {
        throw new IllegalStateException("cannot purge: " + e.getMessage(), e);
      }
    }

    @Override
    public void close() {
      purgers.forEach(Purger::close);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.flywaydb.core.Flyway")
  static final class WithFlyway {
    @Bean
    Callback fencelineMigrations() {
      return Migrations.asCallback();
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.hibernate.SessionFactory")
  static final class WithHibernate {
    @Bean
    @Lazy(false)
    EncryptedColumns fencelineEncryptedColumns(
        Guard guard, Reads reads, FencelineProperties properties, ListableBeanFactory beans) {
      String named = properties.keyring();
      Path ring =
          named != null ? Path.of(named) : Path.of(properties.directory(), KeyRingFile.NAME);
      return new EncryptedColumns(guard, reads, KeyRing.following(ring), beans);
    }

    @Bean
    @Lazy(false)
    SmartInitializingSingleton fencelineEntityChecks(
        Reads reads, DataSources sources, ListableBeanFactory beans) {
      return () ->
          beans
              .getBeansOfType(EntityManagerFactory.class)
              .values()
              .forEach(factory ->
                  EntityChecks.install(
                      reads, new ProtectedTables(sources.guardedPools()), factory));
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = Caches.MYBATIS)
  static final class WithMyBatis {
    @Bean
    @Lazy(false)
    SmartInitializingSingleton fencelineMapperCaches(
        ListableBeanFactory beans, FencelineProperties properties) {
      return () -> {
        try {
          Caches.requireNoMapperCaches(beans, properties.cache().unguarded());
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException("cannot read MyBatis's settings", e);
        }
      };
    }
  }
}
