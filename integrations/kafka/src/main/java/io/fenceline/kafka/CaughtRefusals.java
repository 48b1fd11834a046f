package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Counts;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;

/**
 * A handler may catch a refusal, or never look at the future that holds a send's, and return with
 * its job half done. So its consumer hears of them.
 *
 * <p>Nothing says for which handler another thread works. Its refusal counts for each one that is
 * running a job with one of its tickets.
 */
final class CaughtRefusals implements AutoCloseable {
  private static final Set<CaughtRefusals> WATCHING = ConcurrentHashMap.newKeySet();

  static {
    // A revoke leaves its sign in the table, but a hold or an outage may be over when the job ends.
    Counts.REFUSALS.listen(why -> {
      if (why.ticket() == null && !WATCHING.isEmpty()) {
        note(List.of(), why);
      }
    });
  }

  private final Thread handler = Thread.currentThread();
  private final Queue<Refused> refusals = new ConcurrentLinkedQueue<>();
  private final List<? extends Ticketed<?>> jobs;

  private CaughtRefusals(List<? extends Ticketed<?>> jobs) {
    this.jobs = jobs;
  }

  /** Gathers those of the handler that this thread gives these jobs, until it is closed. */
  static CaughtRefusals watch(List<? extends Ticketed<?>> jobs) {
    var caught = new CaughtRefusals(jobs);
    WATCHING.add(caught);
    return caught;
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
    note(stated, why);
  }

  private static void note(List<Ticket> stated, Refused why) {
    Set<Ticket> tickets = Set.copyOf(Tickets.withCurrent(stated));
    for (CaughtRefusals caught : WATCHING) {
      if (caught.handler.equals(Thread.currentThread())
          || !Collections.disjoint(tickets, Tickets.of(caught.jobs))) {
        caught.refusals.add(why);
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
