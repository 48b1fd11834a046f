package io.fenceline.spring;

import static io.fenceline.spring.FencelineAutoConfiguration.later;

import io.fenceline.guard.Guard;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.SmartLifecycle;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;

/** Guards listeners and sends. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(name = "org.springframework.kafka.core.KafkaTemplate")
final class KafkaConfiguration {
  private KafkaConfiguration() {}

  @Bean
  static Listeners fencelineListeners(BeanFactory beans) {
    return new Listeners(later(beans, Guard.class), later(beans, FencelineProperties.class));
  }

  /** Retry topics replace a container's error handler after its factory has returned it. */
  @Bean
  static SmartLifecycle fencelineErrorHandlers(
      Listeners listeners, ObjectProvider<KafkaListenerEndpointRegistry> registries) {
    return new SmartLifecycle() {
      @Override
      public void start() {
        registries.forEach(
            each -> each.getListenerContainers().forEach(listeners::guardIfContainer));
      }

      @Override
      public void stop() {}

      @Override
      public boolean isRunning() {
        return false;
      }

      @Override
      public int getPhase() {
        return Integer.MIN_VALUE;
      }
    };
  }

  @Bean
  static Producers fencelineProducers(BeanFactory beans) {
    return new Producers(
        later(beans, Guard.class),
        later(beans, Reads.class),
        later(beans, FencelineProperties.class));
  }
}
