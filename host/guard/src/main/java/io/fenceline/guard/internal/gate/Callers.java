package io.fenceline.guard.internal.gate;

import io.fenceline.base.OwnThreads;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the calling thread's stack says of a write. These are the exemptions that are built in. */
public final class Callers {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** The files that these write are logs, under whatever name and in whatever archive. */
  private static final List<String> LOGGERS =
      List.of(
          "ch.qos.logback.core.",
          "org.apache.logging.log4j.core.",
          "java.util.logging.",
          "jdk.internal.vm.ThreadDumper",
          "jdk.jfr.");

  /** The classes between a call that logs a line and the library that writes it. */
  private static final Pattern LOGGING =
      Pattern.compile(
          "(ch\\.qos\\.logback|org\\.slf4j|org\\.apache\\.(logging|commons\\.logging|juli)"
              + "|org\\.jboss\\.logging|org\\.springframework\\.core\\.log)\\..*");

  /** The JDK's streams at whose top the gate decides. */
  private static final Pattern BUFFERS =
      Pattern.compile(
          "java.io.(Buffered(Writer|OutputStream)|ObjectOutputStream)|sun.nio.cs.StreamEncoder"
              + "|java.util.zip.DeflaterOutputStream|javax.crypto.CipherOutputStream");

  /** A {@code Pipe}, both of whose ends are in this process. */
  private static final String PIPE = "sun.nio.ch.SinkChannelImpl";

  private static final String AGENT_LOADER = "io.fenceline.guard.internal.intercept.AgentLoader";

  private static final List<String> OWN =
      List.of(
          PIPE,
          AGENT_LOADER,
          "io.fenceline.agent.",
          "io.fenceline.client.",
          "io.fenceline.protocol.",
          "io.fenceline.guard.internal.linux.",
          "io.fenceline.guard.internal.shm.");

  private static final List<String> HOOKS =
      List.of("io.fenceline.guard.internal.gate.", "io.fenceline.guard.internal.intercept.");

  private static final String KAFKA = "org.apache.kafka.";

  /** They send no records, and no wrapper can reach every one that a framework makes. */
  private static final List<String> KAFKA_READERS =
      List.of(KAFKA + "clients.consumer.", KAFKA + "clients.admin.");

  /**
   * The JDK's calls that send a header, a trailer, or what its own buffers hold. The gate admitted
   * each of those bytes as it went in.
   */
  private static final Pattern FRAMING =
      Pattern.compile(
          "(java.io.(Buffered(Writer|OutputStream)|ObjectOutputStream)|sun.nio.cs.StreamEncoder"
              + "|java.util.zip.(Deflater|GZIP|Zip)OutputStream)"
              + ".(flush|close|closeEntry|finish|writeHeader|writeStreamHeader)"
              + "|java.io.ObjectOutputStream.<init>|jdk.nio.zipfs.ZipFileSystem.<init>"
              + "|sun.security.ssl.SSLSocketOutputRecord.encodeAlert");

  /** The methods in which a printer catches its stream's exceptions. */
  private static final Pattern PRINTERS_WRITES =
      Pattern.compile("(?i)(impl)?(write|writeln|newLine|flush|close)");

  private static final String URL_CLIENT = "sun.net.www.";

  private static final String INTERRUPTER = "java.nio.channels.spi.AbstractInterruptibleChannel$";

  private static final String DRIVER = "org.postgresql.";

  /** The calls of PostgreSQL's driver that send none of the application's data, and commit none. */
  private static final Set<String> DRIVER_UPKEEP =
      Set.of(
          "org.postgresql.Driver.makeConnection",
          "org.postgresql.core.QueryExecutorBase.sendQueryCancel",
          "org.postgresql.jdbc.PgConnection.isValid",
          "org.postgresql.jdbc.PgConnection.rollback",
          "org.postgresql.jdbc.PgConnection.close",
          "org.postgresql.jdbc.PgConnectionCleaningAction.onClean",
          "org.postgresql.jdbc.PgConnection.setReadOnly",
          "org.postgresql.jdbc.PgConnection.getTransactionIsolation",
          "org.postgresql.jdbc.PgConnection.setTransactionIsolation",
          "org.postgresql.jdbc.PgConnection.getSchema",
          "org.postgresql.jdbc.PgConnection.setSchema");

  private Callers() {}

  /** The nearest class that is not the JDK's, or failing that the nearest of all. */
  static String writer() {
    return STACK
        .walk(all -> beneathHooks(all).filter(Callers::isWriter).findFirst())
        .or(() -> STACK.walk(all -> beneathHooks(all).findFirst()))
        .map(StackFrame::getClassName)
        .orElseThrow();
  }

  private static boolean isWriter(StackFrame frame) {
    return !isJdk(frame) || isLogger(frame.getClassName()) || frame.getClassName().equals(PIPE);
  }

  /** Whether a logging library is making this thread's write. */
  public static boolean isLogging() {
    return isLogger(writer());
  }

