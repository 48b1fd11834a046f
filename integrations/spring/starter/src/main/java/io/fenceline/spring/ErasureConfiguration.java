package io.fenceline.spring;

import io.fenceline.guard.Guard;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.util.ClassUtils;

/** States the erasure of the stores that the properties name. Only that needs the client. */
@Configuration(proxyBeanMethods = false)
final class ErasureConfiguration {
  @Bean
  @Lazy(false)
  Statements fencelineErasures(Guard guard, FencelineProperties properties, BeanFactory beans) {
    return new Statements(guard, properties.erasure(), beans);
  }

  static final class Statements implements SmartInitializingSingleton, AutoCloseable {
    private final Guard guard;
    private final FencelineProperties.Erasure settings;
    private final BeanFactory beans;
    private @Nullable Runnable stop;

    Statements(Guard guard, FencelineProperties.Erasure settings, BeanFactory beans) {
      this.guard = guard;
      this.settings = settings;
      this.beans = beans;
    }

    @Override
    public void afterSingletonsInstantiated() {
      if (settings.stores().isEmpty()) {
        return;
      }
      String profile = settings.profile();
      if (profile == null
          || !ClassUtils.isPresent(
              "io.fenceline.client.StatedSweep", getClass().getClassLoader())) {
        throw new UnsafeWiringException(
            "fenceline.erasure.stores is set, but no erasure could be stated",
            "Depend on fenceline-client, and name the owner's client.json in fenceline.erasure.profile.");
      }
      try {
        stop = StatedStores.start(guard, Path.of(profile), settings.stores(), beans);
      } catch (IOException | SQLException e) {
        throw new IllegalStateException("cannot state an erasure: " + e.getMessage(), e);
      }
    }

    @Override
    public void close() {
      if (stop != null) {
        stop.run();
      }
    }
  }
}
