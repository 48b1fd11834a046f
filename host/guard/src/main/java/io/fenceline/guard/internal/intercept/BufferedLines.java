package io.fenceline.guard.internal.intercept;

import static io.fenceline.guard.internal.intercept.HookPoint.at;
import static io.fenceline.guard.internal.intercept.LogHooks.beside;

import io.fenceline.guard.internal.gate.HeldLine;
import java.io.Flushable;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.logging.Handler;
import org.jspecify.annotations.Nullable;

/**
 * Flushes an appender after each line that has tickets, while the line's permit is still open. Its
 * buffer so keeps only lines that no revoke concerns.
 */
final class BufferedLines {
  private static final String LOGBACK = "ch.qos.logback.core.OutputStreamAppender";
  private static final String LOG4J = "org.apache.logging.log4j.core.appender.";

  private BufferedLines() {}

  static List<HookPoint> points() {
    return List.of(
        at("java/util/logging/StreamHandler", "publish").afterwards(BufferedLines::inJdk),
        at(LOGBACK.replace('.', '/'), "subAppend").afterwards(BufferedLines::inLogback),
        ofLog4j(LOG4J + "AbstractOutputStreamAppender"),
        ofLog4j(LOG4J + "AbstractWriterAppender"));
  }

  private static HookPoint ofLog4j(String type) {
    return at(type.replace('.', '/'), "append").afterwards(appender -> inLog4j(type, appender));
  }

  private static void inJdk(@Nullable Object subject) {
    if (subject instanceof Handler handler && HeldLine.author() != null) {
      handler.flush();
    }
  }

  private static void inLogback(@Nullable Object appender) throws ReflectiveOperationException {
    if (appender != null
        && HeldLine.author() != null
        && beside(appender, LOGBACK).getMethod("getOutputStream").invoke(appender)
            instanceof Flushable out) {
      try {
        out.flush();
      } catch (IOException outputIsBroken) {
        // A log fails no caller, and the appender's next write tells it of the fault.
      }
    }
  }

  private static void inLog4j(String type, @Nullable Object appender)
      throws ReflectiveOperationException {
    if (appender == null || HeldLine.author() == null) {
      return;
    }
    var manager = beside(appender, type).getMethod("getManager");
    try {
      manager.getReturnType().getMethod("flush").invoke(manager.invoke(appender));
    } catch (InvocationTargetException wrapped) {
      // Log4j then treats it as the failure of a flush of its own.
      if (wrapped.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw wrapped;
    }
  }
}
