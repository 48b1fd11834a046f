package io.fenceline.guard;

/**
 * A {@link Refused} for code that cannot throw one, and for frameworks that roll back only on
 * unchecked exceptions. {@link Guard#call} turns it back into its cause.
 */
public final class UncheckedRefused extends RuntimeException {
  private final Refused refused;

  UncheckedRefused(Refused refused) {
    super(refused.getMessage(), refused);
    this.refused = refused;
  }

  public Refused refused() {
    return refused;
  }

  public Refused.Reason reason() {
    return refused.reason();
  }
}
