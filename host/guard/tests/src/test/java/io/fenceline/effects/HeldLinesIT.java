package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.encoder.EchoEncoder;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.MemoryHandler;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import java.util.stream.IntStream;
import org.apache.logging.log4j.core.Appender;
import org.apache.logging.log4j.core.LogEvent;
import org.apache.logging.log4j.core.LoggerContext;
import org.apache.logging.log4j.core.appender.AbstractAppender;
import org.apache.logging.log4j.core.appender.AsyncAppender;
import org.apache.logging.log4j.core.appender.FileAppender;
import org.apache.logging.log4j.core.appender.RandomAccessFileAppender;
import org.apache.logging.log4j.core.config.AppenderRef;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line that has passed its check is written before the receipt, or not at all. */
@Tag("java17")
class HeldLinesIT extends OnCluster {
  private static final String SECRET = "secret";

  private final CompletableFuture<Boolean> mayWrite = new CompletableFuture<>();
  private final BlockingQueue<String> written = new LinkedBlockingQueue<>();

  @Test
  void receiptWaitsAWhileForALineOfAGuardWithNoDirectEffects() throws Exception {
    var isWriting = new CompletableFuture<Boolean>();
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(
        new StreamHandler() {
          @Override
          public synchronized void publish(LogRecord line) {
            isWriting.complete(true);
            mayWrite.join();
            written.add(line.getMessage());
          }
        });
    // The wait is counted from the line's start, and a cluster's first revoke is slow.
    revoke();
    grant();
    var options = GuardOptions.of(host.directory(), "untimed", "test", "tests");
    try (Guard untimed = Guard.open(options.withEnforcement(Enforcement.RECEIVER))) {
      untimed.awaitLease(PATIENCE);
      var unit = new UnitOfWork(untimed);
      unit.add(List.of(ticket));
      Future<Boolean> logging =
          inBackground(() -> {
            try (Permit.Scope current = unit.makeCurrent()) {
              logger.severe(SECRET);
              return true;
            }
          });
      isWriting.get();
      var unused =
          inBackground(() -> {
            Wait.until(
                "the revoke", PATIENCE, () -> !untimed.findRevoked(List.of(ticket)).isEmpty());
            Thread.sleep(300);
            return mayWrite.complete(true);
          });
      assertThat(revoke().openWork()).as("the work that the receipt waited for").hasSize(1);
      List<String> atReceipt = List.copyOf(written);
      logging.get();
      assertThat(atReceipt).as("the lines at the receipt").containsExactly(SECRET);
    }
  }

  @Test
  void lineInTheJdksQueueIsWithheld() throws Exception {
    var bytes = new ByteArrayOutputStream();
    var target = new StreamHandler(bytes, new SimpleFormatter());
    var queue = new MemoryHandler(target, 10, Level.OFF);
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(queue);
    logThenRevoke(logger::severe);
    queue.push();
    queue.close();
    assertThat(bytes.toString(UTF_8))
        .doesNotContain(SECRET)
        .containsSubsequence("first", "withheld a line", "valid");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatAnothersLinePushesOut(boolean isPusherRevoked) throws Exception {
    var bytes = new ByteArrayOutputStream();
    var target = new StreamHandler(bytes, new SimpleFormatter());
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(new MemoryHandler(target, 10, Level.SEVERE));
    logThenRevoke(logger::info);
    try (Permit.Scope unit = enterUnit(List.of(isPusherRevoked ? ticket : othersTicket))) {
      logger.severe("trouble");
    }
    target.flush();
    assertThat(bytes.toString(UTF_8))
        .doesNotContain(SECRET)
        .containsSubsequence(
            "first", "withheld a line", "valid", isPusherRevoked ? "withheld a line" : "trouble");
  }

  @Test
  void orThatAnExemptThreadPushesOut() throws Exception {
    var bytes = new ByteArrayOutputStream();
    var queue = new MemoryHandler(new StreamHandler(bytes, new SimpleFormatter()), 10, Level.OFF);
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(queue);
    logThenRevoke(logger::severe);
    try (Permit.Scope noPatientData = Gate.exempt()) {
      queue.push();
      queue.close();
    }
    assertThat(bytes.toString(UTF_8)).doesNotContain(SECRET).contains("valid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stream", "bytes", "writer", "bare writer"})
  void textInABufferOfStandardOutputLandsBeforeTheReceipt(String kind) throws Exception {
    try (Child printer =
        Child.java(
            directory.resolve("log"), Buffering.class.getName(), host.directory(), ticket, kind)) {
      printer.awaitOutput("printed");
      assertThat(printer.output()).contains(SECRET);
    }
  }

  /** It flushes nothing, and ends with its input. */
  static final class Buffering {
    private Buffering() {}

    public static void main(String[] args) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(args[0]), "printer", "test", "tests"));
      own.awaitLease(PATIENCE);
      var standard = new FileOutputStream(FileDescriptor.out);
      if (args[2].equals("stream")) {
        System.setOut(new PrintStream(new BufferedOutputStream(standard), false, UTF_8));
      }
      var unit = new UnitOfWork(own);
      unit.add(List.of(Ticket.parse(args[1])));
      try (Permit.Scope work = unit.makeCurrent()) {
        switch (args[2]) {
          case "stream" -> System.out.println(SECRET);
          case "bytes" -> SECRET.chars().forEach(System.out::write);
          case "writer" -> new PrintWriter(System.out, false, UTF_8).println(SECRET);
          default -> new OutputStreamWriter(standard, UTF_8).write(SECRET);
        }
      }
      System.err.println("printed");
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  @Test
  void closingGuardWaitsWhileItsQueuedLinesAreBeingWritten() throws Exception {
    var bytes = new ByteArrayOutputStream();
    var first = new CountDownLatch(1);
    var slow =
        new StreamHandler(bytes, new SimpleFormatter()) {
          @Override
          public synchronized void publish(LogRecord line) {
            super.publish(line);
            first.countDown();
            LockSupport.parkNanos(2_000_000);
          }
        };
    var queue = new MemoryHandler(slow, 1_000, Level.OFF);
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(queue);
    var writer = new Thread(queue::push);
    try (Guard own = host.guard("closing")) {
      own.run(ticket, permit -> logger.severe(SECRET));
      own.run(othersTicket, permit -> IntStream.range(0, 500).forEach(i -> logger.severe("valid")));
      revoke();
      writer.start();
      first.await();
    }
    writer.join();
    queue.close();
    String log = bytes.toString(UTF_8);
    assertThat(log).doesNotContain(SECRET);
    assertThat(log.lines().filter(line -> line.endsWith(" valid"))).hasSize(500);
  }

