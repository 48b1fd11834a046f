package io.fenceline.effects;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.MoreExecutors;
import io.fenceline.base.Ticket;
import io.fenceline.data.Series;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.RecursiveTask;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.example.shared.Flusher;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tasks that are no plain lambda for an executor: named ones, and the later stages of futures. */
@Tag("java17")
@SuppressWarnings("FutureReturnValueIgnored")
class HandOffsIT extends OnCluster {
  /** A priority queue casts it. */
  private record Job(Runnable body) implements Runnable, Comparable<Job> {
    @Override
    public void run() {
      body.run();
    }

    @Override
    public int compareTo(Job other) {
      return 0;
    }
  }

  private static final class Worker extends Thread {
    private final Runnable body;

    Worker(Runnable body) {
      this.body = body;
    }

    @Override
    public void run() {
      body.run();
    }
  }

  @SuppressWarnings("serial")
  private static final class Forked extends RecursiveAction {
    private final Runnable body;

    Forked(Runnable body) {
      this.body = body;
    }

    @Override
    protected void compute() {
      body.run();
    }
  }

  @SuppressWarnings("serial")
  private static final class Sum extends RecursiveTask<Integer> {
    private final int depth;

    Sum(int depth) {
      this.depth = depth;
    }

    @Override
    protected Integer compute() {
      if (depth == 0) {
        return Permit.current() == null ? 0 : 1;
      }
      ForkJoinTask<Integer> half = new Sum(depth - 1).fork();
      return new Sum(depth - 1).compute() + half.join();
    }
  }

  @Test
  void aUnitsParallelStreamOfAnyPrimitiveIsFollowed() throws Exception {
    Set<List<Ticket>> seen = ConcurrentHashMap.newKeySet();
    Runnable note =
        () -> {
          LockSupport.parkNanos(1_000_000);
          Permit current = Permit.current();
          seen.add(current == null ? List.of() : current.tickets());
        };
    try (Permit.Scope unit = enterUnit(List.of(ticket))) {
      LongStream.range(0, 200).parallel().forEach(i -> note.run());
      LongStream.range(0, 200).asDoubleStream().parallel().forEach(i -> note.run());
    }
    assertThat(seen).containsExactly(List.of(ticket));
  }

  @Test
  void everyPartOfAForkJoinComputationIsAnEffect() throws Exception {
    guard.run(
        ticket, permit -> assertThat(ForkJoinPool.commonPool().invoke(new Sum(8))).isEqualTo(256));
  }

  private static TimerTask timed(Runnable body) {
    return new TimerTask() {
      @Override
      public void run() {
        body.run();
      }
    };
  }

  private static CompletableFuture<String> soon() {
    return new CompletableFuture<String>().completeOnTimeout("", 100, TimeUnit.MILLISECONDS);
  }

  private static String ran(Runnable task) {
    task.run();
    return "";
  }

  @Test
  void noneOutlivesTheReceiptAndTheirThreadsServeOn() throws Exception {
    var pool = new ThreadPoolExecutor(1, 1, 1, TimeUnit.HOURS, new PriorityBlockingQueue<>());
    pool.prestartAllCoreThreads();
    Timer timer = new Timer(true);
    Map<String, Executor> ways =
        new HashMap<>(
            Map.of(
                "named", task -> pool.execute(new Job(task)),
                "thread", task -> new Worker(task).start(),
                "timer", task -> timer.schedule(timed(task), 1),
                "thenAccept", task -> soon().thenAccept(result -> task.run()),
                "thenApplyAsync", task -> soon().thenApplyAsync(result -> ran(task)),
                "thenRunAsync", task -> soon().thenRunAsync(() -> task.run()),
                "thenCombine", task -> soon().thenCombine(soon(), (a, b) -> ran(task)),
                "whenComplete", task -> soon().whenComplete((result, failure) -> task.run()),
                "completeAsync", task -> new CompletableFuture<>().completeAsync(() -> ran(task))));
    ways.put("fork", task -> new Forked(task).fork());
    ways.put("fork-join pool", task -> ForkJoinPool.commonPool().execute(new Forked(task)));
    ways.put("adapt", task -> ForkJoinTask.adapt(task).fork());
    ways.put(
        "exceptionally",
        task ->
            new CompletableFuture<String>()
                .orTimeout(100, TimeUnit.MILLISECONDS)
                .exceptionallyAsync(failure -> ran(task)));
    for (var way : ways.entrySet()) {
      grant();
      CountDownLatch running = new CountDownLatch(1);
      CountDownLatch receipt = new CountDownLatch(1);
      CompletableFuture<String> outcome = new CompletableFuture<>();
      Runnable late =
          () -> {
            try {
              running.countDown();
              receipt.await();
              outcome.complete("ran on");
            } catch (InterruptedException e) {
              outcome.complete("aborted");
            }
          };
      guard.run(ticket, permit -> way.getValue().execute(late));
      running.await();
      revoke();
      receipt.countDown();
      assertThat(outcome.get()).as(way.getKey()).isEqualTo("aborted");

      CompletableFuture<Permit> served = new CompletableFuture<>();
      guard.run(
          othersTicket, permit -> way.getValue().execute(() -> served.complete(Permit.current())));
      assertThat(served.get().tickets()).as(way.getKey()).containsExactly(othersTicket);
    }
    pool.shutdown();
    timer.cancel();
  }

