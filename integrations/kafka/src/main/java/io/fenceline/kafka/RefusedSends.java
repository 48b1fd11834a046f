package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Refused;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * A handler may never look at the future that holds a send's refusal, so its consumer does.
 *
 * <p>Nothing says for which handler another thread sends. Such a send counts for each one that is
 * running a job with one of its tickets.
 */
final class RefusedSends implements AutoCloseable {
  private static final Set<RefusedSends> WATCHING = ConcurrentHashMap.newKeySet();

  private final Thread handler = Thread.currentThread();
  private final Queue<Refused> refusals = new ConcurrentLinkedQueue<>();
  private final List<? extends Ticketed<?>> jobs;

  private RefusedSends(List<? extends Ticketed<?>> jobs) {
    this.jobs = jobs;
  }

  /** Gathers those of the handler that this thread gives these jobs, until it is closed. */
  static RefusedSends watch(List<? extends Ticketed<?>> jobs) {
    var sends = new RefusedSends(jobs);
    WATCHING.add(sends);
    return sends;
  }

  /** A record that names the revoked ticket itself could never be sent, so no job has lost it. */
  static void note(ProducerRecord<?, ?> record, Refused why) {
    Header header = record.headers().lastHeader(Tickets.HEADER);
    List<Ticket> stated =
        header == null || header.value() == null ? List.of() : Tickets.parse(header.value());
    Ticket revoked = why.ticket();
    if (revoked != null && stated.contains(revoked)) {
      return;
    }
    Set<Ticket> tickets = Set.copyOf(Tickets.withCurrent(stated));
    for (RefusedSends sends : WATCHING) {
      if (sends.handler.equals(Thread.currentThread())
          || !Collections.disjoint(tickets, Tickets.of(sends.jobs))) {
        sends.refusals.add(why);
      }
    }
  }

  /**
   * Throws if another attempt may send what this one could not. A handler that passes over the same
   * revoked ticket twice is taken to mean it.
   */
  void requireNone(Attempts earlier) {
    for (Refused why : refusals) {
      if (!earlier.hasMet(why)) {
        throw why.unchecked();
      }
    }
  }

  @Override
  public void close() {
    WATCHING.remove(this);
  }
}
