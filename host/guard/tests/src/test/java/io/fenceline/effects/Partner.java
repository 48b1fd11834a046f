package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fenceline.guard.Gate;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Threads;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;

/** Mocks of the services that a component sends to, on loopback. They keep all that they get. */
@SuppressWarnings("FutureReturnValueIgnored") // A thread ends when its socket is closed.
final class Partner implements AutoCloseable {
  private final List<String> received = new CopyOnWriteArrayList<>();
  private final HttpServer http = HttpServer.create(newAddress(), 0);
  private final HttpsServer https = HttpsServer.create(newAddress(), 0);
  private final ServerSocket redis =
      new ServerSocket(FreePorts.one(), 50, InetAddress.getLoopbackAddress());

  Partner(SSLContext tls) throws IOException {
    https.setHttpsConfigurator(new HttpsConfigurator(tls));
    for (HttpServer server : List.of(http, https)) {
      Gate.declare("listener:" + server.getAddress().getPort());
      server.createContext(
          "/",
          exchange -> {
            received.add(new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
          });
      server.start();
    }
    Gate.declare("listener:" + redisPort());
    Threads.submit(() -> {
      while (true) {
        Socket client = redis.accept();
        Threads.submit(() -> serveRedis(client));
      }
    });
  }

  /** A declaration lasts as long as the JVM, so no later case may get the same port. */
  private static InetSocketAddress newAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one());
  }

  URI uri(boolean tls) {
    return URI.create(
        (tls ? "https" : "http") + "://localhost:" + (tls ? https : http).getAddress().getPort());
  }

  int redisPort() {
    return redis.getLocalPort();
  }

  /** The bodies of requests, and the words of commands. */
  String received() {
    return String.join("\n", received);
  }

  /** A command is an array of strings, each after a line with its length. */
  private boolean serveRedis(Socket client) throws IOException {
    try (client) {
      var in = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
      for (String head = in.readLine(); head != null; head = in.readLine()) {
        List<String> words = new ArrayList<>();
        while (words.size() < Integer.parseInt(head.substring(1))) {
          in.readLine();
          words.add(in.readLine());
        }
        received.addAll(words);
        String reply =
            switch (words.get(0).toUpperCase(Locale.ROOT)) {
              case "HELLO" -> "-ERR unknown command 'HELLO'";
              case "PING" -> "+PONG";
              default -> "+OK";
            };
        client.getOutputStream().write((reply + "\r\n").getBytes(ISO_8859_1));
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    http.stop(0);
    https.stop(0);
    redis.close();
  }
}
