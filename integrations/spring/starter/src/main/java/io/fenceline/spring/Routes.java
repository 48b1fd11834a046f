package io.fenceline.spring;

import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.springframework.aop.support.AopUtils;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** The pools to which a data source can lead. */
final class Routes {
  private static final String HIKARI = "com.zaxxer.hikari.HikariDataSource";

  final Set<DataSource> targets = new LinkedHashSet<>();

  /** The classes on the way that may lead to other databases too. */
  final Set<String> unlisted = new LinkedHashSet<>();

  void follow(DataSource source) {
    if (source instanceof DelegatingDataSource proxy) {
      if (overrides(proxy, "getTargetDataSource", "obtainTargetDataSource")
          || proxy.getTargetDataSource() == null) {
        noteUnlisted(proxy);
      } else {
        follow(proxy.getTargetDataSource());
      }
    } else if (source instanceof AbstractRoutingDataSource router) {
      if (overrides(router, "determineTargetDataSource", "getConnection")) {
        noteUnlisted(router);
      }
      router.getResolvedDataSources().values().forEach(this::follow);
      Stream.ofNullable(router.getResolvedDefaultDataSource()).forEach(this::follow);
    } else {
      followOther(source);
    }
  }

  /** It is a pool, a library's decorator, or the application's own router. */
  private void followOther(DataSource source) {
    try {
      if (source.isWrapperFor(AbstractRoutingDataSource.class)) {
        follow(source.unwrap(AbstractRoutingDataSource.class));
      } else if (hasOneAddress(source)) {
        targets.add(source);
      } else {
        noteUnlisted(source);
      }
    } catch (SQLException untold) {
      noteUnlisted(source);
    }
  }

  private void noteUnlisted(DataSource source) {
    unlisted.add(AopUtils.getTargetClass(source).getName());
  }

  private static boolean hasOneAddress(DataSource source) throws SQLException {
    ClassLoader loader = Routes.class.getClassLoader();
    return Stream.of("getJdbcUrl", "getUrl", "getURL")
            .anyMatch(getter -> ClassUtils.hasMethod(source.getClass(), getter))
        || (ClassUtils.isPresent(HIKARI, loader)
            && source.isWrapperFor(ClassUtils.resolveClassName(HIKARI, loader)));
  }

  private static boolean overrides(DataSource source, String... methods) {
    for (String name : methods) {
      Method method = ReflectionUtils.findMethod(AopUtils.getTargetClass(source), name);
      if (method != null
          && !method.getDeclaringClass().getName().startsWith("org.springframework.jdbc.")) {
        return true;
      }
    }
    return false;
  }
}
