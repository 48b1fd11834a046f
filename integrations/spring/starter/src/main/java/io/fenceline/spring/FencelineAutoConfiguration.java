package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.guard.spi.CountingReader;
import io.fenceline.guard.spi.ResultHolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.annotation.AnnotatedGenericBeanDefinition;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.AutoConfigurationPackages;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.DependsOn;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Lazy;
import org.springframework.context.annotation.ScannedGenericBeanDefinition;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;

/** Opens the application's guard, and puts it in front of all that lets data out. */
@AutoConfiguration
@EnableConfigurationProperties(FencelineProperties.class)
@Import({
  DataConfiguration.class,
  ErasureConfiguration.class,
  KafkaConfiguration.class,
  WebConfiguration.class,
  HealthConfiguration.class,
  MetricsConfiguration.class
})
public final class FencelineAutoConfiguration {
  @Bean
  @Lazy(false)
  Destinations fencelineDestinations(FencelineProperties properties, Environment environment) {
    return new Destinations(properties, environment);
  }

  @Bean
  @ConditionalOnMissingBean
  @DependsOn("fencelineDestinations")
  Guard fencelineGuard(FencelineProperties properties, Environment environment)
      throws IOException, InterruptedException {
    String application = environment.getProperty("spring.application.name");
    var options =
        GuardOptions.of(
                Path.of(properties.directory()),
                required("name", properties.name(), application),
                required(
                    "kind",
                    properties.kind(),
                    application != null ? application : properties.name()),
                required("owner", properties.owner(), null))
            .withAbortLead(properties.abortLead());
    Guard guard = Guard.open(properties.gate().observe() ? options.observing() : options);
    if (!guard.awaitLease(properties.startWait())) {
      LogFactory.getLog(getClass())
          .warn(
              "no lease yet from an agent in "
                  + properties.directory()
                  + "; guarded work waits for one");
    }
    return guard;
  }

  /** Made at once even where other beans are lazy, so that it knows the starting thread. */
  @Bean
  @Lazy(false)
  Reads fencelineReads(Guard guard) {
    ResultHolder.followWith(EarlyResults::new);
    CountingReader.followWith(() -> new BatchReader(guard));
    var reads = new Reads(guard);
    guard.beforeEachBareEffect(new BareEffects(reads));
    return reads;
  }

  @Bean
  static TaskWork fencelineTaskWork(
      ConfigurableListableBeanFactory beans, Environment environment) {
    nameApplicationsCode(beans, Binder.get(environment));
    return new TaskWork(later(beans, Guard.class), later(beans, Reads.class));
  }

  /** So that a request's tickets also follow its tasks to executors that are no beans. */
  private static void nameApplicationsCode(ConfigurableListableBeanFactory beans, Binder settings) {
    ApplicationCode.addListed(
        name -> settings.bind(name, String[].class).orElseGet(() -> new String[0]));
    if (AutoConfigurationPackages.has(beans)) {
      AutoConfigurationPackages.get(beans).forEach(ApplicationCode::addPackage);
    }
    for (String name : beans.getBeanDefinitionNames()) {
      BeanDefinition bean = beans.getBeanDefinition(name);
      boolean isScanned = bean instanceof ScannedGenericBeanDefinition;
      Class<?> type =
          (isScanned || bean instanceof AnnotatedGenericBeanDefinition)
              ? beans.getType(name, false)
              : null;
      if (type != null && (isScanned || ApplicationCode.contains(type))) {
        ApplicationCode.addModuleOf(ClassUtils.getUserClass(type));
      }
    }
  }

  @Bean
  static Caches fencelineCaches(BeanFactory beans) {
    return new Caches(later(beans, Reads.class), later(beans, FencelineProperties.class));
  }

  /** A post-processor must not make beans before the other post-processors exist. */
  static <T> Supplier<T> later(BeanFactory beans, Class<T> type) {
    return SingletonSupplier.of(() -> beans.getBean(type))::obtain;
  }

  private static String required(String key, @Nullable String value, @Nullable String otherwise) {
    String found = value != null ? value : otherwise;
    if (found == null) {
      throw new IllegalStateException(
          "set fenceline." + key + ", which receipts show for this component");
    }
    return found;
  }
}