  static boolean isLogger(String writer) {
    return LOGGERS.stream().anyMatch(writer::startsWith);
  }

  public static boolean isOwn(String writer) {
    return OWN.stream().anyMatch(writer::startsWith)
        || (writer.contains("io.netty.") && OwnThreads.includeCurrent());
  }

  static boolean isKafkaReader(String writer) {
    return writer.startsWith(KAFKA)
        && callsWithin(KAFKA).stream()
            .anyMatch(call -> KAFKA_READERS.stream().anyMatch(call::startsWith));
  }

  /** The call that is logging or printing a line. */
  static Optional<StackFrame> lineWriter() {
    return STACK.walk(all ->
        beneathHooks(all)
            .filter(frame -> !isJdk(frame) && !LOGGING.matcher(frame.getClassName()).matches())
            .findFirst());
  }

  /** Whether the write comes straight from one of the JDK's buffers, or else from a printer. */
  static boolean isPassingOn(boolean orPrintStream) {
    return STACK.walk(all ->
        beneathHooks(all)
            .takeWhile(Callers::isJdk)
            .skip(1)
            .anyMatch(frame ->
                BUFFERS.matcher(frame.getClassName()).matches()
                    || (orPrintStream && frame.getDeclaringClass() == PrintStream.class)));
  }

  /** Whether the write only flushes or frames what one of the JDK's streams took earlier. */
  public static boolean isFraming() {
    return STACK.walk(all ->
        beneathHooks(all)
            .takeWhile(Callers::isJdk)
            .map(Callers::call)
            .anyMatch(FRAMING.asMatchPredicate()));
  }

  /**
   * Whether the failure of this thread's write will end in a {@code PrintWriter} or a {@code
   * PrintStream}, which tell nobody. The JDK's HTTP client asks its own, and tries again.
   */
  public static boolean isPrinting() {
    List<StackFrame> above = STACK.walk(all -> all.dropWhile(frame -> !isPrinter(frame)).toList());
    return !above.isEmpty()
        && PRINTERS_WRITES.matcher(above.get(0).getMethodName()).matches()
        && above.stream()
            .takeWhile(Callers::isJdk)
            .noneMatch(frame -> frame.getClassName().startsWith(URL_CLIENT));
  }

  private static boolean isPrinter(StackFrame frame) {
    return frame.getDeclaringClass() == PrintWriter.class
        || frame.getDeclaringClass() == PrintStream.class;
  }

  /**
   * Whether one of the JDK's own clients or servers made the call, on a thread that others need.
   */
  public static boolean isJdkService() {
    return STACK.walk(all ->
        beneathHooks(all)
            .takeWhile(Callers::isJdk)
            .anyMatch(frame ->
                !frame.getDeclaringClass().getModule().equals(Object.class.getModule())
                    || frame.getClassName().startsWith(URL_CLIENT)));
  }

  /** Whether an interrupt made the call, which closes the channel that its thread is using. */
  public static boolean isInterrupting() {
    return STACK.walk(all ->
        beneathHooks(all)
            .takeWhile(Callers::isJdk)
            .anyMatch(frame -> frame.getClassName().startsWith(INTERRUPTER)));
  }

  static boolean isDriver(String writer) {
    return writer.startsWith(DRIVER);
  }

  /** Whether PostgreSQL's driver is only keeping up a connection, for a pool or after a failure. */
  public static boolean isDriverUpkeep() {
    // This class of Hikari's runs only the SQL that the pool was configured with.
    String pool = "com.zaxxer.hikari.pool.PoolBase";
    return callsWithin(DRIVER, pool).stream()
        .anyMatch(call -> DRIVER_UPKEEP.contains(call) || call.startsWith(pool));
  }

  /** The calls above the write, up to the first that is neither the JDK's nor those libraries'. */
  private static List<String> callsWithin(String... libraries) {
    return STACK.walk(all ->
        beneathHooks(all)
            .takeWhile(frame ->
                isJdk(frame) || Stream.of(libraries).anyMatch(frame.getClassName()::startsWith))
            .map(Callers::call)
            .toList());
  }

  /** The stack without the gate's own frames. */
  static Throwable trace() {
    Throwable trace = new Throwable("the write was made here");
    trace.setStackTrace(
        STACK.walk(all ->
            beneathHooks(all)
                .map(StackFrame::toStackTraceElement)
                .toArray(StackTraceElement[]::new)));
    return trace;
  }

  private static String call(StackFrame frame) {
    return frame.getClassName() + "." + frame.getMethodName();
  }

  private static Stream<StackFrame> beneathHooks(Stream<StackFrame> all) {
    return all.filter(frame ->
        frame.getClassName().equals(AGENT_LOADER)
            || HOOKS.stream().noneMatch(frame.getClassName()::startsWith));
  }

  private static boolean isJdk(StackFrame frame) {
    return isJdk(frame.getDeclaringClass());
  }

  public static boolean isJdk(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }
}
