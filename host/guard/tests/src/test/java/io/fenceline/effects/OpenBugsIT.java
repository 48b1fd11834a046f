package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.util.LRUMap;
import com.google.common.util.concurrent.MoreExecutors;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.guard.Gate;
import io.fenceline.harness.KnownBug;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamWriter;
import org.junit.jupiter.api.Test;

/** What the guard should do and does not yet. Each is among the known issues. */
class OpenBugsIT extends OnCluster {
  private static final String SECRET = "secret";

  @Test
  @KnownBug(name = "refused-bytes-leave-with-next-patient", failsWith = "the shared file")
  void bytesThatALibraryKeptAfterARefusalDoNotLeaveWithTheNextPatients() throws Exception {
    Path path = directory.resolve("records");
    OutputStream file = Files.newOutputStream(path);
    XMLStreamWriter shared =
        XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(file, "ISO-8859-1");
    guard.run(ticket, permit -> shared.writeCharacters(SECRET));
    revoke();
    var unused = catchThrowable(() -> guard.run(othersTicket, permit -> shared.flush()));
    assertThat(path).content().as("the shared file").doesNotContain(SECRET);
  }

  @Test
  @KnownBug(name = "download-to-file-is-refused", failsWith = "a valid download")
  void aDownloadIsWrittenToAFileUnderItsEffect() throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 500_000);
            exchange.getResponseBody().write(new byte[500_000]);
          }
        });
    Gate.declare("listener:" + server.getAddress().getPort());
    server.start();
    try {
      var request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
              .build();
      var client = HttpClient.newHttpClient();
      var toFile = BodyHandlers.ofFile(directory.resolve("download"));
      assertThat(catchThrowable(() -> guard.run(ticket, permit -> client.send(request, toFile))))
          .as("a valid download")
          .isNull();
    } finally {
      server.stop(0);
    }
  }

  @Test
  @KnownBug(name = "library-cache-serves-revoked", failsWith = "the other patient's file")
  void librarysCacheGivesNothingAfterTheReceipt() throws Exception {
    Path path = fixture(directory.resolve("other"), new byte[0]);
    LRUMap<String, String> cache = new LRUMap<>(1, 10);
    guard.run(ticket, permit -> cache.put("row", SECRET));
    revoke();
    guard.run(othersTicket, permit -> Files.writeString(path, "" + cache.get("row")));
    assertThat(path).content().as("the other patient's file").doesNotContain(SECRET);
  }

  @Test
  @KnownBug(name = "receipt-omits-declarations", failsWith = "the receipt's components")
  void receiptListsWhatAComponentHasDeclared() {
    Gate.declare("address:localhost:4318");
    assertThat(revoke().components().toString())
        .as("the receipt's components")
        .contains("localhost:4318");
  }

  @Test
  @KnownBug(name = "wrapped-task-is-refused", failsWith = "the valid task")
  void taskInALibrarysOwnQueueWritesUnderItsEffectsTickets() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    Runnable task =
        () ->
            failure.complete(
                catchThrowable(() -> Files.writeString(directory.resolve("valid"), "valid")));
    ExecutorService pool = Executors.newSingleThreadExecutor();
    guard.run(ticket, permit -> MoreExecutors.newSequentialExecutor(pool).execute(task));
    pool.shutdown();
    assertThat(failure.get()).as("the valid task").isNull();
  }
}
