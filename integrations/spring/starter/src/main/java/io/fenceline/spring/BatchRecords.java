package io.fenceline.spring;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanWrapperImpl;

/**
 * Runs Spring Batch's repository outside the work, so that it can record the failure of a job whose
 * tickets are revoked. Its tables have no tickets, so it gets no exception's message, which may
 * quote what the job has read.
 */
final class BatchRecords implements MethodInterceptor {
  /** The classes and the frames in a printed stack trace. */
  private static final Pattern CODE =
      Pattern.compile(
          "(?m)(\\A|(?<=; )|^Caused by: |^\t+Suppressed: )([a-z]\\w*+\\.)++[A-Z][\\w$]*(?<=Exception|Error)(?=: |$)"
              + "|^\t+at [\\w$./<>@-]++\\([\\w$. ]++(:\\d++)?\\)$");

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    for (Object argument : call.getArguments()) {
      if (argument != null && Libraries.isA(argument, "org.springframework.batch.core.Entity")) {
        removeMessages(new BeanWrapperImpl(argument));
      }
    }
    return Work.proceedOutside(call);
  }

  private static void removeMessages(BeanWrapperImpl execution)
      throws ReflectiveOperationException {
    if (!execution.isReadableProperty("exitStatus.exitDescription")) {
      return;
    }
    String description = String.valueOf(execution.getPropertyValue("exitStatus.exitDescription"));
    String code =
        CODE.matcher(description).results().map(MatchResult::group).collect(joining("\n"));
    if (!code.isEmpty()) {
      Object blank =
          requireNonNull(execution.getPropertyType("exitStatus"))
              .getConstructor(String.class, String.class)
              .newInstance(execution.getPropertyValue("exitStatus.exitCode"), code);
      execution.setPropertyValue("exitStatus", blank);
    }
  }
}
