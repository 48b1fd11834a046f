package io.fenceline.guard.spi;

import java.io.IOException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The syncs of one open file. Linux reports lost pages to one sync and forgets them, so once a sync
 * has failed, no other may confirm anything.
 */
public final class Syncs {
  private final ReadWriteLock underWay = new ReentrantReadWriteLock();
  private volatile @Nullable IOException failure;

  /** The system call. */
  @FunctionalInterface
  public interface Call {
    void sync() throws IOException;
  }

  /** Returns only if this call, and all that began before it ended, have succeeded. */
  public void run(Call call) throws IOException {
    underWay.readLock().lock();
    try {
      call.sync();
    } catch (IOException e) {
      failure = e;
      throw e;
    } finally {
      underWay.readLock().unlock();
    }
    underWay.writeLock().lock();
    try {
      if (failure != null) {
        throw new IOException(
            "an earlier sync failed, so this file may have lost data; write it again", failure);
      }
    } finally {
      underWay.writeLock().unlock();
    }
  }
}
