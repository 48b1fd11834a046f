package io.fenceline.spring;

import java.lang.reflect.Method;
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
  final Set<DataSource> targets = new LinkedHashSet<>();

  /** The classes on the way that may lead to other databases too. */
  final Set<String> unlisted = new LinkedHashSet<>();

  void follow(DataSource source) {
    if (source instanceof DelegatingDataSource proxy) {
      DataSource target =
          overrides(proxy, "getTargetDataSource", "obtainTargetDataSource")
              ? null
              : proxy.getTargetDataSource();
      if (target == null || overrides(proxy, "getConnection")) {
        noteUnlisted(proxy);
      }
      Stream.ofNullable(target).forEach(this::follow);
    } else if (source instanceof AbstractRoutingDataSource router) {
      if (overrides(router, "determineTargetDataSource", "getConnection")) {
        noteUnlisted(router);
      }
      router.getResolvedDataSources().values().forEach(this::follow);
      Stream.ofNullable(router.getResolvedDefaultDataSource()).forEach(this::follow);
    } else if (hasOneAddress(source)) {
      targets.add(source);
    } else {
      // It may be a mere decorator, but a router answers isWrapperFor just as one does.
      noteUnlisted(source);
    }
  }

  private void noteUnlisted(DataSource source) {
    unlisted.add(AopUtils.getTargetClass(source).getName());
  }

  private static boolean hasOneAddress(DataSource source) {
    return Stream.of("getJdbcUrl", "getUrl", "getURL")
        .anyMatch(getter -> ClassUtils.hasMethod(source.getClass(), getter));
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
