package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Targets;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.testkit.SlowReader;
import io.fenceline.testkit.TestCluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One patient's revoke does not spoil an export of many. */
class BulkExportIT {
  private static final int ROW_BYTES = 1_000;

  private static TestCluster cluster;
  private static Guard guard;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("exporter");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  /** One row has reached the reader, one would be next in the send queue, and one is far off. */
  @Test
  void aStalledExportGoesOnWithoutThoseWhoRevokeAndSaysSo() throws Exception {
    try (var server =
            serve(Rows.grant(cluster, "stalled", 10_000, ROW_BYTES), "application/x-ndjson");
        var reader = Gate.exempt();
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      int next = SlowReader.awaitFull(socket) / ROW_BYTES + 1;
      List.of(3, next, 9_000).forEach(patient -> cluster.revoke("p" + patient, "stalled"));

      var body = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      var lines = new ArrayList<>(body.lines().dropWhile(line -> !line.isEmpty()).skip(1).toList());
      assertThat(lines.remove(lines.size() - 1)).isEqualTo("{\"fenceline_left_out\":2}");
      assertThat(Rows.patients(lines)).isEqualTo(Rows.allBut(10_000, next, 9_000));
    }
  }

  @Test
  void aStalledExportGoesOnWithoutThoseWhoAreHeldIfItsReaderAsked() throws Exception {
    var rows = Rows.grant(cluster, "held", 10_000, ROW_BYTES);
    try (var server = serve(rows, "application/x-ndjson");
        var few = serve(rows.subList(8_999, 9_002), "application/fhir+ndjson");
        var reader = Gate.exempt();
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket
          .getOutputStream()
          .write("GET / HTTP/1.0\r\nFenceline-Leave-Out: held\r\n\r\n".getBytes(UTF_8));
      assertThat(SlowReader.awaitFull(socket)).isLessThan(9_000 * ROW_BYTES);
      cluster.client().hold(Targets.grant("p9000", TestCluster.APP, "held"), "case", "doubt").get();
      cluster.revoke("p9001", "held");
      var body = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      var lines = new ArrayList<>(body.lines().dropWhile(line -> !line.isEmpty()).skip(1).toList());
      assertThat(lines.remove(lines.size() - 1))
          .isEqualTo("{\"fenceline_left_out\":2,\"fenceline_held\":1}");
      assertThat(Rows.patients(lines)).isEqualTo(Rows.allBut(10_000, 9_000, 9_001));

      assertThat(get(few).body()).contains("503", "held");
      assertThat(get(few, HttpExport.LEAVE_OUT, "held").body())
          .hasLineCount(2)
          .contains("revoked records left out: 1; held records left out: 1");
      assertThat(get(few, HttpExport.LEAVE_OUT, "all").statusCode()).isEqualTo(400);
      assertThat(
              get(few, HttpExport.LEAVE_OUT, "held", Resumption.HEADER, hash(rows.get(8_999)))
                  .statusCode())
          .isEqualTo(409);
    }
  }

  @Test
  void theCountComesInTheFormThatTheReaderUnderstands() throws Exception {
    var rows = Rows.grant(cluster, "count", 3, 1);
    cluster.revoke("p1", "count");
    try (var fhir = serve(rows, "application/fhir+ndjson");
        var csv = serve(rows, "text/csv");
        var none = serve(rows.subList(1, 2), "text/csv");
        var reader = Gate.exempt();
        var socket = new Socket(InetAddress.getLoopbackAddress(), csv.port())) {
      assertThat(get(fhir).body().lines().toList().get(2))
          .contains("OperationOutcome", "left out: 1");
      assertThat(get(csv).body()).isEqualTo("0 x\n2 x\n# left out: 1\n");
      assertThat(get(none).headers().allValues(HttpExport.LEFT_OUT)).containsExactly("1");

      String request = "GET / HTTP/1.1\r\nHost: a\r\nTE: trailers\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(socket.getInputStream())
          .asString(UTF_8)
          .endsWith("\r\nfenceline-left-out: 1\r\n\r\n");
    }
  }

  @Test
  void aReaderThatTakesNoTrailersIsToldThatAPatientWasLeftOut() throws Exception {
    var rows = Rows.grant(cluster, "untold", 3, 1);
    cluster.revoke("p1", "untold");
    try (var csv = serve(rows, "text/csv")) {
      assertThat(get(csv).body()).as("the count of those left out").endsWith("# left out: 1\n");
    }
  }

  @Test
  void aReaderThatTakesNoTrailersIsToldOfAPatientWhoIsLeftOutLater() throws Exception {
    var rows = Rows.grant(cluster, "later", 3, 1);
    cluster.revoke("p1", "later");
    try (var csv =
        ExportServer.onLoopback(
                guard,
                0,
                (request, response) -> {
                  response
                      .header("content-type", "text/csv")
                      .closingLine(BulkExportIT::closingLine)
                      .write(rows.get(0));
                  response.writeAll(rows.subList(1, 3));
                })
            .direct()) {
      assertThat(get(csv).body()).isEqualTo("0 x\n2 x\n# left out: 1\n");
    }
  }

  @Test
  void aDownloadThatCouldNotSayWhatItLeftOutIsRefusedBeforeItsFirstByte() throws Exception {
    var rows = Rows.grant(cluster, "uncounted", 3, 1);
    try (var server =
        ExportServer.onLoopback(
                guard,
                0,
                (request, response) -> {
                  if (request.headers().get("accept-encoding") != null) {
                    response.header("content-encoding", "gzip");
                  }
                  response
                      .header("content-type", request.headers().get("accept", ""))
                      .writeAll(rows);
                })
            .direct()) {
      for (var refused :
          List.of(
              get(server, "accept", "text/csv"),
              get(server, "accept", "application/x-ndjson", "accept-encoding", "gzip"))) {
        assertThat(refused.statusCode()).isEqualTo(406);
        assertThat(refused.body()).contains("TE: trailers", "closing line").doesNotContain("0 x");
      }
      assertThat(get(server, "accept", "text/csv", "te", "trailers").body()).hasLineCount(3);
    }
  }

  @Test
  void anExportResumesAfterTheLastRecordThatTheReaderHas() throws Exception {
    var rows = Rows.grant(cluster, "resumed", 2_000, 10);
    cluster.revoke("p5", "resumed");
    cluster.revoke("p1998", "resumed");
    try (var server = serve(rows, "text/csv")) {
      var rest = get(server, Resumption.HEADER, hash(rows.get(1_995)));
      assertThat(rest.body()).hasLineCount(4).endsWith("# left out: 2\n");
      assertThat(Rows.patients(rest.body().lines().limit(3).toList()))
          .containsExactly(1_996, 1_997, 1_999);
      assertThat(get(server, Resumption.HEADER, hash(rows.get(5))).statusCode()).isEqualTo(409);
      assertThat(get(server, Resumption.HEADER, "7").statusCode()).isEqualTo(400);
    }
  }

  private static String closingLine(long count) {
    return "# left out: " + count + "\n";
  }

  private static String hash(Ticketed<byte[]> row) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(row.uncheckedValue()));
  }

  private static ExportServer serve(List<Ticketed<byte[]>> rows, String type) throws Exception {
    return ExportServer.onLoopback(
            guard,
            0,
            (request, response) -> {
              if (type.equals("text/csv")) {
                response.closingLine(BulkExportIT::closingLine);
              }
              response.header("content-type", type).writeAll(rows);
            })
        .direct();
  }

  private static HttpResponse<String> get(ExportServer server, String... headers) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port()));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try (var reader = Gate.exempt()) {
      return HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
