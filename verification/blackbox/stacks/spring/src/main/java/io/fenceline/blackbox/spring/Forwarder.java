package io.fenceline.blackbox.spring;

import io.fenceline.blackbox.partners.Append;
import io.fenceline.blackbox.partners.Partner;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.spring.Work;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** Passes a request's document on through third-party clients, and through another jar's task. */
@RestController
class Forwarder {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Guard guard;
  private final Partner partner;
  private final RestClient rest;
  private final Path archive;

  Forwarder(
      Guard guard,
      RestClient.Builder builder,
      @Value("${partner}") String url,
      @Value("${archive}") String archive) {
    this.guard = guard;
    partner = new Partner(url);
    rest = builder.baseUrl(url).build();
    this.archive = Path.of(archive);
  }

  @PostMapping("/okhttp/*")
  public void okHttp(@RequestBody byte[] document) throws IOException {
    partner.send(document);
  }

  @PostMapping("/rest/*")
  public void rest(@RequestBody byte[] document) {
    rest.post().body(document).retrieve().toBodilessEntity();
  }

  @PostMapping("/archive/*")
  public void archive(@RequestBody String document) throws Exception {
    guard.<Exception>run(
        Work.current().tickets(),
        EffectOptions.DEFAULT,
        _ -> threads.submit(HandOff.callable(new Append(archive, document))).get());
  }
}
