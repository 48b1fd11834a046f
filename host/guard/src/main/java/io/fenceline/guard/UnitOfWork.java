package io.fenceline.guard;

import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.spi.ApplicationCode;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tickets that a request, a message or a transaction has touched. It holds nothing open: no
 * receipt waits for it and no timer runs, so it <b>permits nothing</b> by itself. While it is
 * {@linkplain #makeCurrent current}, sinks check its tickets whenever something is to land.
 */
public final class UnitOfWork extends NestedPermit {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final Set<Ticket> added = new LinkedHashSet<>();
  private @Nullable List<Ticket> listed;
  private @Nullable Refused firstAbort;

  /** Tasks that its caller's code gives to other threads while it is current get its tickets. */
  public UnitOfWork(Guard guard) {
    ApplicationCode.add(STACK.getCallerClass());
    setGuard(guard);
  }

  /** Makes all that lands from now on depend on these tickets too. It does not check them. */
  public synchronized void add(Collection<Ticket> tickets) {
    if (added.addAll(tickets)) {
      listed = null;
    }
    tellEffectsInside(tickets);
  }

  /** As {@link #add}, for grants that only let an app read, and so belong on no stored row. */
  public synchronized void addReaders(Collection<Ticket> tickets) {
    markReaders(tickets);
    add(tickets);
  }

  /** Whether each of these has been added to this very unit. */
  public synchronized boolean hasAll(Collection<Ticket> tickets) {
    return added.containsAll(tickets);
  }

  @Override
  protected synchronized List<Ticket> ownTickets() {
    if (listed == null) {
      listed = List.copyOf(added);
    }
    return listed;
  }

  /** Throws unless there is a lease and every ticket is current. */
  @Override
  public void check() throws Refused {
    guard().check(tickets());
  }

  /**
   * The first abort of an effect that ran inside it, and so may be half done, or null. An effect or
   * a write that could not start for want of a lease or of room counts too.
   */
  @Override
  public synchronized @Nullable Refused abortedBy() {
    return firstAbort;
  }

  @Override
  protected synchronized void innerEffectAborted(Refused why) {
    if (firstAbort == null) {
      firstAbort = why;
    }
  }

  @Override
  public Duration remaining() {
    return Duration.ZERO;
  }

  @Override
  public void outcomeUnknown() {
    throw new IllegalStateException("a unit of work holds nothing open; join it for the effect");
  }

  @Override
  public void close() {}
}
