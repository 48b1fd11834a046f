package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.base.Ticket;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.receipt.Component;
import io.fenceline.spring.it.Site.Patient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A team's first day with a service that has Logback, JFR, Flyway, Kafka and PostgreSQL. */
class GateIT {
  private static final Pattern LINE_TO_ADD = Pattern.compile("fenceline.gate.declare=(\\S+)");
  private static final int ROUNDS = 12;

  private static Site site;
  private static Broker broker;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory.toRealPath());
    broker = new Broker(directory);
    broker.create("audit");
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
    broker.close();
  }

  @ParameterizedTest
  @EnumSource
  void aServiceGoesFromObservingToEnforcingWithNoFalseRefusal(Boot boot) throws Exception {
    broker.create(boot.id(), boot.id() + "-batch", boot.id() + "-slow", boot.id() + "-seen");
    Path files = Files.createDirectory(site.directory.resolve(boot.id() + "-files"));
    try (Peer monitor = new Peer(true);
        App app = new App(site, boot, settings(boot, files, monitor))) {
      app.awaitStart();
      workADay(app, boot, files, "kernel-timer-observing");
      aRequestsFileNeedsAllThatTheRequestHasRead(app, files, true);
      aReadersChangeIsReported(app, 200, "would refuse");
      assertThat(app.metric("fenceline.gate.refusals")).isPositive();
      app.stop();
      List<String> needed = declarationsAskedFor(app);
      assertThat(needed)
          .containsExactlyInAnyOrder(
              "file:" + files.resolve("alive"), "address:" + monitor.address());

      for (Path file : list(files)) {
        Files.delete(file);
      }
      app.startWithout(
          "--fenceline.gate.observe=true", "--fenceline.gate.declare=" + String.join(",", needed));
      app.awaitStart();
      workADay(app, boot, files, "kernel-timer");
      aRequestsFileNeedsAllThatTheRequestHasRead(app, files, false);
      aReadersChangeIsReported(app, 500, "refused");
      assertThat(app.child.output())
          .containsPattern(
              "WARN.*withheld a line of .*Office.print.* with java.lang.IllegalStateException");
      aCallThatARevokeAbortsIsStillLogged(app, files);
      assertThat(app.metric("fenceline.gate.refusals")).isZero();
      assertThat(app.metric("fenceline.lease.remaining")).isBetween(0.1, 5.0);
      assertThat(declarationsAskedFor(app)).isEmpty();

      assertThat(app.post("/office/upgrade").statusCode()).isEqualTo(501);
      app.stop();
      assertThat(declarationsAskedFor(app)).containsExactly("code:org.apache.tomcat.websocket.");
      assertThat(app.printed("upgraded")).isZero();
    }
    assertThat(files.resolve("alive")).isNotEmptyFile();
    assertThat(files.resolve("access.log")).content().contains("/office/report");
    assertThat(list(files)).anyMatch(file -> file.toString().endsWith(".gz"));
    assertThat(RecordingFile.readAllEvents(files.resolve("exit.jfr"))).isNotEmpty();
  }

  private static List<String> settings(Boot boot, Path files, Peer monitor) {
    return List.of(
        "-XX:StartFlightRecording=filename=" + files.resolve("exit.jfr"),
        "--fenceline.gate.observe=true",
        "--fenceline.name=" + boot.id(),
        "--fenceline.jdbc.unguarded=statistics",
        "--fenceline.jdbc.purge=note",
        "--fenceline.kafka.unguarded=audit",
        "--topic=" + boot.id(),
        "--monitor=http://" + monitor.address(),
        "--alive=" + files.resolve("alive"),
        "--logging.file.name=" + files.resolve("service.log"),
        "--logging.pattern.level=%p %X{note}",
        "--logging.logback.rollingpolicy.max-file-size=16KB",
        "--server.tomcat.accesslog.enabled=true",
        "--server.tomcat.accesslog.directory=" + files,
        "--server.tomcat.accesslog.prefix=access",
        "--server.tomcat.accesslog.rotate=false",
        "--spring.flyway.enabled=true",
        "--spring.flyway.baseline-on-migrate=true",
        "--spring.flyway.url=" + site.postgres.url(),
        broker.setting());
  }

  private static void workADay(App app, Boot boot, Path files, String enforcement)
      throws Exception {
    app.awaitHealth("UP");
    for (int round = 0; round < ROUNDS; round++) {
      Patient patient = site.patient();
      String id = patient.id();
      Ticket viewer = site.reader(patient, "viewer");
      broker.send(
          boot.id() + (round % 2 == 0 ? "" : "-batch"),
          id,
          "imported",
          patient.ticket().toString());
      app.child.await("the import", () -> site.rows("note", id) == 1);

      assertThat(app.get("/export?patients=" + id, viewer).body()).isEqualTo("imported\n");
      assertThat(app.upload("/office/upload", "scan", "x".repeat(20_000)).body())
          .isEqualTo("20000");
      assertThat(app.post("/send?to=changes&id=" + id, viewer).statusCode()).isEqualTo(200);
      assertThat(app.post("/send?to=audit&id=nobody").statusCode()).isEqualTo(200);
      assertThat(app.post("/office/report").statusCode()).isEqualTo(200);
      assertThat(site.revoke(patient).components())
          .filteredOn(component -> component.name().equals(boot.id()))
          .extracting(Component::enforcement)
          .contains(enforcement);
      assertThat(app.get("/export?patients=" + id, patient.ticket()).statusCode()).isEqualTo(403);
    }
    Path dump = files.resolve("dump.jfr");
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = String.valueOf(app.child.process().pid());
    try (Child tool =
        Child.start(
            site.directory.resolve("jcmd.log"),
            List.of(jcmd, pid, "JFR.dump", "filename=" + dump))) {
      tool.finish();
    }
    assertThat(dump).isNotEmptyFile();
    assertThat(app.metric("fenceline.refusals?tag=reason:revoked")).isGreaterThanOrEqualTo(ROUNDS);
  }

  private static void aRequestsFileNeedsAllThatTheRequestHasRead(
      App app, Path files, boolean observing) throws Exception {
    for (boolean revoked : List.of(false, true)) {
      Patient patient = site.patientWithNote();
      Path file = Files.writeString(files.resolve(patient.id()), "");
      String path = "/office/print?id=" + patient.id() + "&file=" + file;
      var answer = app.send("POST", path, site.reader(patient, "viewer"));
      app.child.awaitOutput("holding " + patient.id());
      if (revoked) {
        site.revoke(patient);
      }
      Files.createFile(Path.of(file + ".go"));
      assertThat(answer.join().statusCode()).isEqualTo(revoked ? 403 : 200);
      assertThat(file).hasContent(revoked && !observing ? "" : "of-" + patient.id());
      assertThat(app.child.output().contains("let a write to file:" + file))
          .isEqualTo(revoked && observing);
      for (String part : List.of("printing", "cause", "context")) {
        assertThat(app.child.output().contains(part + " of-" + patient.id()))
            .as("whether the log has the line's %s", part)
            .isEqualTo(!revoked || observing);
      }
    }
  }

  private static void aCallThatARevokeAbortsIsStillLogged(App app, Path files) throws Exception {
    Patient patient = site.patientWithNote();
    try (Peer silent = new Peer(false)) {
      String to = "http://" + silent.address() + "/" + patient.id();
      var answer =
          app.send("POST", "/office/forward?id=" + patient.id() + "&to=" + to, patient.ticket());
      silent.calls.acquire();
      site.revoke(patient);
      assertThat(answer.join().statusCode()).isEqualTo(403);
      assertThat(files.resolve("service.log")).content().contains("called " + to);
    }
    assertThat(app.metric("fenceline.aborts?tag=reason:revoked")).isPositive();
  }

  private static void aReadersChangeIsReported(App app, int status, String verdict)
      throws Exception {
    Patient patient = site.patientWithNote();
    String path = "/write/overwrite?body=sent&id=" + patient.id();
    assertThat(app.post(path, site.reader(patient, "writer")).statusCode()).isEqualTo(status);
    app.child.awaitOutput(verdict + " a changed Note");
  }

  private static List<String> declarationsAskedFor(App app) throws IOException {
    return LINE_TO_ADD.matcher(app.child.output()).results().map(line -> line.group(1)).toList();
  }

  private static List<Path> list(Path directory) throws IOException {
    try (var files = Files.list(directory)) {
      return files.toList();
    }
  }

  /** Another service, which answers its calls or leaves them waiting. */
  private static final class Peer implements AutoCloseable {
    final Semaphore calls = new Semaphore(0);
    private final HttpServer server;

    Peer(boolean answers) throws IOException {
      server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
      server.createContext(
          "/",
          call -> {
            call.getRequestBody().readAllBytes();
            calls.release();
            if (answers) {
              call.sendResponseHeaders(204, -1);
              call.close();
            }
          });
      server.start();
    }

    String address() {
      return "127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
