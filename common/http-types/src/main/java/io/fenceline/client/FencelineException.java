package io.fenceline.client;

/** A request was refused, or no node answered it in time. */
public final class FencelineException extends RuntimeException {
  private final transient Problem problem;

  FencelineException(Problem problem) {
    // A refusal is an answer, and under overload a common one, so it collects no stack trace.
    super(problem.detail(), null, true, false);
    this.problem = problem;
  }

  public Problem problem() {
    return problem;
  }

  @Override
  public String getMessage() {
    return problem.detail();
  }
}
