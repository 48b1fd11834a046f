package io.fenceline.drill.driver;

import io.fenceline.base.Ticket;
import io.fenceline.checker.Line;
import io.fenceline.checker.Line.GrantOutcome;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.workload.Population;
import org.jspecify.annotations.Nullable;

/** Makes the run's new grants, and grants revoked ones again. The stage's thread owns it. */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
final class Granter {
  private final PartContext stage;
  private final FencelineClient client;
  private final Tickets tickets;
  private final JobQueue queue;
  private int made;

  Granter(PartContext stage, FencelineClient client, Tickets tickets, JobQueue queue) {
    this.stage = stage;
    this.client = client;
    this.tickets = tickets;
    this.queue = queue;
  }

  void makeDue(double nowS) {
    while (made < (long) (nowS * stage.workload().grants().newPerS())) {
      grant(tickets.population().loaded() + made++, 0, true, true);
    }
  }

  /** Grants again in the epoch of a receipt. That fails if another revoke has come since. */
  void regrant(int grant, int epoch) {
    grant(grant, epoch, false, false);
  }

  /** Grants again without a receipt's epoch: it guesses, and is put right by the log. */
  void regrant(int grant) {
    grant(grant, tickets.epochOf(grant) + 1, true, false);
  }

  private void grant(int grant, int epoch, boolean askAgain, boolean isNew) {
    long sentAt = Recorder.now();
    var unused =
        client
            .grant(new Grant(tickets.targetOf(grant), epoch))
            .whenComplete((ticket, failure) -> {
              long at = Recorder.now();
              stage.run(() -> {
                if (failure == null) {
                  record(at, sentAt, grant, epoch, GrantOutcome.GRANTED);
                  granted(grant, Ticket.parse(ticket), epoch, isNew);
                } else if (currentEpoch(failure) instanceof Integer current) {
                  record(at, sentAt, grant, current, GrantOutcome.OTHER_EPOCH);
                  if (askAgain) {
                    grant(grant, current, false, isNew);
                  }
                } else {
                  record(at, sentAt, grant, epoch, GrantOutcome.UNKNOWN);
                }
              });
            });
  }

  private void granted(int grant, Ticket ticket, int epoch, boolean isNew) {
    tickets.granted(grant, ticket, epoch);
    if (isNew) {
      queue.useAtOnce(grant);
    }
  }

  private void record(long at, long sentAt, int grant, int epoch, GrantOutcome outcome) {
    Population population = tickets.population();
    stage
        .recorder()
        .buffer(
            new Line.GrantAnswered(
                at,
                sentAt,
                grant,
                population.patientOf(grant),
                population.appOf(grant),
                epoch,
                outcome));
  }

  private static @Nullable Integer currentEpoch(Throwable failure) {
    return failure.getCause() instanceof FencelineException refusal
        ? refusal.problem().epoch()
        : null;
  }
}