  @Test
  void closingGuardWaitsForTheOnlyLineOfAShortJob() throws Exception {
    var log = new ByteArrayOutputStream();
    var queue = new MemoryHandler(new StreamHandler(log, new SimpleFormatter()), 10, Level.OFF);
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(queue);
    // Long enough for the lines of other tests not to count.
    Thread.sleep(300);
    long loggedNanos;
    try (Guard own = host.guard("closing")) {
      loggedNanos = System.nanoTime();
      own.run(ticket, permit -> logger.severe("valid"));
    }
    assertThat(Duration.ofNanos(System.nanoTime() - loggedNanos))
        .as("the time that an appender had to take the line")
        .isGreaterThanOrEqualTo(Duration.ofMillis(200));
    queue.close();
  }

  @Test
  void lineThatIsQueuedWhenItsGuardClosesDoesNotLandAfterTheReceipt() throws Exception {
    var log = new ByteArrayOutputStream();
    var queue = new MemoryHandler(new StreamHandler(log, new SimpleFormatter()), 10, Level.OFF);
    Logger logger = Logger.getAnonymousLogger();
    logger.setUseParentHandlers(false);
    logger.addHandler(queue);
    try (Guard own = host.guard("closing")) {
      own.run(ticket, permit -> logger.severe(SECRET));
    }
    revoke();
    log.reset();
    queue.push();
    queue.close();
    assertThat(log.toString(UTF_8)).as("what the log gained").doesNotContain(SECRET);
  }

  @Test
  void lineOfVeryManyTicketsIsOpenWorkOfEach() throws Exception {
    var grants =
        IntStream.range(0, 1_100).mapToObj(i -> Grant.of("each" + i, "app", "labs")).toList();
    List<Ticket> tickets = new ArrayList<>(List.of(ticket));
    FencelineClient.await(cluster.client().grantBatch(grants, true))
        .tickets()
        .forEach(each -> tickets.add(Ticket.parse(each)));
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    Logger logger = Logger.getAnonymousLogger();
    logger.setFilter(line -> {
      try (Permit.Scope own = Permit.outside()) {
        receipts.add(CompletableFuture.supplyAsync(this::revoke));
        while (!guard.isKnownRevoked(ticket)) {
          LockSupport.parkNanos(1_000_000);
        }
        LockSupport.parkNanos(500_000_000);
        return false;
      }
    });
    try (Permit.Scope unit = enterUnit(tickets)) {
      logger.severe("valid");
    }
    assertThat(receipts.get(0).get().openWork()).hasSize(1);
  }

  @Test
  void lineOfVeryManyTicketsIsNoWorkOfAStrangersRevoke() {
    List<Receipt> receipts = new ArrayList<>();
    Logger logger = Logger.getAnonymousLogger();
    logger.setFilter(line -> {
      try (Permit.Scope own = Permit.outside()) {
        return !receipts.add(revoke());
      }
    });
    var grants =
        IntStream.range(0, 1_100).mapToObj(i -> Grant.of("many" + i, "app", "labs")).toList();
    var tickets = FencelineClient.await(cluster.client().grantBatch(grants, true)).tickets();
    try (Permit.Scope unit = enterUnit(tickets.stream().map(Ticket::parse).toList())) {
      logger.severe("valid");
    }
    assertThat(receipts.get(0).openWork()).isEmpty();
  }

