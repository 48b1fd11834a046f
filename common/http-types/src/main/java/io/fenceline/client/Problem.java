package io.fenceline.client;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An RFC 9457 error.
 *
 * @param type {@code urn:fenceline:problem:} and the name of a {@link Kind}
 * @param detail the cause, in words. It never repeats a patient's identifier.
 * @param retryAfterMillis present if the same request may succeed later
 * @param epoch for an epoch mismatch, the grant's current epoch
 * @param hold for a grant that is refused as held, the hold
 */
public record Problem(
    String type,
    String title,
    int status,
    String detail,
    @Nullable Integer retryAfterMillis,
    @Nullable Integer epoch,
    @Nullable HeldBy hold) {
  public Problem(
      String type,
      String title,
      int status,
      String detail,
      @Nullable Integer retryAfterMillis,
      @Nullable Integer epoch) {
    this(type, title, status, detail, retryAfterMillis, epoch, null);
  }

  /** Every kind of error, with its HTTP status. */
  public enum Kind {
    INVALID(400, "The request is not valid"),
    UNAUTHENTICATED(401, "A valid token is needed"),
    FORBIDDEN(403, "The token does not allow this"),
    NOT_FOUND(404, "There is no such thing"),
    METHOD_NOT_ALLOWED(405, "This path does not take that method"),
    TOO_SLOW(408, "The request came too slowly"),
    EPOCH_MISMATCH(409, "The grant is in another epoch"),
    NOT_DONE(409, "The operation could not be done"),
    HELD(409, "A hold or a bar keeps this from being granted"),
    HOLDS_OFF(409, "The fleet has not been declared upgraded"),
    GONE(410, "That part of the history has been lost"),
    TOO_LARGE(413, "The request is too large"),
    KEY_REUSED(422, "The idempotency key was used for another request"),
    OVERLOADED(429, "Too many requests are waiting"),
    INTERNAL(500, "The node failed"),
    /** Alone among the refusals, the request may still take effect. */
    UNAVAILABLE(503, "The node cannot confirm");

    private final int status;
    private final String title;

    Kind(int status, String title) {
      this.status = status;
      this.title = title;
    }

    public String type() {
      return "urn:fenceline:problem:" + name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public FencelineException because(String detail) {
      return new FencelineException(new Problem(type(), title, status, detail, null, null));
    }

    public FencelineException retryAfter(int millis, String detail) {
      return new FencelineException(new Problem(type(), title, status, detail, millis, null));
    }

    public FencelineException under(HeldBy hold, String detail) {
      return new FencelineException(new Problem(type(), title, status, detail, null, null, hold));
    }

    public FencelineException atEpoch(int epoch, String detail) {
      return new FencelineException(new Problem(type(), title, status, detail, null, epoch));
    }
  }

  public boolean is(Kind kind) {
    return type.equals(kind.type());
  }

  /** Whether the log lacks room that no short wait brings back, as on its disks. */
  public boolean lacksRoom() {
    return is(Kind.OVERLOADED) && retryAfterMillis == null;
  }
}
