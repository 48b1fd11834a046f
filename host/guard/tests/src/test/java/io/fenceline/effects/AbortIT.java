package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void textThatIsWrittenToARandomAccessFileStopsToo(boolean asChars) throws Exception {
    try (var file = new RandomAccessFile(directory.resolve("text").toFile(), "rw")) {
      Future<?> job =
          begin(permit -> {
            while (true) {
              file.seek(0);
              if (asChars) {
                file.writeChars("a record");
              } else {
                file.writeBytes("a record");
              }
            }
          });
      revoke();
      assertRevoked(job);
    }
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

  /**
   * Spring Boot's class loader reads its jar under a lock, which an abort needs to load classes.
   */
  @Test
  void abortThatNeedsTheLockOfAFileReadDoesNotDeadlock(@TempDir Path directory) throws Exception {
    Path jar = fixture(directory.resolve("jar"), new byte[1]);
    ReentrantLock loader = new ReentrantLock();
    Semaphore inside = new Semaphore(0);
    AtomicBoolean loaded = new AtomicBoolean();
    Runnable hook = () -> loaded.set(tryLockBriefly(loader));
    Future<?> job =
        begin(outer ->
            guard.run(
                ticket,
                EffectOptions.DEFAULT.withAbort(hook),
                inner -> {
                  loader.lock();
                  try (FileChannel file = FileChannel.open(jar)) {
                    inside.release();
                    while (!loader.hasQueuedThreads()) {
                      Thread.onSpinWait();
                    }
                    file.read(ByteBuffer.allocate(1));
                  } finally {
                    loader.unlock();
                  }
                  inner.check();
                }));
    inside.acquire();
    revoke();
    assertRevoked(job);
    assertThat(loaded).isTrue();
  }

  /** It gives up before the kernel would end this process. */
  private static boolean tryLockBriefly(ReentrantLock lock) {
    try {
      return lock.tryLock(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      return false;
    }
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
