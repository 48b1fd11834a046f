package io.fenceline.spring;

import static io.fenceline.spring.FencelineAutoConfiguration.later;

import io.fenceline.guard.Guard;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Guards listeners and sends. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(name = "org.springframework.kafka.core.KafkaTemplate")
final class KafkaConfiguration {
  private KafkaConfiguration() {}

  @Bean
  static Listeners fencelineListeners(BeanFactory beans) {
    return new Listeners(later(beans, Guard.class), later(beans, FencelineProperties.class));
  }

  @Bean
  static Producers fencelineProducers(BeanFactory beans) {
    return new Producers(later(beans, Guard.class), later(beans, FencelineProperties.class));
  }
}
