package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.util.LRUMap;
import io.fenceline.guard.Gate;
import io.fenceline.harness.KnownBug;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.apache.hc.core5.http.impl.io.SessionOutputBufferImpl;
import org.junit.jupiter.api.Test;

/** What the guard should do and does not yet. Each is among the known issues. */
class OpenBugsIT extends OnCluster {
  private static final String SECRET = "secret";

  @Test
  @KnownBug(name = "refused-bytes-leave-with-next-patient", failsWith = "the shared file")
  void bytesThatALibraryKeptAfterARefusalDoNotLeaveWithTheNextPatients() throws Exception {
    Path path = directory.resolve("records");
    OutputStream file = Files.newOutputStream(path);
    var shared = new SessionOutputBufferImpl(1_024);
    guard.run(ticket, permit -> shared.write(SECRET.getBytes(UTF_8), file));
    revoke();
    var unused = catchThrowable(() -> guard.run(othersTicket, permit -> shared.flush(file)));
    assertThat(path).content().as("the shared file").doesNotContain(SECRET);
  }

  @Test
  @KnownBug(name = "unix-socket-is-read-after-receipt", failsWith = "what the reader got")
  void readerOfAUnixSocketGetsNothingAfterTheReceipt() throws Exception {
    var address = UnixDomainSocketAddress.of(directory.resolve("socket"));
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address)) {
      try (SocketChannel sender = SocketChannel.open(address)) {
        var unused =
            catchThrowable(() -> guard.run(ticket, permit -> sender.write(UTF_8.encode(SECRET))));
      }
      revoke();
      try (SocketChannel peer = server.accept()) {
        assertThat(Channels.newInputStream(peer).readAllBytes())
            .as("what the reader got")
            .isEmpty();
      }
    }
  }

  @Test
  @KnownBug(name = "remote-write-lands-after-receipt", failsWith = "what the store got")
  void storeThatIsSlowGetsNothingAfterTheReceipt() throws Exception {
    try (Peer store = new Peer()) {
      try (OutputStream upload = store.connect().getOutputStream()) {
        var unused =
            catchThrowable(() -> guard.run(ticket, permit -> upload.write(SECRET.getBytes(UTF_8))));
      }
      revoke();
      assertThat(store.in().readAllBytes()).as("what the store got").isEmpty();
    }
  }

  @Test
  @KnownBug(name = "log-line-lands-after-receipt", failsWith = "what the collector gained")
  void lineThatAnAppenderGathersDoesNotLandAfterTheReceipt() throws Exception {
    List<String> gathered = new ArrayList<>();
    List<String> sent = new ArrayList<>();
    var collector =
        new StreamHandler() {
          @Override
          public synchronized void publish(LogRecord line) {
            gathered.add(line.getMessage());
          }

          @Override
          public synchronized void close() {
            sent.addAll(gathered);
          }
        };
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(collector);
    guard.run(ticket, permit -> logger.severe(SECRET));
    revoke();
    collector.close();
    assertThat(sent).as("what the collector gained").doesNotContain(SECRET);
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
    var loop = new DefaultEventExecutor();
    guard.run(ticket, permit -> loop.execute(task));
    var unused = loop.shutdownGracefully();
    assertThat(failure.get()).as("the valid task").isNull();
  }
}
