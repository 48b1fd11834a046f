package io.fenceline.spring.app;

import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;
import org.springframework.security.config.Customizer;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;

/** Every test's responses pass through Spring Security's wrappers. Tokens are optional. */
@Configuration(proxyBeanMethods = false)
public class Security {
  @Bean
  SecurityFilterChain filters(HttpSecurity http, Environment environment) throws Exception {
    if (environment.containsProperty("spring.security.oauth2.resourceserver.jwt.issuer-uri")) {
      http.oauth2ResourceServer(server -> server.jwt(Customizer.withDefaults()));
    }
    return http.csrf(csrf -> csrf.disable()).build();
  }
}
