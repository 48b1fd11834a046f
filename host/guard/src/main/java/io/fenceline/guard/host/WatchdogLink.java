package io.fenceline.guard.host;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** This process's connection to one host's socket watchdog. It keeps the loans' timers current. */
final class WatchdogLink {
  private static final long TEND_NANOS = 100_000_000;
  private static final long RETRY_NANOS = 2_000_000;
  private static final long PATIENCE_NANOS = 15_000_000_000L;
  private static final Map<Path, WatchdogLink> LINKS = new ConcurrentHashMap<>();

  private final Path address;
  private final Set<SocketLoan> loans = ConcurrentHashMap.newKeySet();
  private final Poll poll = new Poll();
  private @Nullable LocalSocket socket;
  private boolean greeted;
  private long connections;
  private volatile long wantedUntilNanos = System.nanoTime();

  private WatchdogLink(Path hostDirectory) {
    address = new HostDirectory(hostDirectory).watchdog();
    try (Permit.Scope ours = Permit.outside()) {
      Daemons.schedule(this::tend, TEND_NANOS);
    }
  }

  static WatchdogLink of(Path hostDirectory) {
    return LINKS.computeIfAbsent(hostDirectory, WatchdogLink::new);
  }

  void prepare() {
    wantedUntilNanos = System.nanoTime() + PATIENCE_NANOS;
  }

  void lend(SocketLoan loan, SocketLoan.Patience patience) throws Refused {
    loans.add(loan);
    long startNanos = System.nanoTime();
    while (!tryLend(loan)) {
      patience.check();
      if (System.nanoTime() - startNanos > PATIENCE_NANOS
          || Thread.currentThread().isInterrupted()) {
        throw Refused.leaseExpired(
            "no watchdog answers at " + address + "; is the host's agent running, and up to date?");
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  void forget(SocketLoan loan) {
    loans.remove(loan);
  }

  private synchronized boolean tryLend(SocketLoan loan) {
    if (greeted && loan.lentOn == connections) {
      return true;
    }
    LocalSocket watchdog = connected();
    if (watchdog == null || !loan.sendTo(watchdog)) {
      return false;
    }
    loan.lentOn = connections;
    return true;
  }

  /** Also lends everything again to a watchdog that has taken a dead one's place. */
  private void tend() {
    try {
      loans.removeIf(SocketLoan::isClosed);
      loans.forEach(SocketLoan::arm);
      if (!loans.isEmpty() || wantedUntilNanos - System.nanoTime() > 0) {
        if (connected() != null) {
          loans.forEach(this::tryLend);
        }
      }
    } finally {
      Daemons.schedule(this::tend, TEND_NANOS);
    }
  }

  /** Never waits. Until a watchdog has greeted us, the listener may be the agent's stand-in. */
  private synchronized @Nullable LocalSocket connected() {
    LocalSocket current = socket != null ? socket : dial();
    if (current == null) {
      return null;
    }
    poll.await(List.of(current), 0);
    if (poll.hasEnded(0)) {
      current.close();
      socket = null;
      greeted = false;
    } else if (!greeted && poll.isReadable(0)) {
      current.receive(false).forEach(Descriptor::close);
      greeted = true;
      connections++;
    }
    return greeted ? current : null;
  }

  private @Nullable LocalSocket dial() {
    try {
      socket = LocalSocket.connect(address);
    } catch (IOException noDirectoryYet) {
      socket = null;
    }
    return socket;
  }
}
