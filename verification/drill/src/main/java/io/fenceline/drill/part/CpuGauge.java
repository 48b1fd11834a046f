package io.fenceline.drill.part;

import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Records how many cores a group of processes has used since the last reading. */
public final class CpuGauge implements Runnable {
  /** USER_HZ is 100 on every Linux that Java runs on. */
  private static final double MICROS_PER_TICK = 10_000;

  private final Recorder recorder;
  private final String source;
  private final Supplier<List<Long>> pids;
  private Map<Long, Long> lastTicks = Map.of();
  private long lastAt;

  private CpuGauge(Recorder recorder, String source, Supplier<List<Long>> pids) {
    this.recorder = recorder;
    this.source = source;
    this.pids = pids;
  }

  public static CpuGauge of(PartContext stage, String role, List<Supervised> processes) {
    return new CpuGauge(
        stage.recorder(),
        role + "/" + stage.name(),
        () ->
            processes.stream()
                .map(Supervised::process)
                .filter(Objects::nonNull)
                .map(Process::pid)
                .toList());
  }

  static CpuGauge ofThisProcess(Recorder recorder, String source) {
    return new CpuGauge(recorder, source, () -> List.of(ProcessHandle.current().pid()));
  }

  @Override
  public void run() {
    long at = Recorder.now();
    Map<Long, Long> ticks = new HashMap<>();
    long used = 0;
    for (long pid : pids.get()) {
      try {
        String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", 14);
        long total = Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
        ticks.put(pid, total);
        used += total - lastTicks.getOrDefault(pid, 0L);
      } catch (IOException ended) {
        ticks.remove(pid);
      }
    }
    if (lastAt != 0) {
      double cores = used * MICROS_PER_TICK / (at - lastAt);
      recorder.write(new Line.Gauge(at, Line.Metric.CPU_CORES, source, cores));
    }
    lastTicks = ticks;
    lastAt = at;
  }
}
