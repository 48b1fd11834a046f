package io.fenceline.blackbox;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * A plain Java component with default settings, and a thread for each route. The routes named
 * "unguarded" ignore revokes and are exempt from the gate, to show that the observers see a late
 * write. machine/stacks.py gives the settings, as system properties.
 */
public final class Worker {
  private interface Loop {
    void run() throws Exception;
  }

  private final String name = setting("name");
  private final InetSocketAddress recorder =
      new InetSocketAddress(setting("dispatcher.host"), port("dispatcher"));

  private Worker() {}

  public static void main(String[] args) throws Exception {
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> halt(failure));
    new Worker().run();
  }

  private void run() throws Exception {
    Guard guard = Guard.open(GuardOptions.of(Path.of(setting("guards")), name, "java", "audit"));
    Gate.declare("address:" + recorder.getHostString() + ":" + recorder.getPort());
    Path files = Path.of(setting("files"));
    start(new LocalRoutes(guard, files, port("reader")).all());
    var database = new DatabaseRoutes(guard, setting("database"));
    start(database.all(files));
    var _ = database.serveDownloads(port("download"));
    var kafka = new KafkaRoutes(guard, setting("broker"), setting("keyring"));
    start(kafka.all());
    String route = name + "/consumer";
    kafka.consume(route, files.resolve("consumer"), new Dispatcher(recorder, route));
  }

  private void start(Map<String, Route> routes) throws IOException {
    for (var route : routes.entrySet()) {
      var dispatcher = new Dispatcher(recorder, name + "/" + route.getKey());
      new Thread(() -> orHalt(() -> dispatcher.serve(route.getValue())), route.getKey()).start();
    }
  }

  private static void orHalt(Loop loop) {
    try {
      loop.run();
    } catch (Exception failure) {
      halt(failure);
    }
  }

  /** The machine starts it again. */
  private static void halt(Throwable failure) {
    LoggerFactory.getLogger(Worker.class).error("stopping", failure);
    Runtime.getRuntime().halt(1);
  }

  private static int port(String of) {
    return Integer.parseInt(setting(of + ".port"));
  }

  private static String setting(String key) {
    return Objects.requireNonNull(System.getProperty(key), key);
  }
}
