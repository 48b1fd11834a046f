package io.fenceline.example.fhir;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.rest.server.RestfulServer;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.Customizer;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;

/** An ordinary resource server. The starter finds each token's tickets, and checks them. */
@SpringBootApplication
public class FhirService {
  FhirService() {}

  public static void main(String[] arguments) {
    SpringApplication.run(FhirService.class, arguments);
  }

  @Bean
  SecurityFilterChain filters(HttpSecurity http) {
    return http.authorizeHttpRequests(
            requests -> requests.anyRequest().hasAuthority("SCOPE_patient/Observation.rs"))
        .oauth2ResourceServer(server -> server.jwt(Customizer.withDefaults()))
        .build();
  }

  @Bean
  ServletRegistrationBean<RestfulServer> fhir(Observations observations) {
    RestfulServer server = new RestfulServer(FhirContext.forR4Cached());
    server.registerProvider(observations);
    return new ServletRegistrationBean<>(server, "/fhir/*");
  }
}
