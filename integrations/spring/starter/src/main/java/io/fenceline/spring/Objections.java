package io.fenceline.spring;

import io.fenceline.guard.Refused;
import io.fenceline.jdbc.SqlStates;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognises what Fenceline refuses although no ticket is at fault, such as a write whose tickets
 * it would have to guess. Without the starter that job would have run, so it must not be discarded.
 */
final class Objections {
  private static final int MAX_CAUSES = 64;

  private static final Set<String> STATES =
      Set.of(SqlStates.UNCHECKED, SqlStates.TOO_LATE, SqlStates.OUTCOME_UNKNOWN);

  /** The database has this state too, for failures of its own. */
  private static final String OVERTAKEN = "40001";

  private static final Pattern OWN_CLASSES =
      Pattern.compile(
          "io\\.fenceline\\.(guard\\..*|(spring|jdbc|kafka|cache|export|encryption|valkey)\\.[^.]*)");

  private Objections() {}

  /** The objection that is, or that caused, the failure; otherwise null. */
  static @Nullable Throwable find(Throwable failure) {
    return Refused.find(failure) != null
        ? null
        : Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSES)
            .filter(Objections::isOne)
            .findFirst()
            .orElse(null);
  }

  /** Tells this thread's job, since the application or a future may keep it from the listener. */
  static <T extends Throwable> T raise(T objection) {
    Work work = Work.orNull() != null ? Work.orNull() : Work.behindEffect();
    if (work != null) {
      work.objected(objection);
    }
    return objection;
  }

  /** As {@link #raise}, for a failure of any kind. */
  static void raiseAnyIn(Throwable failure) {
    Throwable objection = find(failure);
    if (objection != null) {
      raise(objection);
    }
  }

  /** It goes by where the exception was made, so that a new kind of refusal needs no entry here. */
  private static boolean isOne(Throwable failure) {
    if (failure instanceof SQLException sql) {
      // A guarded connection also makes copies of the database's own errors.
      String state = String.valueOf(sql.getSQLState());
      return STATES.contains(state)
          || (state.equals(OVERTAKEN) && sql.getClass().getEnclosingClass() == SqlStates.class);
    }
    StackTraceElement[] stack = failure.getStackTrace();
    // Such as the one that carries the failure of a cache's loader.
    boolean isWrapper = failure.getCause() != null && !(failure instanceof IllegalStateException);
    return !isWrapper && stack.length > 0 && OWN_CLASSES.matcher(stack[0].getClassName()).matches();
  }
}
