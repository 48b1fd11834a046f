package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.spi.Observing;
import java.util.regex.Pattern;
import org.apache.commons.logging.LogFactory;

/**
 * Refuses an application's effect that no work would hear of. Its thread may run a request's task
 * on an executor that nobody follows, and the response would then outlive the effect's tickets.
 */
record BareEffects(Reads reads) implements Runnable {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Their effects are outputs, or jobs with a caller that knows the tickets. */
  private static final Pattern OWN_PACKAGES =
      Pattern.compile("io\\.fenceline\\.(guard(\\..*)?|data|export|jdbc|kafka|spring)");

  private static final String WHY =
      "an effect on a thread that belongs to no request, listener or task, since its tickets would"
          + " be lost on the way to where its result is used: use one of Spring's executors, or do"
          + " all of the work inside Work.begin(guard)";

  @Override
  public void run() {
    Work here = Work.orNull();
    if ((here == null || here.isStandaloneTransaction())
        && !reads.isStartingThread()
        && !OWN_PACKAGES.matcher(caller().getPackageName()).matches()
        && Observing.refusesAloud(WHY, LogFactory.getLog(BareEffects.class)::warn)) {
      throw new IllegalStateException("refused " + WHY);
    }
  }

  private static Class<?> caller() {
    return STACK.walk(frames ->
        frames
            .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
            .filter(type -> type != BareEffects.class && !Guard.class.isAssignableFrom(type))
            .findFirst()
            .orElseThrow());
  }
}
