package io.fenceline.guard.internal.intercept;

import static io.fenceline.guard.internal.intercept.HookPoint.at;
import static io.fenceline.guard.internal.intercept.LogHooks.beside;
import static io.fenceline.guard.internal.intercept.LogHooks.held;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.HeldLine;
import io.fenceline.guard.internal.gate.HeldLine.Author;
import io.fenceline.guard.internal.gate.LogLines;
import io.fenceline.guard.internal.gate.WriteGate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.LogRecord;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a line's tickets with its event, so that an appender which gets that from a queue writes it
 * under a permit too, or withholds it.
 */
public final class QueuedLines {
  private static final String LOGBACK = "ch/qos/logback/";
  private static final String LOG4J = "org/apache/logging/log4j/core/";

  /** Log4j fills these again and again. */
  private static final List<String> REUSED =
      List.of(LOG4J + "impl/MutableLogEvent", LOG4J + "async/RingBufferLogEvent");

  private static final WeakIdentityMap<Author> AUTHORS = new WeakIdentityMap<>();

  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** When a line with tickets was last logged, or an appender took one from a queue. */
  private static volatile long lastMovedNanos = System.nanoTime() - IDLE_NANOS;

  private QueuedLines() {}

  static List<HookPoint> points() {
    return Stream.of(
            held(
                at(
                    List.of(
                        LOGBACK + "core/AppenderBase", LOGBACK + "core/UnsynchronizedAppenderBase"),
                    "doAppend"),
                QueuedLines::inLogback),
            held(at(LOG4J + "config/AppenderControl", "callAppender"), QueuedLines::inLog4j),
            List.of(
                at(LOG4J + "impl/Log4jLogEvent", "<init>").afterwards(QueuedLines::made),
                at(REUSED, "initFrom", "setValues").onEnter(QueuedLines::made),
                at(REUSED, "clear").onEnter(event -> note(event, null))))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Waits while appenders are still working through their queues. A program stops its logging last,
   * and a closed guard can confirm no line.
   */
  public static void awaitWritten() {
    long start = System.nanoTime();
    while (!AUTHORS.isEmpty()
        && System.nanoTime() - lastMovedNanos < IDLE_NANOS
        && System.nanoTime() - start < LONGEST_WAIT_NANOS
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(IDLE_NANOS / 10);
    }
  }

  /** For a method whose first argument may be an event. */
  static @Nullable Object holding(@Nullable Object unused, @Nullable Object arguments) {
    Object event = arguments instanceof Object[] all && all.length > 0 ? all[0] : null;
    Author author = event == null ? null : AUTHORS.get(event);
    if (author != null && !author.tickets().equals(WriteGate.tickets())) {
      lastMovedNanos = System.nanoTime();
      HeldLine.enterQueued(author);
    } else if (author != null && HeldLine.isUnderWay()) {
      HeldLine.enterQueued(author);
    } else {
      HeldLine.enter();
      if (event instanceof LogRecord || isLogbacks(event)) {
        made(event);
      }
    }
    return null;
  }

  private static boolean isLogbacks(@Nullable Object event) {
    return event != null
        && event.getClass().getName().equals("ch.qos.logback.classic.spi.LoggingEvent");
  }

  private static void made(@Nullable Object event) {
    note(event, HeldLine.author());
  }

  private static void note(@Nullable Object event, @Nullable Author author) {
    if (event != null && author != null) {
      AUTHORS.put(event, author);
      lastMovedNanos = System.nanoTime();
    } else if (event != null) {
      AUTHORS.remove(event);
    }
  }

  /** The text for an event that passed as it was logged, and may not be written now. Or null. */
  private static @Nullable String substitute(@Nullable Object event) {
    return event == null || AUTHORS.get(event) == null ? null : LogLines.substitute(null);
  }

  private static @Nullable Object inLogback(@Nullable Object appender, @Nullable Object arguments)
      throws ReflectiveOperationException {
    Object event = arguments instanceof Object[] all ? all[0] : null;
    String text = substitute(event);
    if (appender == null || event == null || text == null) {
      return null;
    }
    Class<?> events = event.getClass();
    Object line = events.getConstructor().newInstance();
    copy(event, line, "Level", "LoggerName", "ThreadName", "TimeStamp");
    var context = events.getMethod("getLoggerContextVO");
    events
        .getMethod("setLoggerContextRemoteView", context.getReturnType())
        .invoke(line, context.invoke(event));
    events.getMethod("setMessage", String.class).invoke(line, text);
    events.getMethod("setMDCPropertyMap", Map.class).invoke(line, Map.of());
    try (Permit.Scope own = Permit.outside()) {
      beside(appender, "ch.qos.logback.core.Appender")
          .getMethod("doAppend", Object.class)
          .invoke(appender, line);
    }
    return true;
  }

  private static @Nullable Object inLog4j(@Nullable Object control, @Nullable Object arguments)
      throws ReflectiveOperationException {
    Object event = arguments instanceof Object[] all ? all[0] : null;
    String text = substitute(event);
    if (control == null || event == null || text == null) {
      return null;
    }
    String log4j = "org.apache.logging.log4j.";
    Object line =
        beside(control, log4j + "core.impl.Log4jLogEvent").getMethod("newBuilder").invoke(null);
    copy(event, line, "Level", "LoggerName", "ThreadName", "TimeMillis");
    line.getClass()
        .getMethod("setMessage", beside(control, log4j + "message.Message"))
        .invoke(
            line,
            beside(control, log4j + "message.SimpleMessage")
                .getConstructor(String.class)
                .newInstance(text));
    try (Permit.Scope own = Permit.outside()) {
      control
          .getClass()
          .getMethod("callAppender", beside(control, log4j + "core.LogEvent"))
          .invoke(control, line.getClass().getMethod("build").invoke(line));
    }
    return true;
  }

  private static void copy(Object from, Object to, String... properties)
      throws ReflectiveOperationException {
    for (String name : properties) {
      var getter = from.getClass().getMethod("get" + name);
      to.getClass().getMethod("set" + name, getter.getReturnType()).invoke(to, getter.invoke(from));
    }
  }
}
