package io.fenceline.drill.log;

import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.load.NodeCounters;
import io.fenceline.drill.part.PartContext;
import java.nio.file.Files;

/**
 * Scrapes a log node each second. It records the node's request rate and term, and keeps the first
 * and the latest page, whose difference gives the stage timers of the run alone.
 */
final class NodeMetrics implements Runnable {
  private final PartContext stage;
  private final FencelineClient client;
  private double lastRequests;
  private long lastAt;

  NodeMetrics(PartContext stage, FencelineClient client) {
    this.stage = stage;
    this.client = client;
  }

  /** A node that is down or stopped gives no reading. */
  @Override
  public void run() {
    var unused =
        client
            .metrics(stage.name())
            .thenAccept(page -> {
              long at = Recorder.now();
              stage.run(() -> {
                String when = lastAt == 0 ? "first" : "last";
                Files.writeString(stage.output("metrics-" + when + ".txt"), page);
                record(at, page);
              });
            });
  }

  private void record(long at, String page) {
    NodeCounters counters = NodeCounters.parse(page);
    double requests = counters.renewals() + counters.resumes();
    if (lastAt != 0) {
      // A node that has started again counts from 0.
      double added = requests >= lastRequests ? requests - lastRequests : requests;
      gauge(at, Line.Metric.LOG_REQUESTS_PER_S, added * 1e6 / (at - lastAt));
    }
    gauge(at, Line.Metric.TERM, counters.term());
    lastRequests = requests;
    lastAt = at;
  }

  private void gauge(long at, Line.Metric metric, double value) {
    stage.recorder().write(new Line.Gauge(at, metric, stage.name(), value));
  }
}
