package io.fenceline.example;

import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Lease;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** Permits everything, to show the same code without Fenceline. */
final class NoGuard implements Guard, Permit {
  /** Where the key ring is. */
  private Path hostDirectory;

  /** Runs a pipeline worker with {@link Pipeline#main}'s arguments. */
  public static void main(String[] args) throws Exception {
    var guard = new NoGuard();
    guard.hostDirectory = Path.of(args[2]);
    new Pipeline(guard, args[3], args[4]).run(args[0], Integer.parseInt(args[5]));
  }

  @Override
  public Path hostDirectory() {
    return hostDirectory;
  }

  @Override
  public Permit begin(List<Ticket> tickets, EffectOptions options) {
    return this;
  }

  @Override
  public BitSet findRevoked(List<Ticket> tickets) {
    return new BitSet();
  }

  @Override
  public boolean awaitLease(EffectOptions options, Duration timeout) {
    return true;
  }

  @Override
  public Lease lease() {
    long now = System.nanoTime();
    return new Lease(now, now + LeaseTerms.DEFAULT.leaseNanos());
  }

  @Override
  public boolean isForeign(Ticket ticket) {
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public long awaitPositionAfter(long seen, Duration timeout) throws InterruptedException {
    Thread.sleep(timeout);
    return 0;
  }

  @Override
  public void requireLease() {}

  @Override
  public Guard guard() {
    return this;
  }

  @Override
  public List<Ticket> tickets() {
    return List.of();
  }

  @Override
  public Scope makeCurrent() {
    return () -> {};
  }

  @Override
  public Scope onAbort(Runnable hook) {
    return () -> {};
  }

  @Override
  public boolean onFinish(Finisher step) {
    return false;
  }

  @Override
  public Duration remaining() {
    return Duration.ofDays(1);
  }

  @Override
  public void check() {}

  @Override
  public Refused abortedBy() {
    return null;
  }

  @Override
  public void outcomeUnknown() {}

  @Override
  public void close() {}
}
