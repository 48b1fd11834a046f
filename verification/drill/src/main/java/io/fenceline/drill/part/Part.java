package io.fenceline.drill.part;

import io.fenceline.drill.pb.ToDriver;
import io.fenceline.protocol.Framing;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** A log machine's or a host's share of a drill. */
public interface Part {
  /** How long a part waits for the driver to take its records. */
  Duration DELIVERY_PATIENCE = Duration.ofMinutes(10);

  /** Makes a part, without starting any process. */
  @FunctionalInterface
  interface Factory {
    Part make(PartContext stage, DriverLink link) throws IOException;
  }

  /** Opens the link, starts the processes, and says when they are ready. On the stage's thread. */
  void setUp() throws IOException;

  /** Schedules the faults, once the stage knows second 0. On the stage's thread. */
  void begin();

  /** Ends the processes, and writes the last records. On the stage's thread. */
  void tearDown();

  /** Takes part in one run, and hands the records to the driver. */
  static void run(Site site, String name, Factory factory)
      throws IOException, InterruptedException {
    EventLoopGroup threads = Framing.threads("drill-link", 1);
    try (PartContext stage = new PartContext(site, name)) {
      DriverLink link = new DriverLink(stage, threads.next());
      try {
        play(stage, link, factory.make(stage, link));
      } catch (CompletionException e) {
        link.send(ToDriver.newBuilder().setFailure(name + ": " + PartContext.causeOf(e)));
        link.deliver();
        throw e;
      }
      long giveUpNanos = System.nanoTime() + DELIVERY_PATIENCE.toNanos();
      while (!link.closed().isDone() && !link.deliver()) {
        if (System.nanoTime() - giveUpNanos > 0) {
          throw new IOException("cannot reach the driver; the records are in " + site.out());
        }
        Thread.sleep(500);
      }
      link.closed().completeOnTimeout(null, 10, TimeUnit.SECONDS).join();
    } finally {
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  private static void play(PartContext stage, DriverLink link, Part part) {
    try {
      stage.run(part::setUp);
      var unused =
          link.start()
              .thenAccept(micros ->
                  stage.run(() -> {
                    stage.begin(micros);
                    part.begin();
                  }));
      CompletableFuture.anyOf(link.over(), stage.failure()).join();
    } finally {
      stage.finish(part::tearDown);
      stage.recorder().flush();
    }
  }
}
