package io.fenceline.blackbox;

import io.fenceline.guard.Gate;

/** One way of sending a job's data to a destination. */
interface Route {
  long JOB_NANOS = 300_000_000;

  void run(Job job) throws Exception;

  /** Keeps a route busy with one job, so that revokes and faults meet it at work. */
  static Route repeated(long restMillis, Route step) {
    return job -> {
      long end = System.nanoTime() + JOB_NANOS;
      do {
        step.run(job);
        Thread.sleep(restMillis);
      } while (System.nanoTime() - end < 0);
    };
  }

  static Route exempt(Route route) {
    return job -> {
      try (var _ = Gate.exempt()) {
        route.run(job);
      }
    };
  }
}
