package io.fenceline.log.share;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Something that callers hold at once: bytes, open requests, threads or work in flight. A caller
 * gets more only while it holds less than is free. So one gets half, two get a third each, and a
 * newcomer finds room. The last piece taken may overshoot, which lets a single large one through.
 *
 * <p>This says how much a caller may hold, and a {@link FairQueue} says who is next. Any thread may
 * call.
 */
public final class Shares {
  private final long limit;
  private final AtomicLong used = new AtomicLong();
  private final Map<String, Account> accounts = new MapMaker().weakValues().makeMap();

  public Shares(long limit) {
    this.limit = limit;
  }

  /** Shares in which a caller that is alone gets so much. */
  public static Shares givingOne(long most) {
    return new Shares(2 * most);
  }

  /** Keep the account for as long as it holds anything. */
  public Account of(String caller) {
    return accounts.computeIfAbsent(caller, _ -> new Account());
  }

  public long used() {
    return used.get();
  }

  /** One caller's part. */
  public final class Account {
    private final AtomicLong held = new AtomicLong();

    public long held() {
      return held.get();
    }

    public boolean hasRoom() {
      return hasRoom(1);
    }

    /** For new work. */
    public boolean tryTake(long amount) {
      return tryTake(amount, 1);
    }

    /** Allows more than new work gets, since answering is what frees a caller's share. */
    public boolean tryTakeForReply(long amount) {
      return tryTake(amount, 2);
    }

    public void take(long amount) {
      held.addAndGet(amount);
      used.addAndGet(amount);
    }

    public void giveBack(long amount) {
      take(-amount);
    }

    private boolean hasRoom(int timesWhatIsFree) {
      return held.get() < timesWhatIsFree * (limit - used.get());
    }

    private boolean tryTake(long amount, int timesWhatIsFree) {
      boolean fits = hasRoom(timesWhatIsFree);
      if (fits) {
        take(amount);
      }
      return fits;
    }
  }
}