  @Test
  void lineInLog4jsQueueIsWithheld() throws Exception {
    var context = new LoggerContext("queued");
    var slow =
        new AbstractAppender("slow", null, null, false, null) {
          @Override
          public void append(LogEvent event) {
            write(event.getMessage().getFormattedMessage());
          }
        };
    slow.start();
    context.getConfiguration().addAppender(slow);
    var settings = AsyncAppender.newBuilder();
    settings.setName("queue");
    settings.setConfiguration(context.getConfiguration());
    settings.setAppenderRefs(new AppenderRef[] {AppenderRef.createAppenderRef("slow", null, null)});
    var queue = settings.build();
    queue.start();
    var logger = context.getLogger("job");
    logger.addAppender(queue);
    logger.setAdditive(false);
    logThenRevoke(logger::error);
    mayWrite.complete(true);
    assertThat(written.take()).endsWith("first");
    assertThat(written.take()).doesNotContain(SECRET).contains("withheld a line");
    assertThat(written.take()).endsWith("valid");
    queue.stop();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Log4j", "Log4j's random access", "Logback", "the JDK"})
  void lineThatAnAppenderWouldBufferLandsBeforeTheReceipt(String kind) throws Exception {
    Path path = directory.resolve("log");
    Log log = bufferingLog(kind, path);
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      log.line().accept("a unit's " + SECRET);
    }
    assertThat(path).content().contains("a unit's");
    guard.run(ticket, permit -> log.line().accept("an effect's " + SECRET));
    try (Permit.Scope noPatientData = Gate.exempt()) {
      log.line().accept("nobody's");
      revoke();
      String atReceipt = Files.readString(path);
      assertThat(atReceipt).contains("an effect's").doesNotContain("nobody's");
      log.stop().run();
      assertThat(Files.readString(path).substring(atReceipt.length()))
          .contains("nobody's")
          .doesNotContain(SECRET);
    }
  }

  private record Log(Consumer<String> line, Runnable stop) {}

  private static Log bufferingLog(String kind, Path path) throws IOException {
    if (kind.equals("the JDK")) {
      var handler = new StreamHandler(Files.newOutputStream(path), new SimpleFormatter());
      return new Log(line -> handler.publish(new LogRecord(Level.SEVERE, line)), handler::close);
    } else if (kind.equals("Logback")) {
      var appender = new ch.qos.logback.core.FileAppender<String>();
      appender.setContext(new ContextBase());
      appender.setEncoder(new EchoEncoder<>());
      appender.setImmediateFlush(false);
      appender.setFile(path.toString());
      appender.start();
      return new Log(appender::doAppend, appender::stop);
    }
    Appender appender =
        kind.equals("Log4j")
            ? FileAppender.newBuilder()
                .setName("file")
                .setImmediateFlush(false)
                .withFileName(path.toString())
                .build()
            : RandomAccessFileAppender.newBuilder()
                .setName("file")
                .setImmediateFlush(false)
                .setFileName(path.toString())
                .build();
    appender.start();
    var logger = new LoggerContext("buffered").getLogger("job");
    logger.addAppender(appender);
    return new Log(logger::error, appender::stop);
  }

  private void write(String line) {
    mayWrite.join();
    written.add(line);
  }

  private void logThenRevoke(Consumer<String> log) {
    log.accept("first");
    for (Ticket each : List.of(ticket, othersTicket)) {
      try (Permit.Scope unit = enterUnit(List.of(each))) {
        log.accept(each.equals(ticket) ? SECRET : "valid");
      }
    }
    revoke();
  }

  @Test
  void lineThatIsStuckOnItsWayOutDoesNotArriveAfterTheReceipt() throws Exception {
    try (Child printer =
        Child.java(directory.resolve("log"), Printer.class.getName(), host.directory(), ticket)) {
      printer.awaitOutput("stuck");
      revoke();
      printer.process().getOutputStream().close();
      printer.process().waitFor();
      assertThat(printer.output()).doesNotContain(SECRET);
    }
  }

  /** Its standard output takes nothing until its input has ended. */
  static final class Printer {
    private Printer() {}

    public static void main(String[] args) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(args[0]), "printer", "test", "tests"));
      own.awaitLease(PATIENCE);
      System.setOut(
          new PrintStream(
              new OutputStream() {
                @Override
                public void write(int single) {
                  throw new UnsupportedOperationException();
                }

                @Override
                public void write(byte[] bytes, int from, int length) throws IOException {
                  try (Permit.Scope pastTheGate = Permit.outside()) {
                    System.err.println("stuck");
                    System.in.transferTo(OutputStream.nullOutputStream());
                    System.err.write(bytes, from, length);
                  }
                }
              }));
      var unit = new UnitOfWork(own);
      unit.add(List.of(Ticket.parse(args[1])));
      try (Permit.Scope work = unit.makeCurrent()) {
        System.out.println(SECRET);
      }
    }
  }
}
