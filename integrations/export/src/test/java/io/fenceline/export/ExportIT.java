package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.SlowReader;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("java17")
class ExportIT {
  /** More than a reader's kernel holds, and less than ours does: every write returns. */
  private static final int FITS_IN_OUR_SOCKET = 1 << 20;

  private static TestCluster cluster;
  private static TestHost host;
  private static Guard guard;
  private static ExportServer server;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    host = cluster.addHost("host");
    guard = host.guard("exporter");
    server = ExportServer.onLoopback(guard, 0, ExportIT::serveZeros).direct();
  }

  @AfterAll
  static void stop() throws Exception {
    server.close();
    cluster.close();
  }

  @Test
  void aLargeExportArrivesWhole() throws Exception {
    byte[] data = new byte[20_000_001];
    new Random(1).nextBytes(data);
    var source = Ticketed.of(cluster.grant("whole", "labs"), data);
    ExportServer.Handler handler =
        (unused, response) -> response.transfer(source.map(ByteArrayInputStream::new));
    try (var own = ExportServer.onLoopback(guard, 0, handler).direct()) {
      HttpResponse<byte[]> response = get(own.port(), "/");
      assertThat(response.body()).isEqualTo(data);
      assertThat(response.headers().allValues("cache-control")).containsExactly("no-store");
    }
  }

  @Test
  void rowsOfManyGrantsGoOutWithoutTheRevokedOne() throws Exception {
    var grants =
        IntStream.range(0, 2_000).mapToObj(i -> Grant.of("row" + i, "app", "labs")).toList();
    var rows =
        cluster.client().grantBatch(grants, true).get().tickets().stream()
            .map(ticket -> Ticketed.of(Ticket.parse(ticket), new byte[10]))
            .toList();
    cluster.revoke("row777", "labs");
    try (var own =
        ExportServer.onLoopback(
                guard, 0, (unused, response) -> response.closingLine(Long::toString).writeAll(rows))
            .direct()) {
      assertThat(get(own.port(), "/").body()).hasSize(19_990 + 1).endsWith('1');
    }
  }

  @Test
  void aRevokeLeavesNothingToDrainOfARunningExport() throws Exception {
    assertNothingDrains(server.port(), "running", Integer.MAX_VALUE, () -> {});
  }

  @Test
  void aRevokeLeavesNothingToDrainAfterTheLastWriteHasReturned() throws Exception {
    assertNothingDrains(server.port(), "written", FITS_IN_OUR_SOCKET, () -> {});
  }

  @Test
  void aFrozenExporterLeavesNothingToDrain(@TempDir Path logs) throws Exception {
    int port = FreePorts.one();
    try (Child child =
        Child.java(logs.resolve("log"), Exporter.class.getName(), host.directory(), port)) {
      child.awaitOutput("serving");
      assertNothingDrains(port, "frozen", Integer.MAX_VALUE, () -> child.signal("STOP"));
      assertThat(child.process().waitFor()).as("killed by its timer").isEqualTo(128 + 9);
    }
  }

  @Test
  void aCutOffResetsExportsAndRefusesNewOnesWithoutAKill() throws Exception {
    TestHost other = cluster.addHost("cut-off");
    Guard alone = other.guard("exporter");
    try (var own = ExportServer.onLoopback(alone, 0, ExportIT::serveZeros).direct()) {
      assertNothingDrains(own.port(), "split", Integer.MAX_VALUE, other::cutOff);
      var refused = get(own.port(), "/" + cluster.grant("valid", "labs") + "/1");
      assertThat(refused.statusCode()).isEqualTo(503);
      assertThat(new String(refused.body(), UTF_8)).contains("lease-expired");
    }
    other.heal();
  }

  @Test
  void anExportThatWasSlowToStartLeavesNothingToDrain() throws Exception {
    ExportServer.Handler handler =
        (request, response) -> {
          response.write(Ticketed.of(Ticket.parse(request.path().split("/", -1)[1]), new byte[1]));
          Thread.sleep(1_500);
          serveZeros(request, response);
        };
    try (var own = ExportServer.onLoopback(guard, 0, handler).direct()) {
      assertNothingDrains(own.port(), "hesitant", Integer.MAX_VALUE, () -> Thread.sleep(1_500));
    }
  }

  @Test
  void aHandlerThatIsStuckElsewhereDoesNotHoldTheReceipt() throws Exception {
    var data = Ticketed.of(cluster.grant("stuck", "labs"), new byte[100]);
    var stuck = new CountDownLatch(1);
    var unstuck = new CountDownLatch(1);
    ExportServer.Handler handler =
        (unused, response) -> {
          response.write(data);
          stuck.countDown();
          unstuck.await();
          response.write(data);
        };
    try (var own = ExportServer.onLoopback(guard, 0, handler).direct();
        var reader = SlowReader.withRoomLeft(own.port(), "/")) {
      stuck.await();
      int held = reader.held();
      assertThat(cluster.revoke("stuck", "labs").counts().pending()).isZero();
      unstuck.countDown();
      assertThat(reader.readUntilReset()).isEqualTo(held);
    }
  }

  @Test
  void aRevokedTicketGetsAProblemAndNoData() throws Exception {
    Ticket ticket = cluster.grant("early", "labs");
    cluster.revoke("early", "labs");
    var response = get(server.port(), "/" + ticket + "/1");
    assertThat(response.statusCode()).isEqualTo(403);
    assertThat(new String(response.body(), UTF_8)).contains("revoked");
  }

  /** A component that serves exports. */
  static final class Exporter {
    public static void main(String[] arguments) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(arguments[0]), "frozen", "test", "tests"));
      own.awaitLease(Duration.ofMinutes(1));
      ExportServer.onLoopback(own, Integer.parseInt(arguments[1]), ExportIT::serveZeros).direct();
      System.out.println("serving");
    }
  }

  private interface Fault {
    void apply() throws Exception;
  }

  private static void assertNothingDrains(int port, String patient, int bytes, Fault fault)
      throws Exception {
    try (var reader = new SlowReader(port, "/" + cluster.grant(patient, "labs") + "/" + bytes)) {
      int held = reader.held();
      fault.apply();
      Receipt receipt = cluster.revoke(patient, "labs");
      assertThat(reader.readUntilReset())
          .as("bytes read after the receipt")
          .isLessThanOrEqualTo(held);
      assertThat(receipt.completed().earliest())
          .isBefore(receipt.accepted().latest().plusSeconds(5));
    }
  }

  /** Answers /TICKET/BYTES. */
  private static void serveZeros(Request request, HttpExport response) throws Exception {
    String[] parts = request.path().split("/", -1);
    for (int left = Integer.parseInt(parts[2]); left > 0; left -= 65_536) {
      response.write(Ticketed.of(Ticket.parse(parts[1]), new byte[Math.min(left, 65_536)]));
    }
  }

  private static HttpResponse<byte[]> get(int port, String path) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    try (var reader = Gate.exempt()) {
      return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofByteArray());
    }
  }

  @Test
  void aTransferThatIsRevokedHalfWayCutsTheResponseOffWhateverItsHandlerDoes() throws Exception {
    InputStream rest =
        new ByteArrayInputStream(new byte[10]) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            cluster.revoke("half", "labs");
            return super.read(bytes, offset, length);
          }
        };
    var document =
        Ticketed.of(
            cluster.grant("half", "labs"),
            new SequenceInputStream(new ByteArrayInputStream(new byte[10]), rest));
    ExportServer.Handler goesOn =
        (unused, response) ->
            assertThatThrownBy(() -> response.transfer(document)).isInstanceOf(Refused.class);
    try (var own = ExportServer.onLoopback(guard, 0, goesOn).direct()) {
      assertThatIOException().isThrownBy(() -> get(own.port(), "/"));
    }
  }

  @Test
  @KnownBug(name = "large-revoked-record-breaks-download", failsWith = "the other patient's record")
  void aRevokeOfALargeRecordLeavesTheRestOfADownload() throws Exception {
    var rows =
        List.of(
            Ticketed.of(cluster.grant("large", "rows"), new byte[FITS_IN_OUR_SOCKET]),
            Ticketed.of(cluster.grant("small", "rows"), new byte[] {'#'}));
    try (var own =
            ExportServer.onLoopback(
                    guard,
                    0,
                    (unused, response) ->
                        response.header("content-type", "application/x-ndjson").writeAll(rows))
                .direct();
        var reader = Gate.exempt();
        var socket = new Socket()) {
      socket.setReceiveBufferSize(65_536);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), own.port()));
      socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      Wait.until(
          "the record", Duration.ofSeconds(20), () -> socket.getInputStream().available() > 10_000);
      cluster.revoke("large", "rows");
      var body = new ByteArrayOutputStream();
      var reset = catchThrowable(() -> socket.getInputStream().transferTo(body));
      assertThat(body.toString(UTF_8).endsWith("#"))
          .as("the other patient's record, after %s", reset)
          .isTrue();
    }
  }
}
