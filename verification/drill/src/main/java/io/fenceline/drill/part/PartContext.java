package io.fenceline.drill.part;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.fenceline.base.Clock;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.workload.Plan;
import io.fenceline.drill.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * What every part has: the plan, the run's timetable, a history file, and the one thread that
 * starts processes and applies faults. An exception on that thread fails the part.
 */
public final class PartContext implements AutoCloseable {
  /** Work for the stage's thread. */
  @FunctionalInterface
  public interface Task {
    void run() throws IOException;
  }

  private static final double SKEW_LEAD_S = 0.005;

  private final Site site;
  private final String name;
  private final Plan plan;
  private final Recorder recorder;
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final ScheduledExecutorService thread = daemon("drill-stage");
  private final ScheduledExecutorService gauges = daemon("drill-gauges");
  private final Map<Double, CompletableFuture<Integer>> leaders = new ConcurrentHashMap<>();
  private final long madeNanos = System.nanoTime();
  private volatile long startMicros;
  private volatile long startNanos;
  private volatile boolean finished;

  public PartContext(Site site, String name) throws IOException {
    this.site = site;
    this.name = name;
    this.plan = new Plan(site.workload());
    this.recorder = Recorder.open(site.out(), machine(), name);
    Files.createDirectories(site.out().resolve("logs"));
  }

  public static ScheduledExecutorService daemon(String name) {
    return Executors.newSingleThreadScheduledExecutor(
        Thread.ofPlatform().name(name).daemon().factory());
  }

  /** The innermost exception's message, or else its name. */
  public static String causeOf(Throwable failure) {
    Throwable root = Throwables.getRootCause(failure);
    return root instanceof IllegalArgumentException || root instanceof IllegalStateException
        ? String.valueOf(root.getMessage())
        : root.toString();
  }

  public Site site() {
    return site;
  }

  public String name() {
    return name;
  }

  /** Whose clock times this part's records. */
  public String machine() {
    return site.besideDriver() ? Site.DRIVER : name;
  }

  public Plan plan() {
    return plan;
  }

  public Workload workload() {
    return plan.workload();
  }

  public Recorder recorder() {
    return recorder;
  }

  /** Where a kind of process that this part starts prints to. */
  public Path output(String what) {
    return site.out().resolve("logs").resolve(name + "-" + what);
  }

  /** Sets second 0, which may be in the past for a part that was started again. */
  public void begin(long micros) {
    startNanos = System.nanoTime() + 1000 * (micros - Recorder.now());
    startMicros = micros;
    gauge(CpuGauge.ofThisProcess(recorder, "drill/" + name));
    gauge(new JumpGauge(Recorder::now, System::nanoTime, recorder::write));
  }

  public double nowS() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** When this part was started, which is after second 0 only if it was started again. */
  public double madeS() {
    return (madeNanos - startNanos) / 1e9;
  }

  /** A moment of the run on this machine's real clock. */
  public long microsAt(double second) {
    return startMicros + (long) (second * 1e6);
  }

  /**
   * A moment of the run on this machine's real CLOCK_BOOTTIME. It is never less than a little way
   * ahead, so that no process sees its clock go back when a skew is added for then.
   */
  public long skewStartNanos(double second) {
    return Clock.system().bootNanos() + (long) (Math.max(SKEW_LEAD_S, second - nowS()) * 1e9);
  }

  /** The driver's word on which log node led at a second of the run. Any thread may ask. */
  public CompletableFuture<Integer> leaderAt(double second) {
    return leaders.computeIfAbsent(second, _ -> new CompletableFuture<>());
  }

  /** When a fault that is due at that second stops waiting for a leader, or for an effect. */
  public double lastCallS(double second) {
    double endS = workload().durationS();
    return Math.max(endS - 1, (second + endS) / 2);
  }

  /** Whether second 0 is known. */
  public boolean hasBegun() {
    return startMicros != 0;
  }

  /** Wraps a task for another thread, so that an exception there fails the part too. */
  public Runnable guard(Task task) {
    return () -> guarded(task);
  }

  public void run(Task task) {
    after(0, task);
  }

  /** The result completes once the task has run, even if it has failed the part. */
  public CompletableFuture<Void> submit(Task task) {
    return CompletableFuture.runAsync(guard(task), thread);
  }

  /** Does nothing if the delay is infinite, or once the stage has finished. */
  public void after(double delayS, Task task) {
    if (Double.isFinite(delayS) && !finished) {
      var unused = thread.schedule(() -> guarded(task), (long) (delayS * 1e9), NANOSECONDS);
    }
  }

  public void at(double second, Task task) {
    after(second - nowS(), task);
  }

  /** Runs a task at each multiple of the period that is still to come. */
  public void every(double periodS, Task task) {
    at(
        (Math.floor(Math.max(0, nowS()) / periodS) + 1) * periodS,
        () -> {
          task.run();
          every(periodS, task);
        });
  }

  /** Takes a reading each second from second 0, on another thread. */
  public void gauge(Runnable reading) {
    var unused =
        gauges.scheduleAtFixedRate(
            () -> guarded(reading::run),
            (long) Math.max(0, -nowS() * 1e9),
            SECONDS.toNanos(1),
            NANOSECONDS);
  }

  public void fail(Throwable cause) {
    failure.completeExceptionally(cause);
  }

  /** Never completes normally. */
  public CompletableFuture<Void> failure() {
    return failure;
  }

  /** Runs a last task on the stage's thread, and waits for it. No other runs afterwards. */
  public void finish(Task last) {
    gauges.close();
    submit(
            () -> {
              finished = true;
              last.run();
            })
        .join();
  }

  public void say(String news) {
    System.err.println(
        LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS) + " " + name + ": " + news);
  }

  @Override
  public void close() throws IOException {
    finished = true;
    gauges.shutdownNow();
    thread.shutdownNow();
    recorder.close();
  }

  private void guarded(Task task) {
    try {
      if (!finished) {
        task.run();
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }
}
