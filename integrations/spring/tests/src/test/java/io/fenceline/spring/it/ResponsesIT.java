package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Threads;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.testkit.SlowReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Responses, judged at the reader's socket. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ResponsesIT {
  /** Far more than the sockets' buffers hold. */
  private static final int LARGE = 1_600;

  /**
   * More than the reader's buffer holds, and less than ours: the handler ends with bytes queued.
   */
  private static final int SMALL = 40;

  private static final int NOTE_BYTES = 10_000;
  private static final List<String> WAYS =
      List.of(
          "/stream/table?patient=",
          "/stream/buffered?patient=",
          "/stream/json?patient=",
          "/stream/writer?patient=",
          "/stream/future?patient=",
          "/stream/events?patient=",
          "/fhir/Observation?patient=");

  private static Site site;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    site.startApps(boot -> List.of("--own-readers=true", "--fhir=true"));
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
  }

  static Stream<Arguments> ways() {
    return Stream.of(Boot.values())
        .flatMap(boot -> WAYS.stream().map(way -> Arguments.of(boot, way)));
  }

  @ParameterizedTest
  @MethodSource("ways")
  void aValidResponseArrivesWholeAndIsNotBuffered(Boot boot, String way) throws Exception {
    Patient patient = patientWith(SMALL);
    var response = site.app(boot).get(way + patient.id());
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(tildes(response.body())).isEqualTo(SMALL * NOTE_BYTES);
    assertThat(response.headers().allValues("X-Accel-Buffering")).containsExactly("no");
    assertThat(response.headers().allValues("Cache-Control")).containsExactly("no-store");
  }

  @ParameterizedTest
  @MethodSource("ways")
  void aRevokeLeavesNothingInOurSendQueue(Boot boot, String way) throws Exception {
    App app = site.app(boot);
    Patient writing = patientWith(LARGE);
    Patient written = patientWith(SMALL);
    var asking = new FutureTask<>(() -> new SlowReader(app.port, way + writing.id()));
    Threads.start(asking);
    try (var queued = new SlowReader(app.port, way + written.id());
        var blocked = asking.get()) {
      assertNothingArrivesAfterTheReceipt(blocked, writing);
      assertThat(queued.held()).isLessThan(SMALL * NOTE_BYTES);
      assertNothingArrivesAfterTheReceipt(queued, written);
    }
    assertThat(app.child.process().isAlive()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aConnectionThatTomcatClosesStillDeliversItsQueue(Boot boot) throws Exception {
    try (Socket socket =
        ask(site.app(boot).port, "/stream/json?patient=" + patientWith(SMALL).id(), "")) {
      Thread.sleep(500);
      assertThat(tildes(readAll(socket))).isEqualTo(SMALL * NOTE_BYTES);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theReadersOwnRevokeEndsItsDownload(Boot boot) throws Exception {
    Patient patient = patientWith(LARGE);
    String header = Tickets.HEADER + ": " + site.reader(patient, "viewer") + "\r\n";
    try (Socket socket = ask(site.app(boot).port, "/stream/json?patient=" + patient.id(), header)) {
      socket.getInputStream().read();
      site.revokeReader(patient, "viewer");
      int held = socket.getInputStream().available();
      socket.getInputStream().readNBytes(held);
      assertThatThrownBy(() -> socket.getInputStream().read()).hasMessage("Connection reset");
    }
  }

  @ParameterizedTest
  @EnumSource
  void headersAloneAreRefusedTooAlsoOnAnErrorPage(Boot boot) throws Exception {
    for (boolean error : List.of(false, true)) {
      Patient patient = site.patientWithNote();
      var answer =
          site.app(boot).send("GET", "/stream/header?error=" + error + "&patient=" + patient.id());
      site.app(boot).child.awaitOutput("holding " + patient.id());
      site.revoke(patient);
      assertThat(answer.join().statusCode()).isEqualTo(403);
      assertThat(answer.join().headers().allValues("Note")).isEmpty();
      assertThat(answer.join().body()).contains("urn:fenceline:problem:revoked");
    }
  }

  @ParameterizedTest
  @EnumSource
  void anExportInPartsOutlivesTheRevokesOfOtherPatients(Boot boot) throws Exception {
    Patient sent = site.patientWithNote();
    Patient large = patientWith(LARGE);
    Patient unreached = site.patientWithNote();
    Patient last = site.patientWithNote();
    String patients = String.join(",", sent.id(), large.id(), unreached.id(), last.id());
    try (Socket socket = ask(site.app(boot).port, "/export?patients=" + patients, "")) {
      String start =
          new String(socket.getInputStream().readNBytes(20_000), StandardCharsets.US_ASCII);
      site.revoke(sent);
      site.revoke(unreached);
      String all = start + readAll(socket);
      assertThat(tildes(all)).isEqualTo(LARGE * NOTE_BYTES);
      assertThat(all.replace("~", ""))
          .contains("of-" + sent.id(), "of-" + last.id())
          .doesNotContain("of-" + unreached.id());
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCallToAnotherServiceIsHeldLikeAResponse(Boot boot) throws Exception {
    App app = site.app(boot);
    try (var service = new ServerSocket(FreePorts.one(), 8, InetAddress.getLoopbackAddress())) {
      service.setSoTimeout(30_000);
      String push = "/push?to=http://127.0.0.1:" + service.getLocalPort() + "&patient=";
      for (String way : List.of("client", "template")) {
        Patient valid = site.patientWithNote();
        var kept = app.send("POST", push + valid.id() + "&way=" + way);
        try (Socket call = service.accept()) {
          assertThat(
                  new Scanner(call.getInputStream(), StandardCharsets.US_ASCII)
                      .findWithinHorizon("of-p\\d+x", 0))
              .isEqualTo("of-" + valid.id());
          call.getOutputStream()
              .write(
                  "HTTP/1.1 204 \r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
          assertThat(kept.join().statusCode()).as(way).isEqualTo(200);
        }

        Patient patient = patientWith(SMALL);
        var refused = app.send("POST", push + patient.id() + "&way=" + way);
        try (Socket call = service.accept()) {
          InputStream in = call.getInputStream();
          app.child.await("the body", () -> in.available() > NOTE_BYTES);
          site.revoke(patient);
          assertThat(in.readNBytes(in.available()).length).as(way).isLessThan(SMALL * NOTE_BYTES);
          assertThatThrownBy(in::read).as(way).hasMessage("Connection reset");
        }
        assertThat(refused.join().statusCode()).as(way).isEqualTo(403);
      }
      assertThat(app.post(push + site.patientWithNote().id() + "&way=jdk").statusCode())
          .isEqualTo(500);
      app.child.awaitOutput("JdkClientHttpRequestFactory sends from threads of its own");
    }
  }

  /**
   * With its default buffering, nginx would take all of the response at once, and hand it on. Its
   * send buffer is fixed, or the kernel could grow its two sockets to hold the response as well.
   */
  @ParameterizedTest
  @EnumSource
  void aDefaultNginxDoesNotFinishARevokedDownload(Boot boot, @TempDir Path home) throws Exception {
    int port = FreePorts.one();
    Files.writeString(
        home.resolve("nginx.conf"),
        """
        daemon off; master_process off; pid pid; error_log stderr notice; events {}
        http {
          access_log off; client_body_temp_path tmp; proxy_temp_path tmp;
          fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
          server { listen 127.0.0.1:%d sndbuf=64k; location / { proxy_pass http://127.0.0.1:%d; } }
        }
        """
            .formatted(port, site.app(boot).port));
    List<String> command =
        List.of("/usr/sbin/nginx", "-p", home + "/", "-c", "nginx.conf", "-e", "stderr");
    Patient patient = patientWith(LARGE);
    try (Child nginx = Child.start(home.resolve("log"), command)) {
      nginx.await("its start", () -> Files.exists(home.resolve("pid")));
      try (Socket socket = ask(port, "/stream/table?patient=" + patient.id(), "")) {
        socket.getInputStream().read();
        Thread.sleep(1_000);
        site.revoke(patient);
        assertThat(tildes(readAll(socket))).isLessThan(LARGE * NOTE_BYTES / 2);
      }
    }
  }

  /** It is last, because the kernel kills both applications. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aFrozenServerLeavesNothingInItsSendQueue() throws Exception {
    Patient patient = patientWith(LARGE);
    String path = "/stream/table?patient=" + patient.id();
    try (var first = new SlowReader(site.app(Boot.BOOT3).port, path);
        var second = new SlowReader(site.app(Boot.BOOT4).port, path)) {
      for (Boot boot : Boot.values()) {
        site.app(boot).child.signal("STOP");
      }
      site.revoke(patient);
      for (SlowReader reader : List.of(first, second)) {
        int held = reader.held();
        assertThat(reader.readUntilReset()).isLessThanOrEqualTo(held);
      }
    }
  }

  /** The reader resumes at the moment of the receipt, and gets only what its own kernel held. */
  private static void assertNothingArrivesAfterTheReceipt(SlowReader reader, Patient patient)
      throws IOException {
    site.revoke(patient);
    int held = reader.held();
    assertThat(reader.readUntilReset()).isLessThanOrEqualTo(held);
  }

  private static Patient patientWith(int notes) throws Exception {
    Patient patient = site.patient();
    site.postgres.execute(
        "INSERT INTO note SELECT '%1$s' || n, '%1$s', repeat('~', %2$d), '{%3$s}' FROM generate_series(1, %4$d) n"
            .formatted(patient.id(), NOTE_BYTES, patient.ticket(), notes));
    return patient;
  }

  private static Socket ask(int port, String path, String headers) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
    String request =
        "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n" + headers + "\r\n";
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  private static String readAll(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
  }

  private static long tildes(String text) {
    return text.chars().filter(c -> c == '~').count();
  }
}
