package io.fenceline.cli.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class FeederCommandTest {
  @Test
  void metricsAreServedWithoutHoldingTheRequestsBody() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(loopback, FreePorts.one()),
            0,
            "/metrics",
            FeederCommand.page(() -> "up 1\n"));
    server.start();
    try (Socket socket = new Socket(loopback, server.getAddress().getPort())) {
      socket.setSoTimeout(30_000);
      String request =
          "GET /metrics HTTP/1.1\r\nHost: feeder\r\nContent-Length: 1000000000\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      // A handler that reads the body first fails here, and sends nothing.
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200")
          .endsWith("\r\n\r\nup 1\n");
    } finally {
      server.stop(0);
    }
  }
}
