package io.fenceline.example.effects;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.encoder.EchoEncoder;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.logging.FileHandler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.zip.GZIPInputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.logging.log4j.core.appender.FileAppender;
import org.apache.logging.log4j.core.impl.Log4jLogEvent;
import org.apache.logging.log4j.message.SimpleMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Logs need no permit and no declaration, and lose no line to a revoke. */
@Tag("java17")
class LogsIT extends OnCluster {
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
  void abortedEffectAndRevokedUnitStillReachEveryLog() throws Exception {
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
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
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

  private interface Line {
    void write(String text) throws IOException;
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
