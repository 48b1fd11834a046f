package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Wait;
import java.io.BufferedOutputStream;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Bytes that the JDK moves for an effect: its HTTP client, file transfers and compression. */
@Tag("java17")
class TransfersIT extends OnCluster {
  private final HttpClient http = HttpClient.newHttpClient();

  private static HttpRequest upload(InetSocketAddress to) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + to.getPort()))
        .POST(BodyPublishers.ofByteArray(new byte[20 * Peer.BYTES]))
        .build();
  }

  private void assertRevokeCutsOff(Peer peer) throws Exception {
    Wait.until("bytes", PATIENCE, () -> peer.in().available() > 1000);
    revoke();
    peer.assertNothingMoreArrives();
  }

  @Test
  void downloadIsWrittenToItsFileOnlyUnderItsSendersTickets() throws Exception {
    var mayAnswer = new Semaphore(1);
    var asked = new Semaphore(0);
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            asked.release();
            mayAnswer.acquireUninterruptibly();
            exchange.sendResponseHeaders(200, 500_000);
            exchange.getResponseBody().write(new byte[500_000]);
          }
        });
    int port = server.getAddress().getPort();
    Gate.declare("listener:" + port);
    server.start();
    try {
      var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port)).build();
      var client = HttpClient.newHttpClient();
      Path valid = directory.resolve("valid");
      guard.<Exception>run(ticket, permit -> client.send(request, BodyHandlers.ofFile(valid)));
      assertThat(valid).hasSize(500_000);

      Path late = directory.resolve("late");
      var download =
          guard.call(
              List.of(ticket),
              EffectOptions.DEFAULT,
              permit -> client.sendAsync(request, BodyHandlers.ofFile(late)));
      asked.acquire(2);
      revoke();
      mayAnswer.release();
      assertThat(download).failsWithin(PATIENCE);
      assertThat(late).doesNotExist();
    } finally {
      mayAnswer.release();
      server.stop(0);
    }
  }

  @Test
  void httpClientsUploadEndsBeforeTheReceipt() throws Exception {
    try (Peer peer = new Peer()) {
      Future<?> job = begin(permit -> http.send(upload(peer.address()), BodyHandlers.discarding()));
      assertRevokeCutsOff(peer);
      assertRevoked(job);
    }
  }

  @Test
  void soDoesOneThatTheEffectDidNotWaitFor() throws Exception {
    try (Peer peer = new Peer()) {
      var answer =
          guard.call(
              List.of(ticket),
              EffectOptions.DEFAULT,
              permit -> http.sendAsync(upload(peer.address()), BodyHandlers.discarding()));
      assertRevokeCutsOff(peer);
      assertThat(answer.handle((response, failure) -> failure).get()).isNotNull();
    }
  }

  @Test
  void pooledConnectionServesOthersAfterARevoke() throws Exception {
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    server.createContext(
        "/",
        exchange -> {
          int length = exchange.getRequestBody().readAllBytes().length;
          byte[] body = (length + " from " + exchange.getRemoteAddress()).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    Gate.declare("listener:" + server.getAddress().getPort());
    server.start();
    try {
      HttpRequest request = upload(server.getAddress());
      String first = send(ticket, request).body();
      assertThat(first).startsWith(20 * Peer.BYTES + " from");
      revoke();
      try (Permit.Scope noData = Gate.exempt()) {
        assertThat(http.send(request, BodyHandlers.ofString()).body()).isEqualTo(first);
      }
      assertThat(send(othersTicket, request).body()).isEqualTo(first);
    } finally {
      server.stop(0);
    }
  }

  private HttpResponse<String> send(Ticket under, HttpRequest request) throws Exception {
    return guard.<HttpResponse<String>, Exception>call(
        List.of(under),
        EffectOptions.DEFAULT,
        permit -> http.send(request, BodyHandlers.ofString()));
  }

  @Test
  void fileThatIsTransferredToASocketIsHeldLikeAWrite() throws Exception {
    Path path = fixture(directory.resolve("export"), new byte[Peer.BYTES]);
    try (Peer peer = new Peer();
        SocketChannel socket = SocketChannel.open(peer.address());
        FileChannel file = FileChannel.open(path)) {
      socket.setOption(StandardSocketOptions.SO_SNDBUF, 4 * Peer.BYTES);
      guard.run(
          ticket,
          permit -> assertThat(file.transferTo(0, Peer.BYTES, socket)).isEqualTo(Peer.BYTES));
      assertRevokeCutsOff(peer);
    }
  }

  @Test
  void encodersHoldNothingOnceTheEffectIsOver() throws Exception {
    Path packed = directory.resolve("records.gz");
    Path plain = directory.resolve("records");
    try (var gzip = new GZIPOutputStream(Files.newOutputStream(packed));
        Writer encoder = Channels.newWriter(FileChannel.open(plain, CREATE, WRITE), UTF_8)) {
      guard.run(ticket, permit -> gzip.write("one".getBytes(UTF_8)));
      guard.run(ticket, permit -> encoder.write("two"));
      try (InputStream soFar = new GZIPInputStream(Files.newInputStream(packed))) {
        assertThat(soFar.readNBytes(3)).asString(UTF_8).isEqualTo("one");
      }
      assertThat(plain).hasContent("two");
    }
  }

  @Test
  void objectStreamHoldsNoPrimitivesOnceTheEffectIsOver() throws Exception {
    for (boolean buffered : List.of(false, true)) {
      Path path = directory.resolve("objects-" + buffered);
      try (OutputStream file = Files.newOutputStream(path);
          var out = new ObjectOutputStream(buffered ? new BufferedOutputStream(file) : file)) {
        guard.run(
            ticket,
            permit -> {
              out.writeInt(7);
              out.writeObject(List.of("labs"));
              out.writeUTF("result");
              out.writeDouble(1.5);
            });
        try (var soFar = new ObjectInputStream(Files.newInputStream(path))) {
          assertThat(soFar.readInt()).isEqualTo(7);
          assertThat(soFar.readObject()).isEqualTo(List.of("labs"));
          assertThat(soFar.readUTF()).isEqualTo("result");
          assertThat(soFar.readDouble()).isEqualTo(1.5);
        }
      }
    }
  }

  @Test
  void asynchronousChannelsAreRefusedInsideAnEffectOnly() throws Exception {
    Path path = directory.resolve("records");
    ByteBuffer secret = ByteBuffer.wrap("secret".getBytes(UTF_8));
    try (Peer peer = new Peer();
        var socket = AsynchronousSocketChannel.open();
        var file = AsynchronousFileChannel.open(path, CREATE, WRITE)) {
      socket.connect(peer.address()).get();
      Gate.declare("file:" + path, "address:127.0.0.1:" + peer.address().getPort());
      assertThatThrownBy(() -> guard.<Exception>run(ticket, permit -> socket.write(secret).get()))
          .isInstanceOf(UnsupportedOperationException.class)
          .hasMessageContaining("Use a SocketChannel");
      assertThatThrownBy(() -> guard.<Exception>run(ticket, permit -> file.write(secret, 0).get()))
          .isInstanceOf(UnsupportedOperationException.class)
          .hasMessageContaining("Use a FileChannel");
      socket.write(ByteBuffer.wrap("open".getBytes(UTF_8))).get();
      file.write(ByteBuffer.wrap("open".getBytes(UTF_8)), 0).get();
      socket.shutdownOutput();
      assertThat(peer.in()).hasContent("open");
      assertThat(path).hasContent("open");
    }
  }

  @Test
  void zipFileStaysWholeWhereverItsEntriesEnd() throws Exception {
    Path path = directory.resolve("records.zip");
    try (var zip = new ZipOutputStream(Files.newOutputStream(path))) {
      for (String name : List.of("closed", "left open", "last")) {
        guard.run(
            ticket,
            permit -> {
              zip.putNextEntry(new ZipEntry(name));
              zip.write(name.getBytes(UTF_8));
              if (name.equals("closed")) {
                zip.closeEntry();
              }
            });
      }
    }
    try (ZipFile zip = new ZipFile(path.toFile())) {
      assertThat(zip.stream())
          .hasSize(3)
          .allSatisfy(entry -> assertThat(zip.getInputStream(entry)).hasContent(entry.getName()));
    }
  }
}
