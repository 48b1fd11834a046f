package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.encoder.EchoEncoder;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import io.fenceline.harness.Wait;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.logging.FileHandler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.MemoryHandler;
import java.util.zip.GZIPInputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.logging.log4j.CloseableThreadContext;
import org.apache.logging.log4j.ThreadContext;
import org.apache.logging.log4j.core.LoggerContext;
import org.apache.logging.log4j.core.appender.FileAppender;
import org.apache.logging.log4j.core.impl.Log4jLogEvent;
import org.apache.logging.log4j.message.SimpleMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs and declared outputs need no permit, but take no text from work that is revoked. */
@Tag("java17")
class LogsIT extends OnCluster {
  private static final String SECRET = "secret";

  private RollingFileAppender<String> logback(Path file) {
    var context = new ContextBase();
    var appender = new RollingFileAppender<String>();
    appender.setContext(context);
    appender.setFile(file.toString());
    appender.setEncoder(new EchoEncoder<>());
    var archives = new FixedWindowRollingPolicy();
    archives.setContext(context);
    archives.setParent(appender);
    archives.setFileNamePattern(file + ".%i.gz");
    archives.start();
    var bySize = new SizeBasedTriggeringPolicy<String>();
    bySize.setContext(context);
    bySize.start();
    appender.setRollingPolicy(archives);
    appender.setTriggeringPolicy(bySize);
    appender.start();
    return appender;
  }

  @Test
  void abortedEffectAndExemptScopeOfARevokedUnitStillReachEveryLog() throws Exception {
    Path audit = directory.resolve("audit.log");
    Path jdk = directory.resolve("jdk.log");
    Path apache = directory.resolve("log4j.log");
    Path own = directory.resolve("own.log");
    Gate.declare("file:" + own);
    var appender = logback(audit);
    var handler = new FileHandler(jdk.toString());
    FileAppender log4j =
        FileAppender.newBuilder().setName("file").withFileName(apache.toString()).build();
    log4j.start();
    long refusals = Gate.refusals();
    try (Writer declared = Files.newBufferedWriter(own)) {
      Line log =
          line -> {
            appender.doAppend(line);
            handler.publish(new LogRecord(Level.INFO, line));
            log4j.append(Log4jLogEvent.newBuilder().setMessage(new SimpleMessage(line)).build());
            declared.write(line);
          };
      Future<?> job =
          begin(permit -> {
            outlastTheAbortsGrace(permit);
            log.write("aborted");
          });
      revoke();
      job.get();
      try (Permit.Scope unit = enterUnit(List.of(ticket));
          Permit.Scope noPatientData = Gate.exempt()) {
        log.write("revoked");
      }
      log.write("outside");
    }
    appender.stop();
    handler.close();
    log4j.stop();
    for (Path file : List.of(audit, jdk, apache, own)) {
      assertThat(file).content().containsSubsequence("aborted", "revoked", "outside");
    }
    assertThat(Gate.refusals()).isEqualTo(refusals);
  }

  /** Runs the step in a valid unit, in a revoked one, and in a valid one again. */
  private void aroundARevoke(Line step) throws Exception {
    try (Permit.Scope unit = enterUnit(List.of(othersTicket, ticket))) {
      step.write("before");
      revoke();
      step.write(SECRET);
    }
    try (Permit.Scope unit = enterUnit(List.of(othersTicket))) {
      step.write("after");
    }
  }

  private static void assertOneLineWithheld(Path log) {
    assertThat(log)
        .content()
        .doesNotContain(SECRET)
        .containsOnlyOnce("withheld")
        .containsSubsequence("before", "withheld", "after")
        .containsPattern(
            "withheld a line of .*LogsIT.java:\\d+\\) with java.io.IOException \\(revoked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jdkLogTakesNoTextFromWorkThatIsRevoked(boolean queued) throws Exception {
    Path path = directory.resolve("log");
    var file = new FileHandler(path.toString());
    var queue = new MemoryHandler(file, 10, Level.OFF);
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(queue);
    Consumer<LogRecord> log = queued ? logger::log : file::publish;
    aroundARevoke(text -> {
      var line = new LogRecord(Level.SEVERE, text);
      line.setThrown(new IOException(text));
      log.accept(line);
      if (text.equals("before")) {
        queue.push();
      }
    });
    queue.push();
    queue.close();
    assertOneLineWithheld(path);
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "queue"})
  void log4jTakesNoTextFromWorkThatIsRevoked(String appender) throws Exception {
    Path path = directory.resolve("log");
    String settings =
        """
        <Configuration shutdownHook="disable">
          <Appenders>
            <File name="file" fileName="%s"><PatternLayout pattern="%%p %%X %%m%%n"/></File>
            <Async name="queue"><AppenderRef ref="file"/></Async>
          </Appenders>
          <Loggers><Root level="info"><AppenderRef ref="%s"/></Root></Loggers>
        </Configuration>
        """
            .formatted(path, appender);
    Path xml = fixture(directory.resolve("log4j2.xml"), settings.getBytes(UTF_8));
    try (var context = new LoggerContext("test", null, xml.toUri())) {
      context.start();
      aroundARevoke(text -> {
        try (var note = CloseableThreadContext.put("note", text)) {
          context.getLogger("job").warn("got {}", text, new IOException(text));
          assertThat(ThreadContext.get("note")).isEqualTo(text);
        }
        Wait.until("the first line", PATIENCE, () -> path.toFile().length() > 0);
      });
    }
    assertOneLineWithheld(path);
    assertThat(path).content().contains("WARN {} fenceline: withheld");
  }

