package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.TooManyTickets;
import io.fenceline.guard.spi.Daemons;
import io.fenceline.guard.spi.LinePipes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One permit after another for a worker that is tied to this process once. Each line that it sends
 * ends its last permit. A line that is not empty names the tickets of the next, and gets an answer.
 */
final class Session {
  private static final byte[] GRANTED = "ok\n".getBytes(UTF_8);

  /** A worker would take the end of a session that it has just opened for a lost lease. */
  private static final long IDLE_NANOS = 2_000_000_000L;

  private final Guard guard;
  private final Worker worker;
  private final LinePipes pipes;
  private @Nullable Permit permit;
  private long usedNanos = System.nanoTime();
  private boolean isEnding;
  private boolean isOver;

  Session(Guard guard, Worker worker, LinePipes pipes) {
    this.guard = guard;
    this.worker = worker;
    this.pipes = pipes;
  }

  /** Returns once the worker has closed its pipe. */
  void serve() {
    watch();
    try (pipes) {
      for (byte[] line; (line = pipes.read()) != null && !isTakenAway(); ) {
        release();
        if (line.length > 0) {
          pipes.write(answerTo(line));
        }
      }
    } catch (IOException broken) {
      // The worker finds the pipes closed.
    } finally {
      end();
    }
  }

  private byte[] answerTo(byte[] tickets) {
    try {
      lend(guard.begin(Tickets.parse(tickets), RemotePermits.HELD));
      return GRANTED;
    } catch (Refused why) {
      return problem(
          why.ticket() != null ? "revoked" : why.isHeld() ? "held" : "lease-expired", why);
    } catch (IllegalArgumentException | TooManyTickets why) {
      return problem("invalid", why);
    } catch (IllegalStateException closed) {
      return problem("lease-expired", closed);
    }
  }

  private static byte[] problem(String type, Exception why) {
    return (type + " " + why.getMessage() + "\n").getBytes(UTF_8);
  }

  private synchronized void lend(Permit begun) throws Refused {
    if (isEnding || isOver) {
      begun.close();
      throw Refused.leaseExpired("the session has ended");
    }
    permit = begun;
  }

  private synchronized void release() {
    usedNanos = System.nanoTime();
    if (permit != null) {
      permit.close();
      permit = null;
    }
  }

  private synchronized void watch() {
    if (permit != null && permit.remaining().compareTo(RemotePermits.KILL_LEAD) <= 0) {
      end();
    }
    if (!isOver) {
      Daemons.schedule(this::watch, RemotePermits.WATCH_NANOS);
    }
  }

  long pid() {
    return worker.pid;
  }

  /** Ends it unless it has lately had a permit, and returns whether it did. */
  synchronized boolean yieldIfIdle() {
    boolean isIdle = permit == null && System.nanoTime() - usedNanos > IDLE_NANOS;
    if (isIdle) {
      end();
    }
    return isIdle;
  }

  /** The worker must then find the pipes closed, and open another. A stopping sidecar has none. */
  private synchronized boolean isTakenAway() {
    return isOver && !isEnding;
  }

  /** Lends nothing more, and returns whether it is over. */
  synchronized boolean endIfIdle() {
    isEnding = true;
    if (permit == null) {
      end();
    }
    return isOver;
  }

  /** Kills the worker if it is in a write, and otherwise keeps it from starting one. */
  synchronized void end() {
    isOver = true;
    worker.kill();
    if (permit != null && !worker.isDone()) {
      permit.outcomeUnknown();
    }
    release();
  }
}
