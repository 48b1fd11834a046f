package io.fenceline.cli.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.receipt.Witness;
import io.fenceline.receipt.Witness.Answer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A witness over HTTP, as C2SP tlog-witness has it. Signatures authenticate both sides. */
public final class WitnessServer implements AutoCloseable {
  static final String PATH = "/add-checkpoint";
  static final int MAX_BODY_BYTES = 128 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(WitnessServer.class);

  static {
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("jdk.httpserver.maxConnections", "256");
  }

  private final Witness witness;
  private final HttpServer server;

  public WitnessServer(InetSocketAddress address, Witness witness) throws IOException {
    this.witness = witness;
    server = HttpServer.create(address, 0, "/", this::serve);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Answer answer = answer(exchange);
      byte[] body = answer.body().getBytes(UTF_8);
      exchange
          .getResponseHeaders()
          .set(
              "Content-Type",
              answer.status() == Witness.CONFLICT
                  ? "text/x.tlog.size"
                  : "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(answer.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Answer answer(HttpExchange exchange) throws IOException {
    if (!exchange.getRequestURI().getPath().equals(PATH)) {
      return new Answer(404, "a witness serves " + PATH + "\n");
    }
    if (!exchange.getRequestMethod().equals("POST")) {
      return new Answer(405, "send a POST\n");
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      return new Answer(413, "the body is over " + MAX_BODY_BYTES + " bytes\n");
    }
    String header = exchange.getRequestHeaders().getFirst(Witness.ENDORSEMENT_HEADER);
    String endorsement;
    try {
      endorsement = header == null ? null : new String(Base64.getDecoder().decode(header), UTF_8);
    } catch (IllegalArgumentException e) {
      return new Answer(400, Witness.ENDORSEMENT_HEADER + " is not base64\n");
    }
    try {
      String request = new String(body, UTF_8);
      Answer answer = witness.add(request, endorsement);
      if (answer.status() == Witness.INCONSISTENT) {
        LOG.error(
            "refused a checkpoint that the cluster signed, which may be a fork:\n{}", request);
      }
      return answer;
    } catch (IOException e) {
      LOG.error("cannot save the checkpoint", e);
      return new Answer(500, "the witness cannot save the checkpoint\n");
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
