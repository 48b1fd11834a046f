package io.fenceline.spring.app;

import java.util.stream.Collectors;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/** Pushes a patient's notes to another service. */
@RestController
class Webhooks {
  @Configuration(proxyBeanMethods = false)
  static class Clients {
    @Bean
    RestTemplate template() {
      return new RestTemplate();
    }
  }

  private final Notes notes;
  private final RestClient client;
  private final RestTemplate template;

  Webhooks(Notes notes, RestClient.Builder builder, RestTemplate template) {
    this.notes = notes;
    this.template = template;
    client = builder.build();
  }

  @PostMapping("/push")
  void push(String patient, String to, String way) {
    String body =
        notes.findByPatientOrderById(patient).stream()
            .map(note -> note.body)
            .collect(Collectors.joining());
    switch (way) {
      case "template" -> template.postForLocation(to, body);
      case "jdk" ->
          post(client.mutate().requestFactory(new JdkClientHttpRequestFactory()).build(), to, body);
      default -> post(client, to, body);
    }
  }

  private static void post(RestClient client, String to, String body) {
    client.post().uri(to).body(body).retrieve().toBodilessEntity();
  }
}
