package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/**
 * The tickets of what a task has put in its future. They are those that a cache's entry would keep
 * if the task's giver filled it when the result is first taken. It must not keep the giver alive,
 * since that may lead to the future.
 */
final class TaskResult {
  private final List<Sources> sources;
  private final Principal principal;

  /** Those of the outermost work that hears of all that the task reads. */
  private final Sources ofWhole;

  private final Object giver;
  private final AtomicBoolean hasWarned = new AtomicBoolean();
  private @Nullable List<Ticket> tickets;

  TaskResult(Work giver) {
    sources = giver.holdings().allSources();
    principal = giver.principal();
    ofWhole = giver.lastReportedTo().holdings().allSources().get(0);
    this.giver = giver.served().identity();
  }

  /** Nothing says which of the giver's data is in the result, so no row may inherit from it. */
  void taken() {
    List<Ticket> given = tickets();
    Work taker = Work.orNull();
    if (given.isEmpty() || taker == null || taker.holdings().allSources().contains(ofWhole)) {
      return;
    }
    taker.holdings().mayBeGiven(given);
    Work.Response response = taker.response();
    if (response != null && taker.principal().kind() == Principal.Kind.UNKNOWN_READER) {
      response.resultGivenBy(new EarlyResults.Giver(giver, false, given));
    }
    if (!taker.guard().findRevoked(given).isEmpty() && !hasWarned.getAndSet(true)) {
      warn();
    }
  }

  /** The line would be withheld under the taker's tickets. */
  private static void warn() {
    try (Permit.Scope noTickets = Permit.outside()) {
      LogFactory.getLog(TaskResult.class)
          .warn(
              "each work that takes this future's result is refused, since the work that gave its"
                  + " task had revoked data: keep the value with @Cacheable, or make the future at"
                  + " start-up",
              new Throwable("the result was taken here"));
    }
  }

  /** The task has ended by now, so what its giver reads from here on is not in the result. */
  private synchronized List<Ticket> tickets() {
    if (tickets == null) {
      Set<Ticket> all = new LinkedHashSet<>(Holdings.ticketsOfData(sources, principal));
      sources.forEach(each -> all.addAll(each.askers()));
      tickets = List.copyOf(all);
    }
    return tickets;
  }
}
