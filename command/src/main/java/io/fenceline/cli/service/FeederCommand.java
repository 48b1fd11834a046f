package io.fenceline.cli.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.agent.Feeder;
import io.fenceline.base.Addresses;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.ShutdownHook;
import io.fenceline.cli.local.FeederConfig;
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
    name = "feeder",
    description = "Feeds about a hundred hosts from one connection to the log. Runs until SIGTERM.")
public final class FeederCommand extends BaseCommand {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The feeder's feeder.json, from 'fenceline credential issue --feeder'.")
  Path file = Path.of("");

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serve /metrics for Prometheus here, over plain HTTP. They are counts only.")
  @Nullable String metrics;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    FeederConfig config = FeederConfig.read(file);
    Feeder feeder = config.start();
    ShutdownHook.stopAtExit(feeder::close);
    if (metrics != null) {
      serveMetrics(feeder, metrics);
    }
    print(Map.of("listen", config.listen()), () -> "The feeder listens on " + config.listen());
    new CountDownLatch(1).await();
    return Exit.DONE;
  }

  private static void serveMetrics(Feeder feeder, String address) throws IOException {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Gauge.builder("fenceline.feeder.agents", () -> feeder.counts().agents()).register(meters);
    Gauge.builder("fenceline.feeder.in.touch", () -> feeder.counts().node().isEmpty() ? 0 : 1)
        .register(meters);
    FunctionCounter.builder(
            "fenceline.feeder.received.bytes", feeder, f -> f.counts().bytesFromLog())
        .register(meters);
    FunctionCounter.builder("fenceline.feeder.sent.bytes", feeder, f -> f.counts().bytesToAgents())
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
