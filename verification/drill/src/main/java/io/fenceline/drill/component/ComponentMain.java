package io.fenceline.drill.component;

import io.fenceline.drill.fault.Signals;
import io.fenceline.drill.fault.SkewFile;
import io.fenceline.drill.workload.Names;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** One component's process: {@code HOST_DIRECTORY SKEW_FILE SOCKET KIND NUMBER}. */
public final class ComponentMain {
  /** The kind that only loads the classes that a component needs, for a shared archive. */
  public static final String REHEARSAL = "rehearsal";

  /** A job that has no permit by then waits for an agent that stops too, and is handed back. */
  private static final int TO_BEGIN_MILLIS = 500;

  private static final int TO_FINISH_MILLIS = 1_500;

  private ComponentMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Signals.dieWithParent();
    String kind = args[3];
    int number = Integer.parseInt(args[4]);
    Socket socket = new Socket(Path.of(args[2]));
    Gate.declare("file:" + args[1]);
    Guard guard =
        Guard.open(
            GuardOptions.of(Path.of(args[0]), Names.component(kind, number), kind, "drill")
                .withClock(SkewFile.clockAt(Path.of(args[1]))));
    Worker worker = new Worker(guard, socket);
    CountDownLatch idle = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(worker, idle, guard)));
    try {
      if (kind.equals(REHEARSAL)) {
        guard.awaitLease(Duration.ofMillis(1));
      } else {
        socket.tell(Message.of(Message.Verb.HELLO, number, 0, 0));
        worker.run();
      }
    } finally {
      idle.countDown();
    }
  }

  private static void stop(Worker worker, CountDownLatch idle, Guard guard) {
    worker.stop();
    try (guard) {
      if (!idle.await(TO_BEGIN_MILLIS, TimeUnit.MILLISECONDS)
          && worker.hasBegunItsJob()
          && !idle.await(TO_FINISH_MILLIS, TimeUnit.MILLISECONDS)) {
        System.err.println("the last job has not ended, so closing the guard aborts it");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
