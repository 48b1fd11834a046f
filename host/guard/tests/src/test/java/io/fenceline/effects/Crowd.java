package io.fenceline.effects;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import io.fenceline.harness.FreePorts;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A process that fills its guard with effects that obey their aborts. For each line of its input, a
 * way of waiting and a ticket, it replies once when all are open, and again when all have ended.
 */
final class Crowd {
  static final int LIMIT = 16_384;

  private static final byte[] BYTES = new byte[100_000];

  /** How a thread waits, and how many effects it has open meanwhile. */
  enum Wait {
    SLEEP(1),
    QUEUE(1),
    NESTED(2),
    SLOW_HOOK(1),
    FULL_SOCKET(2);

    final int effects;

    Wait(int effects) {
      this.effects = effects;
    }

    /** A guarded socket and its peer take four descriptors, of which a process has too few. */
    int threads(int tickets) {
      return Math.min(LIMIT / tickets / effects, this == FULL_SOCKET ? 2_048 : LIMIT);
    }
  }

  /** It accepts nothing, so each connection waits in its backlog. */
  private static ServerSocket peer;

  private Crowd() {}

  /** Takes the host's directory, "virtual" or "platform", and the tickets in each effect. */
  public static void main(String[] args) throws Exception {
    Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), "crowd", "test", "tests"));
    Executor threads =
        args[1].equals("virtual")
            ? (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null)
            : Executors.newCachedThreadPool(task -> new Thread(null, task, "job", 256 << 10));
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ", -1);
      guard.awaitLease(Duration.ofSeconds(30));
      peer = new ServerSocket();
      peer.setReceiveBufferSize(2_048);
      peer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 4_096);
      var tickets = Collections.nCopies(Integer.parseInt(args[2]), Ticket.parse(words[1]));
      fill(guard, threads, Wait.valueOf(words[0]), tickets);
      peer.close();
    }
  }

  private static void fill(Guard guard, Executor threads, Wait wait, List<Ticket> tickets)
      throws InterruptedException {
    int count = wait.threads(tickets.size());
    var open = new AtomicInteger();
    var full = new AtomicBoolean();
    var ended = new CountDownLatch(count);
    Map<Refused.Reason, Integer> reasons = new ConcurrentHashMap<>();
    Runnable job =
        () -> {
          try {
            // On a busy machine a renewal can be late while the guard is still being filled.
            Refused refused = tryOnce(guard, wait, tickets, open);
            while (!full.get()) {
              Thread.sleep(200);
              refused = tryOnce(guard, wait, tickets, open);
            }
            reasons.merge(refused.reason(), 1, Integer::sum);
          } catch (InterruptedException e) {
            throw new AssertionError("an abort must end in a refusal", e);
          } finally {
            ended.countDown();
          }
        };
    for (int i = 0; i < count; i++) {
      threads.execute(job);
    }
    while (open.get() < count) {
      Thread.sleep(10);
    }
    full.set(true);
    System.out.println("open");
    ended.await();
    System.out.println(reasons);
  }

  private static Refused tryOnce(Guard guard, Wait wait, List<Ticket> tickets, AtomicInteger open)
      throws InterruptedException {
    try {
      perform(guard, wait, tickets, open);
      throw new AssertionError("the effect ended by itself");
    } catch (Refused refused) {
      return refused;
    }
  }

  private static void fillSocket(AtomicInteger open) {
    try (var socket = new Socket()) {
      socket.setSendBufferSize(4_096);
      socket.connect(peer.getLocalSocketAddress());
      socket.getOutputStream().write(1);
      open.incrementAndGet();
      try {
        socket.getOutputStream().write(BYTES);
      } finally {
        open.decrementAndGet();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void perform(Guard guard, Wait wait, List<Ticket> tickets, AtomicInteger open)
      throws Refused, InterruptedException {
    Semaphore cancelled = new Semaphore(0);
    Runnable slowHook =
        () -> {
          LockSupport.parkNanos(1_000_000);
          cancelled.release();
        };
    guard.<InterruptedException>run(
        tickets,
        wait == Wait.SLOW_HOOK ? EffectOptions.DEFAULT.withAbort(slowHook) : EffectOptions.DEFAULT,
        permit -> {
          if (wait == Wait.FULL_SOCKET) {
            fillSocket(open);
          }
          if (wait == Wait.NESTED) {
            perform(guard, Wait.SLEEP, tickets, open);
          }
          open.incrementAndGet();
          try {
            switch (wait) {
              case QUEUE -> new LinkedBlockingQueue<>().take();
              case SLOW_HOOK -> cancelled.acquire();
              default -> Thread.sleep(600_000);
            }
          } finally {
            open.decrementAndGet();
          }
          permit.check();
        });
  }
}
