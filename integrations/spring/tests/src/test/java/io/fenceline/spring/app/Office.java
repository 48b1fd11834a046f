package io.fenceline.spring.app;

import io.fenceline.kafka.GuardedProducer;
import io.fenceline.spring.Markers;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpUpgradeHandler;
import jakarta.servlet.http.WebConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import javax.sql.DataSource;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.admin.NewTopic;
import org.slf4j.MDC;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.jdbc.DataSourceBuilder;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.multipart.MultipartFile;

/** The outputs that a service has beside its responses, rows and records. */
@RestController
@EnableScheduling
@ConditionalOnProperty("monitor")
class Office {
  private static final Log AUDIT = LogFactory.getLog("audit");

  private final Notes notes;
  private final BeanFactory beans;
  private final RestClient plain;
  private final RestClient audited;

  @Value("${monitor}")
  private String monitor;

  @Value("${alive}")
  private String alive;

  Office(Notes notes, BeanFactory beans, RestClient.Builder builder) {
    this.notes = notes;
    this.beans = beans;
    plain = builder.build();
    audited =
        builder
            .requestInterceptor((request, body, call) -> {
              try {
                return call.execute(request, body);
              } finally {
                AUDIT.info("called " + request.getURI());
              }
            })
            .build();
  }

  @Bean
  static NewTopic changes() {
    return new NewTopic("changes", 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
  }

  @Bean(defaultCandidate = false)
  static DataSource statistics(@Value("${spring.datasource.url}") String url) {
    return DataSourceBuilder.create().url(url).build();
  }

  @Scheduled(fixedDelay = 200)
  void touch() throws IOException {
    Files.writeString(Path.of(alive), Instant.now().toString());
  }

  @PostMapping("/office/report")
  void report() {
    var statistics = new JdbcTemplate(beans.getBean("statistics", DataSource.class));
    String visits = statistics.queryForObject("SELECT count(*) FROM visit", String.class);
    AUDIT.info("reporting " + visits + " visits " + "-".repeat(2_000));
    plain.post().uri(monitor).body(visits).retrieve().toBodilessEntity();
  }

  @PostMapping("/office/upload")
  long upload(MultipartFile scan) {
    return scan.getSize();
  }

  @PostMapping("/office/forward")
  void forward(String id, String to) {
    audited
        .post()
        .uri(to)
        .body(notes.findById(id).orElseThrow().body)
        .retrieve()
        .toBodilessEntity();
  }

  @PostMapping("/office/print")
  void print(String id, String file) throws IOException, InterruptedException {
    String body = notes.findById(id).orElseThrow().body;
    Markers.print("holding " + id);
    while (!Files.exists(Path.of(file + ".go"))) {
      Thread.sleep(10);
    }
    try (var context = MDC.putCloseable("note", "context " + body)) {
      AUDIT.warn("printing " + body, new IllegalStateException("cause " + body));
    }
    Files.writeString(Path.of(file), body);
  }

  @PostMapping("/office/upgrade")
  void upgrade(HttpServletRequest request) throws IOException, ServletException {
    request.upgrade(Greeting.class);
  }

  public static class Greeting implements HttpUpgradeHandler {
    @Override
    public void init(WebConnection connection) {
      try (var out = connection.getOutputStream()) {
        Markers.print("upgraded");
        out.print("hello");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void destroy() {}
  }
}
