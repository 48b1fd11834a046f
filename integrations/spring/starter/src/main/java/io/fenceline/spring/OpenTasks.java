package io.fenceline.spring;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that one call of a listener has handed off, and that may still be refused.
 *
 * <p>Nothing reports a task that is cancelled, or a future's stage that is never reached. So each
 * is held weakly, and counts only until the garbage collector has shown that it cannot run.
 */
final class OpenTasks {
  private final Set<End> open = Collections.newSetFromMap(new WeakHashMap<>(1));
  private final Set<Runnable> futures = Collections.newSetFromMap(new WeakHashMap<>(1));
  private boolean abandoned;
  private boolean outliveCall;

  /** Whether the call and all of its tasks had ended when another began. */
  private boolean late;

  private @Nullable Membership membership;

  /** That on which the commits of the call and its tasks depend, if any. */
  private @Nullable Membership committer;

  private Tenures.@Nullable Claim claim;
  private ListenerSends.@Nullable Call sends;
  private Redeliveries.@Nullable Call call;

  /** Whether a rebalance has yet to say who gets the job's partition. */
  private boolean suspended;

  private final class End implements Runnable {
    @Override
    public void run() {
      synchronized (OpenTasks.this) {
        open.remove(this);
      }
    }
  }

  /** Returns the step that the new task keeps, and runs at its end. */
  synchronized Runnable add() {
    late |= outliveCall && open.isEmpty();
    End end = new End();
    open.add(end);
    return end;
  }

  synchronized void addFuture(Runnable future) {
    futures.add(future);
  }

  /**
   * Ends with a refusal each future that has not started. A task that was refused may have been the
   * wrapper of any of them, which nothing else would then run.
   */
  void refuseFutures() {
    List<Runnable> waiting;
    synchronized (this) {
      waiting = new ArrayList<>(futures);
      futures.clear();
    }
    if (!waiting.isEmpty()) {
      abandon();
      waiting.forEach(Runnable::run);
    }
  }

  /** Says that the call has returned. From now on no task starts while this is in doubt. */
  synchronized void outliveCall(@Nullable Membership ofConsumer) {
    outliveCall = true;
    membership = ofConsumer;
  }

  synchronized void commitOnlyAs(Membership ofConsumer) {
    committer = ofConsumer;
  }

  synchronized void setCall(Redeliveries.Call ofListener) {
    call = ofListener;
  }

  synchronized void setSends(ListenerSends.@Nullable Call ofCall) {
    sends = ofCall;
  }

  synchronized ListenerSends.@Nullable Call sends() {
    return sends;
  }

  synchronized void setClaim(Tenures.@Nullable Claim ofJobs) {
    claim = ofJobs;
  }

  /** What a commit must show its database. A late task's job would not be delivered again. */
  synchronized Tenures.@Nullable Claim claim() {
    return late ? null : claim;
  }

  /** Whether later jobs may have run elsewhere, so that a commit could undo their work. */
  synchronized boolean mayBeOvertaken() {
    return committer != null && (abandoned || (!late && committer.isInDoubt()));
  }

  synchronized void setSuspended(boolean isSo) {
    suspended = isSo;
    notifyAll();
  }

  /**
   * Whether a task may start. In a rebalance or after an outage, it waits to learn who has the
   * job's partition.
   */
  boolean awaitTurn() {
    Membership ofConsumer;
    synchronized (this) {
      try {
        while (suspended && !abandoned) {
          wait();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
      ofConsumer = late ? null : membership;
    }
    return (ofConsumer == null || ofConsumer.awaitCertainty(this::areWanted)) && areWanted();
  }

  synchronized boolean isEmpty() {
    return open.isEmpty();
  }

  /**
   * For a call whose jobs will be delivered again. A task that started now could undo the work of
   * later jobs, so none does.
   */
  synchronized void abandon() {
    abandoned = true;
    notifyAll();
  }

  private synchronized boolean areWanted() {
    return !abandoned && (late || call == null || !call.isBehindRefused());
  }

  /** As {@link #abandon}, for a call whose offsets no longer depend on these tasks. */
  synchronized void forget() {
    abandon();
    open.clear();
  }
}
