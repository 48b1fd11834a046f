package io.fenceline.spring;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.support.AopUtils;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** The pools to which a data source can lead. */
final class Routes {
  /** Spring's own data sources, the driver's, and the pools that Spring Boot can set up. */
  private static final List<String> LIBRARIES =
      List.of(
          "org.springframework.jdbc.",
          "org.postgresql.",
          "com.zaxxer.hikari.",
          "org.apache.tomcat.",
          "org.apache.commons.dbcp2.",
          "oracle.ucp.",
          "com.mchange.",
          "org.vibur.");

  /** What a subclass may have without choosing the database. */
  private static final Set<String> HARMLESS =
      Set.of("getPassword", "getCredentials", "close", "toString");

  final Set<DataSource> targets = new LinkedHashSet<>();

  /** The classes on the way that may lead to other databases too. */
  final Set<String> unlisted = new LinkedHashSet<>();

  void follow(DataSource source) {
    if (changesItsTarget(source)) {
      noteUnlisted(source);
    } else if (source instanceof DelegatingDataSource proxy) {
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
    } else if (hasAddress(source) && !hasOwnCode(source)) {
      targets.add(source);
    } else {
      // It may be a mere decorator, but a router answers isWrapperFor just as one does.
      noteUnlisted(source);
    }
  }

  private void noteUnlisted(DataSource source) {
    unlisted.add(AopUtils.getTargetClass(source).getName());
  }

  /** As the proxy of a scoped bean does, which may stand for another pool on each thread. */
  private static boolean changesItsTarget(@Nullable Object bean) {
    return bean instanceof Advised proxy
        && (!proxy.getTargetSource().isStatic()
            || changesItsTarget(AopProxyUtils.getSingletonTarget(bean)));
  }

  private static boolean hasAddress(DataSource source) {
    return Stream.of("getJdbcUrl", "getUrl", "getURL")
        .anyMatch(getter -> ClassUtils.hasMethod(source.getClass(), getter));
  }

  /** A pool's subclass can choose a database for each call, and still has the getter of a URL. */
  private static boolean hasOwnCode(DataSource source) {
    return Stream.<Class<?>>iterate(
            AopProxyUtils.ultimateTargetClass(source),
            type -> type != null && type != Object.class,
            Class::getSuperclass)
        .takeWhile(type -> LIBRARIES.stream().noneMatch(type.getName()::startsWith))
        .flatMap(type -> Stream.of(type.getDeclaredMethods()))
        .filter(method -> !method.isSynthetic() && !Modifier.isPrivate(method.getModifiers()))
        .anyMatch(method -> !HARMLESS.contains(method.getName()));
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
