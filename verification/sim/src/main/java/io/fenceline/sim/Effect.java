package io.fenceline.sim;

import io.fenceline.sim.Client.Job;
import java.util.List;

/** An effect that a guard let through. It is taken to land at the last moment at which it could. */
final class Effect {
  /** How an effect behaves. */
  enum Kind {
    /** The worker performs it, and stops within 300 ms of an abort. */
    DIRECT,
    /** The worker performs it, and ignores an abort. */
    STUBBORN,
    /** A receiver performs it, or rejects it after a time limit on a slow clock of its own. */
    REMOTE
  }

  final Attachment by;
  final List<Job> jobs;
  final Kind kind;
  final long beganNanos;

  /** The table's position when the guard was asked. */
  final long position;

  long receiversLimitNanos;

  /** It was given up with its outcome unknown, so it may land whatever becomes of the worker. */
  boolean abandoned;

  long endedNanos = Long.MAX_VALUE;

  Effect(Attachment by, List<Job> jobs, Kind kind, long beganNanos, long position) {
    this.by = by;
    this.jobs = jobs;
    this.kind = kind;
    this.beganNanos = beganNanos;
    this.position = position;
  }

  /** A request to a receiver can outlive the worker that sent it. */
  long landedNanos(long nowNanos) {
    long diedNanos = abandoned ? Long.MAX_VALUE : by.worker.program.diedNanos();
    long limit = kind == Kind.REMOTE ? receiversLimitNanos : diedNanos;
    return Math.min(nowNanos, Math.min(endedNanos, limit));
  }

  @Override
  public String toString() {
    return "%s's %s effect on %s, begun at %s"
        .formatted(by.name, kind, jobs, Timeline.format(beganNanos));
  }
}