  @Test
  void declaredFileTakesNothingFromWorkThatIsRevoked() throws Exception {
    Path whole = directory.resolve("whole");
    Path shared = directory.resolve("shared");
    Gate.declare("file:" + directory);
    List<Throwable> failures = new ArrayList<>();
    try (Writer out = Files.newBufferedWriter(shared)) {
      aroundARevoke(text -> {
        failures.add(catchThrowable(() -> Files.writeString(whole, text)));
        failures.add(catchThrowable(() -> out.write(text)));
        assertThat(whole).content().isIn("before", "after");
      });
    }
    assertThat(shared).hasContent("beforeafter");
    assertThat(failures)
        .filteredOn(Objects::nonNull)
        .hasSize(2)
        .allSatisfy(failure -> assertRevoked(failure));
  }

  @Test
  void declaredPeerAndLogTakeNothingFromAUnitWhoseHostIsCutOff() throws Exception {
    Path path = directory.resolve("log");
    var log = new FileHandler(path.toString());
    try (Peer peer = new Peer()) {
      Gate.declare("address:localhost:" + peer.address().getPort());
      try (OutputStream out = peer.connect().getOutputStream();
          Permit.Scope unit = enterUnit(List.of(ticket))) {
        inOutage(() -> {
          Wait.until(
              "the last of the lease", PATIENCE, () -> catchThrowable(guard::requireLease) != null);
          log.publish(new LogRecord(Level.INFO, SECRET));
          assertThat(Permit.current().abortedBy()).as("after a line of a log").isNull();
          System.out.println(SECRET);
          assertThat(Permit.current().abortedBy()).as("after a line of output").isNotNull();
          return assertThatThrownBy(() -> out.write(SECRET.getBytes(UTF_8)))
              .hasMessageContaining("lease expired");
        });
        out.write("after".getBytes(UTF_8));
      }
      assertThat(peer.in()).hasContent("after");
    }
    log.close();
    assertThat(path).content().doesNotContain(SECRET).contains("withheld a line");
  }

  private interface Line {
    void write(String text) throws Exception;
  }

  /** As a call does that no interrupt ends. Other writes throw after half of the abort lead. */
  private static void outlastTheAbortsGrace(Permit permit) {
    while (permit.abortedBy() == null) {
      Thread.onSpinWait();
    }
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(800)) {
      Thread.onSpinWait();
    }
  }

  @Test
  void logIsRolledAndCompressed() throws Exception {
    Path file = directory.resolve("app.log");
    var appender = logback(file);
    appender.doAppend("first");
    appender.rollover();
    appender.doAppend("second");
    appender.stop();
    assertThat(new GZIPInputStream(Files.newInputStream(Path.of(file + ".1.gz"))))
        .hasContent("first");
    assertThat(file).hasContent("second");
  }

  @Test
  void flightRecordingIsDumped() throws Exception {
    Path file = directory.resolve("recording.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.JVMInformation");
      recording.start();
      recording.stop();
      recording.dump(file);
    }
    assertThat(RecordingFile.readAllEvents(file)).isNotEmpty();
  }

  @Test
  void threadDumpIsWrittenLikeALog() throws Exception {
    Path dump = directory.resolve("threads");
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = Long.toString(ProcessHandle.current().pid());
    // Java 17 has only the dump that jcmd prints.
    var command =
        Runtime.version().feature() < 21
            ? new ProcessBuilder(jcmd, pid, "Thread.print").redirectOutput(dump.toFile())
            : new ProcessBuilder(jcmd, pid, "Thread.dump_to_file", dump.toString());
    try (Permit.Scope own = Permit.outside()) {
      assertThat(command.start().waitFor()).isZero();
    }
    assertThat(dump).content().contains("fenceline-guard");
  }
}
