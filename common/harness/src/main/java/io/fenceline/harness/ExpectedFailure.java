package io.fenceline.harness;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Turns the verdict of a {@link KnownBug}'s test round. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    expect(call.getExecutable().getAnnotation(KnownBug.class), test);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void expect(KnownBug bug, Invocation<Void> test) throws Throwable {
    if (bug.failsWith().isBlank()) {
      throw new IllegalArgumentException(bug.name() + " does not say how its test fails");
    }
    try {
      test.proceed();
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains(bug.failsWith())) {
        return;
      }
      throw new AssertionError("this is not the known bug " + bug.name(), failure);
    }
    throw new AssertionError(
        "the known bug "
            + bug.name()
            + " did not show. If it is fixed, remove @KnownBug and its known issue.");
  }
}
