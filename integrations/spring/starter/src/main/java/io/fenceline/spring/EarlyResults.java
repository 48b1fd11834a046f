package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.spi.ResultHolder;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * Tells a response who gave the results that were there before its handler had returned, and gives
 * their tickets to any work that takes them from a future.
 */
final class EarlyResults implements ResultHolder {
  /**
   * One who gives a response data.
   *
   * @param work stands for its outermost work
   * @param hasReader whether it has said under whose grant it acts
   */
  record Giver(Object work, boolean hasReader, List<Ticket> tickets) {
    static Giver onThisThread() {
      Work own = Work.orNull();
      return new Giver(
          Work.identityOfOutermost(),
          own == null || own.holdings().hasNamedReader(),
          Tickets.withCurrent(own == null ? List.of() : own.tickets()));
    }
  }

  private final Set<Giver> givers = new HashSet<>();

  /** A response leads to the holder, which this must not keep alive. */
  private final Set<Work.Response> responses = Collections.newSetFromMap(new WeakHashMap<>(1));

  private final Set<Work> takers = Collections.newSetFromMap(new WeakHashMap<>(1));

  private volatile boolean isConnected;

  @Override
  public void filling() {
    if (!isConnected) {
      add(Giver.onThisThread());
    }
  }

  private synchronized void add(Giver giver) {
    givers.add(giver);
    responses.forEach(response -> response.resultGivenBy(giver));
    takers.forEach(taker -> give(giver, taker));
  }

  @Override
  public synchronized void taking() {
    Work taker = Work.orNull();
    if (taker != null) {
      // A task that passes the future on may be gone before the result comes.
      Stream.of(taker, taker.lastReportedTo())
          .filter(takers::add)
          .forEach(each -> givers.forEach(giver -> give(giver, each)));
    }
  }

  /** Nothing says which of the giver's data is in the result, so no row may inherit from it. */
  private static void give(Giver giver, Work taker) {
    Set<Ticket> has = new HashSet<>(taker.tickets());
    List<Ticket> gained = giver.tickets().stream().filter(it -> !has.contains(it)).toList();
    if (gained.isEmpty()) {
      return;
    }
    taker.holdings().mayBeGiven(gained);
    Work.Response response = taker.response();
    if (response != null && taker.principal().kind() == Principal.Kind.UNKNOWN_READER) {
      response.resultGivenBy(giver);
    }
  }

  @Override
  public synchronized void connecting() {
    Work request = Work.orNull();
    Work.Response response = request == null ? null : request.response();
    if (response != null) {
      responses.add(response);
      givers.forEach(response::resultGivenBy);
    }
  }

  @Override
  public void connected() {
    isConnected = true;
  }
}
