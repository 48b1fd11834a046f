package io.fenceline.agent.core;

/**
 * How long a silent guard is waited for. Barring one is safe at any moment, but a receipt that
 * shows a healthy component as fenced says less. So the short grace is paid for out of a small
 * share of the host's outcomes, and a host that has spent it waits the full grace.
 */
final class Grace {
  /** At most this share of a host's outcomes are barred before the full grace. */
  static final double SHARE = 0.0003;

  private static final int SHORTER_BY = 6;

  /** A calm spell saves up for no more than this many revokes. */
  private static final int SAVED_REVOKES = 4_000;

  final long fullNanos;
  final long shortNanos;

  /** Counted in outcomes: one guard in one receipt. */
  private double credit;

  Grace(long fullNanos) {
    this.fullNanos = fullNanos;
    shortNanos = fullNanos / SHORTER_BY;
  }

  /** Whether so many guards may be barred early for so many revokes. */
  boolean affords(int guards, long revokes) {
    return guards * (double) revokes <= credit;
  }

  /** Reports have moved on by so many revokes, with some of the host's guards barred early. */
  void reported(long revokes, int guards, int barredEarly) {
    credit += revokes * (guards * SHARE - barredEarly);
    credit = Math.min(credit, SAVED_REVOKES * guards * SHARE);
  }
}
