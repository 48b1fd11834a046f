package io.fenceline.example.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

/** An abort that is lost here has the kernel kill this JVM. */
class AbortIT extends OnCluster {
  @Test
  void innerEffectDoesNotTakeTheOuterOnesAbortWithIt() throws Exception {
    CountDownLatch inside = new CountDownLatch(1);
    Future<?> job =
        begin(outer -> {
          guard.run(
              ticket,
              inner -> {
                inside.countDown();
                while (!Thread.currentThread().isInterrupted()) {
                  Thread.onSpinWait();
                }
              });
          Thread.sleep(60_000);
        });
    inside.await();
    revoke();
    assertRevoked(job);
  }

  @Test
  void outerAbortReachesTheHookOfAnInnerEffectUnderAnotherTicket() throws Exception {
    Semaphore inside = new Semaphore(0);
    Semaphore cancelled = new Semaphore(0);
    Future<?> job =
        begin(outer ->
            guard.run(
                othersTicket,
                EffectOptions.DEFAULT.withAbort(cancelled::release),
                inner -> {
                  inside.release();
                  cancelled.acquireUninterruptibly();
                  inner.check();
                }));
    inside.acquire();
    revoke();
    assertRevoked(job);
  }

  @Test
  void swallowedInterruptIsRepeated() throws Exception {
    Future<?> job =
        begin(permit -> {
          try {
            Thread.sleep(60_000);
          } catch (InterruptedException swallowed) {
            Thread.sleep(60_000);
          }
        });
    revoke();
    assertRevoked(job);
  }

  @Test
  void sinkIsAskedBeforeTheThreadIsInterrupted() throws Exception {
    Semaphore inside = new Semaphore(0);
    Semaphore cancelled = new Semaphore(0);
    AtomicBoolean uninterrupted = new AtomicBoolean();
    Future<?> job =
        begin(permit -> {
          try (Permit.Scope unused = permit.onAbort(cancelled::release)) {
            inside.release();
            cancelled.acquire();
            Thread.sleep(20);
            uninterrupted.set(true);
            permit.check();
          }
        });
    inside.acquire();
    revoke();
    assertRevoked(job);
    assertThat(uninterrupted).isTrue();
  }

  @Test
  void threadThatWaitsForALockIsNotInterruptedAtFirst() throws Exception {
    ReentrantLock lock = new ReentrantLock();
    AtomicBoolean interrupted = new AtomicBoolean(true);
    Thread revoker = new Thread(this::revoke);
    Future<?> job;
    lock.lock();
    try {
      job =
          begin(permit -> {
            lock.lock();
            try {
              interrupted.set(Thread.currentThread().isInterrupted());
            } finally {
              lock.unlock();
            }
            permit.check();
          });
      revoker.start();
      while (!guard.isKnownRevoked(ticket)) {
        Thread.sleep(1);
      }
      Thread.sleep(30);
    } finally {
      lock.unlock();
    }
    assertRevoked(job);
    revoker.join();
    assertThat(interrupted).isFalse();
  }
}
