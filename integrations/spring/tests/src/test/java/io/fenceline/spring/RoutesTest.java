package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.target.HotSwappableTargetSource;
import org.springframework.jdbc.datasource.AbstractDataSource;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;

/** A census must know whether it has found every database. */
class RoutesTest {
  private final DataSource pool = new HikariDataSource();
  private final DataSource other = new DriverManagerDataSource();
  private final Routes routes = new Routes();

  private class Router extends AbstractRoutingDataSource {
    Router() {
      setTargetDataSources(Map.of("other", other));
      setDefaultTargetDataSource(pool);
      initialize();
    }

    @Override
    protected Object determineCurrentLookupKey() {
      return "other";
    }
  }

  @Test
  void aRoutersTargetsAreListed() {
    var lazy = new LazyConnectionDataSourceProxy();
    lazy.setTargetDataSource(new Router());
    routes.follow(lazy);
    assertThat(routes.targets).containsOnly(pool, other);
    assertThat(routes.unlisted).isEmpty();
  }

  @Test
  void oneThatCanMakeTargetsOnDemandMayHaveMore() {
    routes.follow(
        new Router() {
          @Override
          protected DataSource determineTargetDataSource() {
            return new HikariDataSource();
          }
        });
    assertThat(routes.unlisted).hasSize(1);
  }

  @Test
  void soMayOneThatSaysItWrapsAPool() {
    routes.follow(
        (DataSource)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DataSource.class},
                (proxy, method, arguments) -> method.invoke(pool, arguments)));
    assertThat(routes.unlisted).hasSize(1);
  }

  @Test
  void soMayASubclassThatChoosesItsAddressOrItsConnections() {
    routes.follow(
        new DriverManagerDataSource() {
          @Override
          public String getUrl() {
            return "jdbc:postgresql:" + Thread.currentThread().getName();
          }
        });
    routes.follow(
        new HikariDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            return other.getConnection();
          }
        });
    assertThat(routes.unlisted).hasSize(2);
  }

  @Test
  void soMayAProxyWhoseTargetCanChangeEvenBehindAnother() {
    var scoped = new ProxyFactory();
    scoped.setTargetSource(new HotSwappableTargetSource(pool));
    routes.follow(proxyOf(new ProxyFactory(proxyOf(scoped))));
    assertThat(routes.unlisted).hasSize(1);
    assertThat(routes.targets).isEmpty();
  }

  @Test
  void aProxyOfOnePoolHasOneDatabase() {
    routes.follow(proxyOf(new ProxyFactory(pool)));
    assertThat(routes.targets).hasSize(1);
    assertThat(routes.unlisted).isEmpty();
  }

  private static DataSource proxyOf(ProxyFactory factory) {
    factory.setProxyTargetClass(true);
    return (DataSource) factory.getProxy();
  }

  @Test
  void soMayADataSourceWithNoAddress() {
    routes.follow(
        new AbstractDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            return pool.getConnection();
          }

          @Override
          public Connection getConnection(String user, String password) throws SQLException {
            return getConnection();
          }
        });
    assertThat(routes.unlisted).hasSize(1);
  }

  @Test
  void aPoolThatOnlyFetchesItsPasswordHasOneDatabase() {
    routes.follow(
        new HikariDataSource() {
          @Override
          public String getPassword() {
            return "a new token";
          }
        });
    assertThat(routes.targets).hasSize(1);
    assertThat(routes.unlisted).isEmpty();
  }
}
