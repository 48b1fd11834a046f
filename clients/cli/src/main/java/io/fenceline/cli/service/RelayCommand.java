package io.fenceline.cli.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.agent.relay.Relay;
import io.fenceline.base.Addresses;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.ShutdownHook;
import io.fenceline.protocol.Credential;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    description = "Lets nearby agents share one copy of what they missed. Runs until SIGTERM.")
public final class RelayCommand extends BaseCommand {
  @Option(
      names = "--credential",
      required = true,
      paramLabel = "DIR",
      description = "A host's credential, from 'fenceline credential issue'.")
  Path credential = Path.of("");

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "What agents have as 'relay' in their agent.json.")
  String listen = "";

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serve /metrics for Prometheus here, over plain HTTP. They are counts only.")
  @Nullable String metrics;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Relay relay = new Relay(Addresses.resolve(listen), Credential.load(credential));
    ShutdownHook.stopAtExit(relay::close);
    if (metrics != null) {
      serveMetrics(relay, metrics);
    }
    print(Map.of("listen", listen), () -> "The relay listens on " + listen);
    new CountDownLatch(1).await();
    return Exit.DONE;
  }

  private static void serveMetrics(Relay relay, String address) throws IOException {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Gauge.builder("fenceline.relay.agents", () -> relay.counts().agents()).register(meters);
    FunctionCounter.builder("fenceline.relay.chunks.wanted", relay, r -> r.counts().wanted())
        .register(meters);
    FunctionCounter.builder("fenceline.relay.chunks.fetched", relay, r -> r.counts().fetched())
        .register(meters);
    HttpServer server =
        HttpServer.create(Addresses.resolve(address), 0, "/metrics", page(meters::scrape));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  /** {@code HttpHandlers.of} would first read a request's whole body into memory, however large. */
  static HttpHandler page(Supplier<String> text) {
    return exchange -> {
      try (exchange) {
        byte[] body = text.get().getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", "text/plain");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.getResponseBody().flush();
      }
    };
  }
}
