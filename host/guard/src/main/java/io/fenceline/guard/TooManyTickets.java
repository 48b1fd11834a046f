package io.fenceline.guard;

/**
 * An effect can never start, as it needs more tickets than a guard may have open, counting those of
 * the effects that it is nested in. Waiting will not help, so split the work.
 */
public final class TooManyTickets extends IllegalStateException {
  public TooManyTickets(int count) {
    super("a guard may have " + Guard.MAX_OPEN_TICKETS + " tickets open at once, not " + count);
  }
}
