package io.fenceline.guard.internal.intercept;

import static io.fenceline.guard.internal.intercept.GateHooks.last;
import static io.fenceline.guard.internal.intercept.HookPoint.Operand.ALL_ARGUMENTS;
import static io.fenceline.guard.internal.intercept.HookPoint.Operand.INSTEAD_WITH_ARGUMENTS;
import static io.fenceline.guard.internal.intercept.HookPoint.at;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.HeldLine;
import io.fenceline.guard.internal.gate.LogLines;
import io.fenceline.guard.internal.gate.WriteGate;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts each line to {@link LogLines} on the thread that logs it, ahead of any queue. A line that is
 * withheld is logged afresh outside the work, so that no argument, marker or context goes with it.
 */
final class LogHooks {
  private static final String LOGBACK = "ch.qos.logback.classic.";
  private static final String LOG4J = "org.apache.logging.log4j.";

  private LogHooks() {}

  static List<HookPoint> points() {
    HookPoint printer = at("java/io/PrintStream", "write", "writeln", "newLine");
    return Stream.of(
            List.of(
                printer.onEnter(LogHooks::holdPrinted).onExit(result -> HeldLine.leave()),
                at("java/io/PrintStream", "write")
                    .onEnter(INSTEAD_WITH_ARGUMENTS, LogHooks::printing),
                at("java/io/PrintStream", "writeln", "newLine")
                    .onEnter(HookPoint.Operand.INSTEAD, LogHooks::printing)),
            held(
                at("java/util/logging/Logger", "log(Ljava/util/logging/LogRecord;)V"),
                LogHooks::inJdk),
            held(at("java/util/logging/StreamHandler", "publish"), LogHooks::inJdk),
            held(at("ch/qos/logback/classic/Logger", "callAppenders"), LogHooks::inLogback),
            held(
                at(
                    List.of(
                        "org/apache/logging/log4j/core/Logger",
                        "org/apache/logging/log4j/core/async/AsyncLogger"),
                    "log",
                    "logMessage"),
                LogHooks::inLog4j),
            QueuedLines.points(),
            BufferedLines.points())
        .flatMap(List::stream)
        .toList();
  }

  /** Puts a permit around those methods, inside which the hook may withhold their line. */
  static List<HookPoint> held(HookPoint methods, HookPoint.Hook withhold) {
    return List.of(
        methods.onEnter(ALL_ARGUMENTS, QueuedLines::holding).onExit(result -> HeldLine.leave()),
        methods.onEnter(INSTEAD_WITH_ARGUMENTS, withhold));
  }

  private static void holdPrinted(@Nullable Object subject) throws IOException {
    if (!passes() && subject instanceof PrintStream stream && isStandard(stream)) {
      HeldLine.enter();
    } else {
      HeldLine.pass();
    }
  }

  private static boolean passes() {
    return Permit.current() == null || WriteGate.passesThread();
  }

  /**
   * @param arguments null for a call that ends its line
   */
  private static @Nullable Object printing(@Nullable Object subject, @Nullable Object arguments)
      throws IOException {
    if (passes() || !(subject instanceof PrintStream stream) || !isStandard(stream)) {
      return null;
    }
    String text =
        stream.equals(System.err) ? LogLines.substitute(null) : LogLines.substituteOutput();
    if (text == null) {
      return null;
    }
    if (!(arguments instanceof Object[] given) || endsLine(given)) {
      try (Permit.Scope own = Permit.outside()) {
        stream.println(text);
      }
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isStandard(PrintStream stream) throws IOException {
    if (stream == System.out || stream == System.err) {
      return true;
    }
    FileDescriptor descriptor = Descriptors.beneath(stream);
    return descriptor != null && Outputs.of(descriptor).isStandard();
  }

  private static boolean endsLine(Object[] given) {
    if (given[0] instanceof byte[] bytes) {
      int from = given.length > 1 ? (Integer) given[1] : 0;
      int length = given.length > 1 ? (Integer) given[2] : bytes.length;
      return IntStream.range(from, from + length).anyMatch(i -> bytes[i] == '\n');
    }
    if (given[0] instanceof Integer single) {
      return single == '\n';
    }
    return (given[0] instanceof char[] chars ? new String(chars) : "" + given[0]).contains("\n");
  }

  private static @Nullable Object inJdk(@Nullable Object subject, @Nullable Object arguments) {
    LogRecord given = last(LogRecord.class, arguments);
    String text = given == null ? null : LogLines.substitute(given.getThrown());
    if (given == null || text == null) {
      return null;
    }
    var line = new LogRecord(given.getLevel(), text);
    line.setLoggerName(given.getLoggerName());
    line.setSourceClassName(null);
    try (Permit.Scope own = Permit.outside()) {
      if (subject instanceof Logger logger) {
        logger.log(line);
      } else if (subject instanceof Handler handler) {
        handler.publish(line);
      }
    }
    return true;
  }

  private static @Nullable Object inLogback(@Nullable Object logger, @Nullable Object arguments)
      throws ReflectiveOperationException {
    if (logger == null || !(arguments instanceof Object[] given) || !LogLines.isStale()) {
      return null;
    }
    Class<?> events = beside(logger, LOGBACK + "spi.ILoggingEvent");
    Object proxy = events.getMethod("getThrowableProxy").invoke(given[0]);
    Class<?> proxies = beside(logger, LOGBACK + "spi.ThrowableProxy");
    Object thrown =
        proxies.isInstance(proxy) ? proxies.getMethod("getThrowable").invoke(proxy) : null;
    String text = LogLines.substitute((Throwable) thrown);
    if (text == null) {
      return null;
    }
    Object level = events.getMethod("getLevel").invoke(given[0]);
    Class<?> lines = beside(logger, LOGBACK + "spi.LoggingEvent");
    Object line =
        lines
            .getConstructor(
                String.class,
                logger.getClass(),
                level.getClass(),
                String.class,
                Throwable.class,
                Object[].class)
            .newInstance(logger.getClass().getName(), logger, level, text, null, null);
    lines.getMethod("setMDCPropertyMap", Map.class).invoke(line, Map.of());
    try (Permit.Scope own = Permit.outside()) {
      logger.getClass().getMethod("callAppenders", events).invoke(logger, line);
    }
    return true;
  }

  private static @Nullable Object inLog4j(@Nullable Object logger, @Nullable Object arguments)
      throws ReflectiveOperationException {
    String text = logger == null ? null : LogLines.substitute(last(Throwable.class, arguments));
    if (logger == null || text == null) {
      return null;
    }
    Class<?> levels = beside(logger, LOG4J + "Level");
    Class<?> context = beside(logger, LOG4J + "ThreadContext");
    Object map = context.getMethod("getContext").invoke(null);
    Object stack = context.getMethod("cloneStack").invoke(null);
    context.getMethod("clearAll").invoke(null);
    try (Permit.Scope own = Permit.outside()) {
      beside(logger, LOG4J + "Logger")
          .getMethod("log", levels, String.class)
          .invoke(logger, last(levels, arguments), text);
    } finally {
      context.getMethod("putAll", Map.class).invoke(null, map);
      context.getMethod("setStack", Collection.class).invoke(null, stack);
    }
    return true;
  }

  /** The library may be in a class loader that this one cannot see. */
  static Class<?> beside(Object logger, String name) throws ClassNotFoundException {
    return Class.forName(name, true, logger.getClass().getClassLoader());
  }
}