  @Test
  void revokedTimerTaskStopsAndTheTimerGoesOn() throws Exception {
    Timer timer = new Timer(true);
    AtomicInteger revoked = new AtomicInteger();
    AtomicInteger other = new AtomicInteger();
    guard.run(ticket, permit -> timer.schedule(timed(revoked::incrementAndGet), 0, 5));
    guard.run(othersTicket, permit -> timer.schedule(timed(other::incrementAndGet), 0, 5));
    Wait.until("repeats", PATIENCE, () -> revoked.get() > 2);
    revoke();
    int atReceipt = revoked.get();
    int othersAtReceipt = other.get();
    Wait.until("the other's repeats", PATIENCE, () -> other.get() > othersAtReceipt + 10);
    assertThat(revoked).hasValue(atReceipt);
    timer.cancel();
  }

  @Test
  void refusedStageIsSkippedAndAHandlerGetsTheRefusalWithoutTheResult() throws Exception {
    CompletableFuture<String> source = new CompletableFuture<>();
    List<CompletableFuture<?>> stages = new CopyOnWriteArrayList<>();
    AtomicBoolean sawResult = new AtomicBoolean();
    CompletableFuture<Throwable> told = new CompletableFuture<>();
    guard.run(
        ticket,
        permit -> {
          stages.add(source.thenAccept(result -> sawResult.set(true)));
          stages.add(
              source.whenComplete((result, failure) -> {
                sawResult.compareAndSet(false, result != null);
                told.complete(failure);
              }));
        });
    revoke();
    source.complete("secret");
    stages.forEach(OnCluster::assertRevoked);
    assertRevoked(told.get());
    assertThat(sawResult).isFalse();
  }

  @Test
  void everyStageOfAParallelStreamWritesUntilTheRevokeAndNoLonger() throws Exception {
    Path path = directory.resolve("rows");
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    try (Writer out = Files.newBufferedWriter(path)) {
      LongUnaryOperator write =
          row -> {
            try {
              Thread.sleep(1);
              out.write('x');
              threads.add(Thread.currentThread());
              return row;
            } catch (Exception e) {
              throw new IllegalStateException(e);
            }
          };
      guard.run(
          ticket,
          permit -> assertThat(LongStream.range(0, 256).parallel().map(write).sum()).isPositive());
      assertThat(threads).hasSizeGreaterThan(1);
      out.flush();
      assertThat(path).hasSize(256);

      FutureTask<Long> endless =
          new FutureTask<>(() ->
              guard.call(
                  List.of(ticket),
                  EffectOptions.DEFAULT,
                  permit -> LongStream.range(0, 1 << 30).parallel().map(write).sum()));
      // The log node in this JVM needs the common pool.
      new ForkJoinPool(4).execute(endless);
      Wait.until("more rows", PATIENCE, () -> path.toFile().length() > 256);
      revoke();
      long atReceipt = Files.size(path);
      assertRevoked(endless);
      out.flush();
      assertThat(path).hasSize(atReceipt);
    }
  }

  @Test
  void parallelStreamLeavesNothingInABuffer() throws Exception {
    Path path = directory.resolve("rows");
    try (Writer out = Files.newBufferedWriter(path)) {
      Thread own = Thread.currentThread();
      AtomicInteger written = new AtomicInteger();
      Runnable write =
          () -> {
            try {
              Thread.sleep(5);
              if (!own.equals(Thread.currentThread())) {
                out.write('x');
                written.incrementAndGet();
              }
            } catch (Exception e) {
              throw new IllegalStateException(e);
            }
          };
      guard.run(ticket, permit -> IntStream.range(0, 64).parallel().forEach(i -> write.run()));
      assertThat(path).hasSize(written.get());
      guard.run(
          ticket, permit -> IntStream.range(0, 64).boxed().parallel().forEach(i -> write.run()));
      assertThat(path).isNotEmptyFile().hasSize(written.get());
    }
  }

