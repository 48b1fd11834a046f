package io.fenceline.spring;

import jakarta.persistence.EntityManagerFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.hibernate.JDBCException;
import org.hibernate.SessionFactory;
import org.hibernate.StatelessSession;
import org.hibernate.engine.jdbc.connections.spi.ConnectionProvider;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.jdbc.ReturningWork;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;

/** One of the databases or schemas in which a factory's entities are stored. */
interface EntityDatabase {
  <T> T inTransaction(ReturningWork<T> step);

  /** Whichever the calling thread would use. */
  record Current(SessionFactory factory) implements EntityDatabase {
    @Override
    public <T> T inTransaction(ReturningWork<T> step) {
      return factory.fromStatelessTransaction(session -> session.doReturningWork(step));
    }
  }

  /** That of one of Hibernate's tenants. It is only read. */
  record OfTenant(SessionFactory factory, Object tenant) implements EntityDatabase {
    @Override
    public <T> T inTransaction(ReturningWork<T> step) {
      try (StatelessSession session =
          factory.withStatelessOptions().tenantIdentifier(tenant).openStatelessSession()) {
        var transaction = session.beginTransaction();
        try {
          return session.doReturningWork(step);
        } finally {
          transaction.rollback();
        }
      }
    }
  }

  /** One target of a routing data source. It is only read. */
  record Target(DataSource source) implements EntityDatabase {
    @Override
    public <T> T inTransaction(ReturningWork<T> step) {
      try (Connection connection = source.getConnection()) {
        connection.setAutoCommit(false);
        try {
          return step.execute(connection);
        } finally {
          connection.rollback();
        }
      } catch (SQLException failure) {
        throw new JDBCException("a target of the routing data source cannot be read", failure);
      }
    }
  }

  /** Throws unless it can name them all. */
  static List<EntityDatabase> allOf(EntityManagerFactory entities, Collection<?> tenants) {
    var factory = entities.unwrap(SessionFactoryImplementor.class);
    if (factory.getSessionFactoryOptions().isMultiTenancyEnabled()) {
      if (tenants.isEmpty()) {
        throw new IllegalStateException(
            "Hibernate cannot list its tenants, so name them all in census(tenants)");
      }
      return tenants.stream().<EntityDatabase>map(each -> new OfTenant(factory, each)).toList();
    }
    var connections = factory.getServiceRegistry().requireService(ConnectionProvider.class);
    List<EntityDatabase> targets =
        connections.isUnwrappableAs(DataSource.class)
            ? targetsOf(connections.unwrap(DataSource.class))
                .distinct()
                .<EntityDatabase>map(Target::new)
                .toList()
            : List.of();
    return targets.size() > 1 ? targets : List.of(new Current(factory));
  }

  private static Stream<DataSource> targetsOf(DataSource source) {
    if (source instanceof DelegatingDataSource proxy && proxy.getTargetDataSource() != null) {
      return targetsOf(proxy.getTargetDataSource());
    } else if (source instanceof AbstractRoutingDataSource router) {
      return Stream.concat(
              router.getResolvedDataSources().values().stream(),
              Stream.ofNullable(router.getResolvedDefaultDataSource()))
          .flatMap(EntityDatabase::targetsOf);
    }
    return Stream.of(source);
  }
}
