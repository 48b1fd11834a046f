package io.fenceline.example.effects;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedSocketStream;
import io.fenceline.harness.Directories;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestCluster;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.GZIPOutputStream;

/** What each sink and each intercepted call costs in an effect, against the same call outside. */
final class SinksBench {
  private static final int PASSES = 5;
  private static final long PASS_NANOS = 80_000_000;

  private final Guard guard;
  private final Ticket ticket;

  private interface Step {
    void run() throws Exception;
  }

  private SinksBench(Guard guard, Ticket ticket) {
    this.guard = guard;
    this.ticket = ticket;
  }

  public static void main(String[] args) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    Path home = Files.createTempDirectory("sinks");
    try (TestCluster cluster = new TestCluster(home, 1);
        var callsOutsideEffects = Gate.exempt()) {
      var bench =
          new SinksBench(cluster.addHost("host").guard("bench"), cluster.grant("p", "labs"));
      for (int size : new int[] {100, 1 << 20}) {
        byte[] bytes = new byte[size];
        new Random(1).nextBytes(bytes);
        bench.files(Path.of("/dev/null"), bytes);
        bench.sockets(bytes);
        bench.requests(bytes);
      }
      bench.tasks();
    } finally {
      Directories.delete(home);
    }
    System.exit(0);
  }

  private void files(Path path, byte[] bytes) throws Exception {
    try (OutputStream plain = Files.newOutputStream(path);
        GuardedFile file = GuardedFile.append(path);
        var buffer = new BufferedOutputStream(plain);
        var gzip = new GZIPOutputStream(plain);
        var objects = new ObjectOutputStream(buffer)) {
      compare("GuardedFile", bytes.length, () -> plain.write(bytes), () -> file.write(bytes));
      compare("buffer", bytes.length, () -> buffer.write(bytes));
      compare("gzip", bytes.length, () -> gzip.write(bytes));
      compare(
          "longs to an object stream",
          bytes.length,
          () -> {
            for (int i = 0; i < bytes.length / Long.BYTES; i++) {
              objects.writeLong(i);
            }
          });
      compare(
          "single bytes to a buffer",
          bytes.length,
          () -> {
            for (byte each : bytes) {
              buffer.write(each);
            }
          });
    } catch (IOException closedTwice) {
      // The streams share a file, and the first to close it fails the others' last writes.
    }
  }

  private void sockets(byte[] bytes) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 3, InetAddress.getLoopbackAddress());
        Socket plain = connect(server);
        Socket intercepted = connect(server);
        OutputStream sink = new GuardedSocketStream(connect(server))) {
      Step outside = () -> plain.getOutputStream().write(bytes);
      compare("GuardedSocketStream", bytes.length, outside, () -> sink.write(bytes));
      compare("socket", bytes.length, outside, () -> intercepted.getOutputStream().write(bytes));
    }
  }

  private static Socket connect(ServerSocket server) throws IOException {
    Socket socket = new Socket(server.getInetAddress(), server.getLocalPort());
    Socket peer = server.accept();
    var unused =
        Threads.submit(() -> peer.getInputStream().transferTo(OutputStream.nullOutputStream()));
    return socket;
  }

  private void requests(byte[] bytes) throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    Gate.declare("listener:" + server.getAddress().getPort());
    server.start();
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(bytes))
            .build();
    compare(
        "HttpClient",
        bytes.length,
        () -> client.send(request, HttpResponse.BodyHandlers.discarding()));
    server.stop(0);
  }

  private void tasks() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    compare("task", 0, () -> pool.submit(() -> {}).get());
    compare("child process", 0, () -> new ProcessBuilder("true").start().waitFor());
    pool.shutdown();
  }

  private void compare(String name, int bytes, Step step) throws Exception {
    compare(name, bytes, step, step);
  }

  private void compare(String name, int bytes, Step outside, Step inside) throws Exception {
    double plain = micros(outside);
    double guarded = micros(() -> guard.run(ticket, permit -> inside.run()));
    System.out.printf("%s, %d B: %.2f us, in an effect %.2f%n", name, bytes, plain, guarded);
  }

  /** The median of some passes, after as many to warm up. */
  private static double micros(Step step) throws Exception {
    double[] each = new double[PASSES];
    for (int pass = 0; pass < 2 * PASSES; pass++) {
      long start = System.nanoTime();
      int count = 0;
      for (; System.nanoTime() - start < PASS_NANOS; count++) {
        step.run();
      }
      each[pass % PASSES] = (System.nanoTime() - start) / 1e3 / count;
    }
    Arrays.sort(each);
    return each[PASSES / 2];
  }
}