  @Test
  void taskOfAnEffectThatOneOfOurLibrariesRunsIsFollowed() throws Exception {
    Path path = directory.resolve("record");
    ExecutorService pool = Executors.newSingleThreadExecutor();
    Ticketed<String> row = Ticketed.of(ticket, "row");
    Guard.HandOver<String, Exception> store =
        value -> pool.submit(() -> Files.writeString(path, value, CREATE, APPEND)).get();
    row.use(guard, store);
    try (Series series = new Series(guard)) {
      series.use(row, store);
    }
    pool.shutdown();
    assertThat(path).hasContent("rowrow");
  }

  @Test
  void functionIsNotRunOnAStoredValueThatIsRevoked() {
    Ticketed<String> stored = Ticketed.of(List.of(ticket), "row");
    List<String> seen = new ArrayList<>();
    assertThat(stored.map(seen::add).uncheckedValue()).isTrue();
    revoke();
    assertThat(stored.map(seen::add).isKnownRevoked(guard)).isTrue();
    assertThat(seen).containsExactly("row");
  }

  @Test
  void tasksThatTheJdkWrapsItselfAreFollowed() throws Exception {
    Path path = directory.resolve("record");
    Callable<Path> task = () -> Files.writeString(path, "x", CREATE, APPEND);
    ExecutorService virtual = Threads.virtual();
    ForkJoinPool pool = new ForkJoinPool(1);
    CompletableFuture<List<Ticket>> delayed = new CompletableFuture<>();
    guard.<Exception>run(
        ticket,
        permit -> {
          virtual.invokeAny(List.of(task));
          pool.invokeAny(List.of(task));
          pool.invokeAll(List.of(task)).get(0).get();
          new ExecutorCompletionService<Path>(pool).submit(task).get();
          CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, pool)
              .execute(() -> delayed.complete(Tickets.withCurrent(List.of())));
        });
    assertThat(delayed.get()).containsExactly(ticket);
    assertThat(path).hasContent("xxxx");
    List.of(virtual, pool).forEach(ExecutorService::shutdown);
  }

  @Test
  void taskOfABegunPermitIsFollowedAboveAFrameworksFrames() throws Exception {
    Path path = directory.resolve("record");
    ExecutorService pool = Executors.newSingleThreadExecutor();
    try (Permit permit = guard.begin(ticket, EffectOptions.DEFAULT)) {
      pool.submit(() -> Files.writeString(path, "row")).get();
    }
    pool.shutdown();
    assertThat(path).hasContent("row");
  }

  @Test
  void taskThatAPoolRejectedDoesNotKeepThoseTickets() throws Exception {
    CompletableFuture<List<Ticket>> seen = new CompletableFuture<>();
    Job job = new Job(() -> seen.complete(Permit.current().tickets()));
    ExecutorService stopped = Executors.newFixedThreadPool(1);
    ExecutorService pool = Executors.newFixedThreadPool(1);
    stopped.shutdown();
    assertThatThrownBy(() -> guard.run(ticket, permit -> stopped.execute(job))).isNotNull();
    guard.run(othersTicket, permit -> pool.execute(job));
    assertThat(seen.get()).containsExactly(othersTicket);
    pool.shutdown();
  }

  @Test
  void taskThatALibraryWrapsWritesUnderItsEffectsTickets() throws Exception {
    Callable<Path> task = () -> Files.writeString(directory.resolve("valid"), "valid");
    ExecutorService guava = MoreExecutors.listeningDecorator(Executors.newSingleThreadExecutor());
    Throwable failure =
        catchThrowable(() -> guard.<Exception>run(ticket, permit -> guava.submit(task).get()));
    guava.shutdown();
    assertThat(failure).as("the valid task").isNull();
  }

  @Test
  void taskInGuavasQueueWritesUnderItsOwnEffectsTickets() throws Exception {
    var worker = new CompletableFuture<Runnable>();
    Executor guava = MoreExecutors.newSequentialExecutor(worker::complete);
    List<List<Ticket>> seen = new ArrayList<>();
    for (Ticket each : List.of(ticket, othersTicket)) {
      Path path = directory.resolve(each.equals(ticket) ? "revoked" : "valid");
      Runnable task =
          () -> {
            if (catchThrowable(() -> Files.writeString(path, "text")) == null) {
              seen.add(Permit.current().tickets());
            }
          };
      guard.run(each, permit -> guava.execute(task));
    }
    revoke();
    worker.join().run();
    assertThat(seen).containsExactly(List.of(othersTicket));
    assertThat(directory.resolve("valid")).hasContent("text");
    assertThat(directory.resolve("revoked")).doesNotExist();
  }

  @Test
  void taskOfTheMakersOtherCodeIsRefusedUntilThatIsListed() throws Exception {
    ApplicationCode.addPackage("org.example.service");
    guard.run(
        ticket,
        permit -> {
          try (Permit.Scope job = enterUnit(List.of(ticket))) {
            assertThat(catchThrowable(Flusher::start))
                .as("a listener's task")
                .hasMessageContaining("org.example.shared");
          }
        });
    try (Permit.Scope request = enterUnit(List.of(ticket))) {
      assertThat(catchThrowable(Flusher::start))
          .as("a request's task")
          .hasMessageContainingAll("org.example.shared", "fenceline.code.libraries");

      listSharedCodeIn("fenceline.code.libraries");
      assertThat(Flusher.start()).as("the tickets of a library's thread").isEmpty();

      listSharedCodeIn("fenceline.code.application");
      assertThat(Flusher.start()).as("those of a module's").containsExactly(ticket);
    }
  }

  private static void listSharedCodeIn(String property) {
    System.setProperty(property, "org.example.shared");
    try {
      ApplicationCode.addCaller();
    } finally {
      System.clearProperty(property);
    }
  }

  @Test
  void taskInOneOfTheJdksAdaptersIsStillTheEffects() throws Exception {
    List<Boolean> covered = new CopyOnWriteArrayList<>();
    Runnable task = () -> covered.add(Permit.current() != null);
    Consumer<String> step = unused -> task.run();
    ExecutorService pool = Executors.newSingleThreadExecutor();
    guard.<Exception>run(
        ticket,
        permit -> {
          pool.submit(Executors.callable(task)).get();
          pool.invokeAll(List.of(Executors.callable(task, "result")));
          ForkJoinPool.commonPool().submit(Executors.callable(task));
          CompletableFuture.completedFuture("").thenAcceptAsync(step.andThen(step), pool).get();
        });
    pool.shutdown();
    Wait.until("the tasks", PATIENCE, () -> covered.size() == 5);
    assertThat(covered).containsOnly(true);
  }

  @Test
  void taskInALibrarysOwnFutureIsRefusedAfterARevokeAndItsFutureSaysSo() throws Exception {
    class Named implements Callable<Boolean> {
      @Override
      public Boolean call() {
        return true;
      }
    }
    ExecutorService guava = MoreExecutors.listeningDecorator(Executors.newSingleThreadExecutor());
    ExecutorService netty = new DefaultEventExecutor();
    CountDownLatch revoked = new CountDownLatch(1);
    for (ExecutorService busy : List.of(guava, netty)) {
      var unused = busy.submit(() -> revoked.await(1, TimeUnit.MINUTES));
    }
    List<Future<?>> queued =
        guard.call(
            List.of(ticket),
            EffectOptions.DEFAULT,
            permit ->
                List.of(
                    guava.submit(new Named()), guava.submit(() -> {}), netty.submit(() -> true)));
    revoke();
    revoked.countDown();
    queued.forEach(OnCluster::assertRevoked);
    guava.shutdown();
    netty.shutdown();
  }

  @Test
  void taskKeepsItsTicketsIfAHandlerQueuesItAndNotIfThatDropsIt() throws Exception {
    BlockingQueue<List<Ticket>> seen = new LinkedBlockingQueue<>();
    Job job = new Job(() -> seen.add(Permit.current().tickets()));
    var queue = new ArrayBlockingQueue<Runnable>(1);
    var pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, queue);
    CountDownLatch room = new CountDownLatch(1);
    var unused = pool.submit(() -> room.await(1, TimeUnit.MINUTES));
    pool.execute(() -> {});

    pool.setRejectedExecutionHandler((task, full) -> {});
    guard.run(ticket, permit -> pool.execute(job));
    pool.setRejectedExecutionHandler((task, full) -> {
      queue.clear();
      queue.add(task);
    });
    guard.run(othersTicket, permit -> pool.execute(job));

    room.countDown();
    assertThat(seen.poll(10, TimeUnit.SECONDS)).containsExactly(othersTicket);
    pool.shutdown();
  }

  @Test
  void effectThatFillsTheGuardCanStillJoinItsTask() throws Exception {
    List<Ticket> all = Collections.nCopies(Guard.MAX_OPEN_TICKETS, ticket);
    ExecutorService pool = Executors.newSingleThreadExecutor();
    guard.<Exception>run(
        all,
        EffectOptions.DEFAULT,
        permit -> assertThat(pool.submit(() -> true).get(10, TimeUnit.SECONDS)).isTrue());
    pool.shutdown();
  }

  @Test
  void poolMayCastASubmittedTaskToTheApplicationsOwnInterface() throws Exception {
    interface Urgent<T> extends Callable<T> {}
    ExecutorService pool =
        new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
          @Override
          protected <T> RunnableFuture<T> newTaskFor(Callable<T> task) {
            return super.newTaskFor((Urgent<T>) task);
          }
        };
    Urgent<List<Ticket>> task = () -> Permit.current().tickets();
    guard.<Exception>run(
        ticket, permit -> assertThat(pool.submit(task).get()).containsExactly(ticket));
    pool.shutdown();
  }
}
