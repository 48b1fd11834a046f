package io.fenceline.drill.driver;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.drill.load.OpenLoop;
import io.fenceline.drill.part.PartContext;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * Gets every part's code compiled before second 0, as it would be in a service that has been up for
 * a minute. It uses grants of its own, and leaves no line in the history.
 */
record WarmUp(PartContext stage, FencelineClient client, JobQueue queue) {
  private static final int REVOKES_PER_S = 2_000;
  private static final int REVOKES_PER_GRANT = 2;
  private static final int REVOKES_PER_LOAN = 20;
  private static final int BURST = 500;
  private static final int MAX_OPEN = 100;

  /** Compilers count calls and not seconds, so a slow machine is given more time. */
  static final int MOST_OVERRUN = 4;

  @SuppressWarnings("FutureReturnValueIgnored") // A failure goes to the stage.
  void run(double seconds) {
    Ticket ticket = Ticket.parse(FencelineClient.await(client.grant(new Grant(target(-1), 0))));
    Semaphore room = new Semaphore(MAX_OPEN);
    List<CompletableFuture<?>> rollCalls = new ArrayList<>();
    List<CompletableFuture<?>> grants = new ArrayList<>();
    OpenLoop loop = new OpenLoop(REVOKES_PER_S);
    for (int n = 0; n < seconds * REVOKES_PER_S; n++) {
      if (System.nanoTime() - loop.startNanos() > MOST_OVERRUN * seconds * 1e9) {
        break;
      }
      loop.await(n);
      if (n % REVOKES_PER_LOAN == 0) {
        stage.run(() -> queue.lendWarmUp(ticket));
      }
      if (n > 0 && n % BURST == 0) {
        // A grant that is still being tried again would be turned down after the burst.
        grants.forEach(FencelineClient::await);
        grants.clear();
        rollCalls.add(client.rollCall(burst(n)));
      }
      room.acquireUninterruptibly();
      Target target = target(n);
      CompletableFuture<?> granted =
          n % REVOKES_PER_GRANT == 0
              ? client.grant(new Grant(target, 0))
              : CompletableFuture.completedFuture(null);
      grants.add(granted);
      granted
          .thenCompose(_ -> client.revoke(target).complete())
          .whenComplete((_, failure) -> {
            room.release();
            if (failure != null) {
              stage.fail(failure);
            }
          });
    }
    room.acquireUninterruptibly(MAX_OPEN);
    rollCalls.forEach(FencelineClient::await);
  }

  /** Revokes that come together take other paths than those that come one by one. Returns an id. */
  private long burst(int through) {
    return IntStream.range(through - BURST, through)
        .mapToObj(n -> client.revoke(target(n - n % REVOKES_PER_GRANT)))
        .toList()
        .stream()
        .mapToLong(revocation -> revocation.await().id())
        .max()
        .orElseThrow();
  }

  private static Target target(int n) {
    return Targets.grant("warm-up" + n, "warm-up", "warm-up");
  }
}
