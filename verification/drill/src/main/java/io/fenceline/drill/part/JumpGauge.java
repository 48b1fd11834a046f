package io.fenceline.drill.part;

import io.fenceline.checker.Line;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Notices when this machine's wall clock, which times every record, jumps against its steady one.
 */
final class JumpGauge implements Runnable {
  /** Far more than slewing moves a clock between two readings. */
  private static final long JUMP_MICROS = 100_000;

  private final LongSupplier wallMicros;
  private final LongSupplier steadyNanos;
  private final Consumer<Line> history;

  /** The wall clock's lead lay between these, since the thread may stall while it reads both. */
  private record Lead(long least, long most) {}

  private Lead last;

  JumpGauge(LongSupplier wallMicros, LongSupplier steadyNanos, Consumer<Line> history) {
    this.wallMicros = wallMicros;
    this.steadyNanos = steadyNanos;
    this.history = history;
    last = lead();
  }

  @Override
  public void run() {
    Lead now = lead();
    long jump = Math.clamp(0, now.least() - last.most(), now.most() - last.least());
    if (Math.abs(jump) > JUMP_MICROS) {
      history.accept(new Line.ClockJumped(wallMicros.getAsLong(), jump));
    }
    last = now;
  }

  private Lead lead() {
    long before = steadyNanos.getAsLong() / 1_000;
    long wall = wallMicros.getAsLong();
    return new Lead(wall - steadyNanos.getAsLong() / 1_000, wall - before);
  }
}
