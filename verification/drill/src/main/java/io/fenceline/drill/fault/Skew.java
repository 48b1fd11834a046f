package io.fenceline.drill.fault;

import io.fenceline.drill.workload.Fault;

/**
 * A fault on a machine's clocks or disk, between two readings of the kernel's CLOCK_BOOTTIME.
 *
 * @param amount as in {@link Fault#amount}
 */
public record Skew(Fault.Action action, long fromNanos, long toNanos, double amount) {
  /** Far beyond any run, and far from overflow. */
  static final long NEVER_NANOS = Long.MAX_VALUE / 4;

  public static Skew of(Fault fault, long fromNanos) {
    long toNanos =
        Double.isFinite(fault.forS()) ? fromNanos + (long) (fault.forS() * 1e9) : NEVER_NANOS;
    return new Skew(fault.action(), fromNanos, toNanos, fault.amount());
  }

  boolean covers(long kernelNanos) {
    return fromNanos <= kernelNanos && kernelNanos < toNanos;
  }
}
