package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.INTERNAL;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;

import com.google.common.base.Throwables;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.history.HistoryException;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a call's failure into what its caller is told. */
public final class Problems {
  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);

  private static final int UNAVAILABLE_RETRY_MILLIS = 20;
  private static final int HISTORY_RETRY_MILLIS = 100;

  private Problems() {}

  /** A refusal that another node, or this one a moment later, may not give. */
  public static FencelineException unavailable(String why) {
    return UNAVAILABLE.retryAfter(UNAVAILABLE_RETRY_MILLIS, why);
  }

  /** Reads a caller's input, and refuses the call as invalid if the reader rejects it. */
  public static <T> T valid(Supplier<T> reader) {
    try {
      return reader.get();
    } catch (IllegalArgumentException e) {
      throw INVALID.because(String.valueOf(e.getMessage()));
    }
  }

  /** The label names the endpoint, for the log. */
  public static Problem of(String label, Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return switch (cause) {
      case FencelineException refusal -> refusal.problem();
      case HistoryException passing when passing.kind() == HistoryException.Kind.PASSING ->
          UNAVAILABLE
              .retryAfter(
                  HISTORY_RETRY_MILLIS,
                  "this node cannot read its history just now; try again, or try another")
              .problem();
      case RejectedExecutionException _ ->
          unavailable("this node is stopping; try another").problem();
      case HistoryException damage ->
          INTERNAL.because("this node cannot read its history: " + damage.getMessage()).problem();
      default -> bug(label, cause).problem();
    };
  }

  /** Logs where it failed but not the exception's message, which might quote the request. */
  private static FencelineException bug(String label, Throwable cause) {
    Throwable root = Throwables.getRootCause(cause);
    LOG.atError()
        .addKeyValue("endpoint", label)
        .addKeyValue("exception", root.getClass().getName())
        .addKeyValue("stack", Arrays.toString(root.getStackTrace()))
        .log("A request failed");
    return INTERNAL.because(
        "this node failed with " + root.getClass().getSimpleName() + "; see its log");
  }
}
