package io.fenceline.api.http;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that callers share. A caller gets more only while it holds less than is free, so one gets
 * half, two get a third each, and a newcomer finds room. The last piece taken may overshoot, which
 * lets a single large reply through. Any thread may call.
 */
final class ByteBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Map<String, Account> accounts = new MapMaker().weakValues().makeMap();

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Account of(String caller) {
    return accounts.computeIfAbsent(caller, _ -> new Account());
  }

  long usedBytes() {
    return usedBytes.get();
  }

  /** One caller's part. */
  final class Account {
    private final AtomicLong heldBytes = new AtomicLong();

    /** For new work. */
    boolean tryTake(long bytes) {
      return tryTake(bytes, 1);
    }

    /** Allows more than new work gets, since answering is what frees a caller's share. */
    boolean tryTakeForReply(long bytes) {
      return tryTake(bytes, 2);
    }

    private boolean tryTake(long bytes, int timesWhatIsFree) {
      if (heldBytes.get() >= timesWhatIsFree * (limitBytes - usedBytes.get())) {
        return false;
      }
      add(bytes);
      return true;
    }

    void giveBack(long bytes) {
      add(-bytes);
    }

    private void add(long bytes) {
      heldBytes.addAndGet(bytes);
      usedBytes.addAndGet(bytes);
    }
  }
}
