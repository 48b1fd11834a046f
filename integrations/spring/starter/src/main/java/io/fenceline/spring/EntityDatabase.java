package io.fenceline.spring;

import jakarta.persistence.EntityManagerFactory;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import javax.sql.DataSource;
import org.hibernate.JDBCException;
import org.hibernate.SessionFactory;
import org.hibernate.StatelessSession;
import org.hibernate.engine.jdbc.connections.spi.ConnectionProvider;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.jdbc.ReturningWork;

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

  /** One pool, such as a target of a routing data source. */
  record Target(DataSource source) implements EntityDatabase {
    @Override
    public <T> T inTransaction(ReturningWork<T> step) {
      try (Connection connection = source.getConnection()) {
        connection.setAutoCommit(false);
        try {
          T result = step.execute(connection);
          connection.commit();
          return result;
        } catch (SQLException | RuntimeException failure) {
          connection.rollback();
          throw failure;
        }
      } catch (SQLException failure) {
        throw new JDBCException(
            "the encrypted columns of a data source cannot be reached", failure);
      }
    }
  }

  /** The same database under another role, which ends with each transaction. */
  record AsRole(EntityDatabase database, String role) implements EntityDatabase {
    @Override
    public <T> T inTransaction(ReturningWork<T> step) {
      return database.inTransaction(connection -> {
        try (PreparedStatement set =
            connection.prepareStatement("SELECT set_config('role', ?, true)")) {
          set.setString(1, role);
          set.execute();
        }
        return step.execute(connection);
      });
    }
  }

  /**
   * Throws unless it can name them all.
   *
   * @param named tenants or data sources, which are taken to be all that it cannot find
   */
  static List<EntityDatabase> allOf(EntityManagerFactory entities, Collection<?> named) {
    var factory = entities.unwrap(SessionFactoryImplementor.class);
    boolean hasTenants = factory.getSessionFactoryOptions().isMultiTenancyEnabled();
    Routes routes = routesOf(factory);
    if (hasTenants && named.isEmpty()) {
      throw new IllegalStateException(
          "Hibernate cannot list its tenants, so name them all in census(tenants)");
    } else if (!routes.unlisted.isEmpty()
        && named.stream().noneMatch(DataSource.class::isInstance)) {
      throw new IllegalStateException(
          "the databases behind %s cannot be listed, so give census(...) a DataSource for each"
              .formatted(routes.unlisted));
    }
    List<EntityDatabase> all = new ArrayList<>();
    // What stands before a single pool may give its connections their role.
    if (routes.targets.size() > 1 || !routes.unlisted.isEmpty()) {
      routes.targets.forEach(target -> all.add(new Target(target)));
    } else if (!hasTenants) {
      all.add(new Current(factory));
    }
    for (Object each : named) {
      if (each instanceof DataSource source) {
        all.add(new Target(source));
      } else if (hasTenants) {
        all.add(new OfTenant(factory, each));
      }
    }
    return all;
  }

  /** Those that can be found. Any of the application's pools may be one that is not listed. */
  static List<EntityDatabase> knownOf(EntityManagerFactory entities, List<DataSource> pools) {
    var factory = entities.unwrap(SessionFactoryImplementor.class);
    Routes routes = routesOf(factory);
    List<EntityDatabase> known = new ArrayList<>();
    routes.targets.forEach(target -> known.add(new Target(target)));
    if (known.isEmpty() || !routes.unlisted.isEmpty()) {
      pools.forEach(pool -> known.add(new Target(pool)));
    }
    if (routes.targets.size() <= 1) {
      known.add(new Current(factory));
    }
    return known;
  }

  private static Routes routesOf(SessionFactoryImplementor factory) {
    var routes = new Routes();
    if (!factory.getSessionFactoryOptions().isMultiTenancyEnabled()) {
      var connections = factory.getServiceRegistry().requireService(ConnectionProvider.class);
      if (connections.isUnwrappableAs(DataSource.class)) {
        routes.follow(connections.unwrap(DataSource.class));
      }
    }
    return routes;
  }
}
