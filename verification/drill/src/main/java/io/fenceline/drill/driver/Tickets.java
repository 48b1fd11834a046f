package io.fenceline.drill.driver;

import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.client.Targets;
import io.fenceline.drill.pb.Job;
import io.fenceline.drill.pb.Jobs;
import io.fenceline.drill.workload.Population;
import io.fenceline.receipt.Target;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The latest ticket of every grant, in four bytes a loaded grant. The loader fills it; after that
 * only the stage's thread may call.
 */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
final class Tickets {
  private record Issued(Ticket ticket, int epoch) {}

  private final Population population;
  private final int[] grantNumbers;
  private final int[] appNumbers;
  private final Int2ObjectHashMap<Issued> sinceLoad = new Int2ObjectHashMap<>(1 << 17, 0.7f);
  private TicketTags tags = new TicketTags(0, 0, 0, 0, 0);

  Tickets(Population population, int apps) {
    this.population = population;
    this.grantNumbers = new int[population.loaded()];
    this.appNumbers = new int[apps];
  }

  /** Of one length, so that names sort as their numbers do. */
  static String patientName(int patient) {
    return "p" + (1_000_000_000L + patient);
  }

  static String appName(int app) {
    return "app" + app;
  }

  Population population() {
    return population;
  }

  Target targetOf(int grant) {
    return Targets.grant(
        patientName(population.patientOf(grant)),
        appName(population.appOf(grant)),
        "s" + population.scopeOf(grant));
  }

  void useTags(TicketTags ofCluster) {
    tags = ofCluster;
  }

  /** Adds what a host needs to write out the jobs' tickets. */
  Jobs withKey(Jobs.Builder jobs) {
    return jobs.setCluster(tags.cluster()).setKey0(tags.key0()).setKey1(tags.key1()).build();
  }

  /** Takes the tickets at both ends of a run of grants that the log numbered in a row. */
  void loaded(int first, Ticket ofFirst, int last, Ticket ofLast) {
    if (ofLast.grant() - ofFirst.grant() != last - first) {
      throw new IllegalStateException("the log did not number a batch's grants in a row");
    }
    for (int grant = first; grant <= last; grant++) {
      grantNumbers[grant] = ofFirst.grant() + grant - first;
    }
  }

  /** Takes the app's number from the ticket of a loaded grant, and checks the rest of it. */
  void sampled(int grant, Ticket ticket) {
    if (!ticket.equals(tags.issue(grantNumbers[grant], ticket.app(), 0))) {
      throw new IllegalStateException("the log gave a grant that was just loaded " + ticket);
    }
    appNumbers[population.appOf(grant)] = ticket.app();
  }

  /** Answers may come out of order, and the highest epoch stays. */
  void granted(int grant, Ticket ticket, int epoch) {
    if (epoch >= epochOf(grant)) {
      sinceLoad.put(grant, new Issued(ticket, epoch));
    }
  }

  int epochOf(int grant) {
    return sinceLoad.get(grant) instanceof Issued issued ? issued.epoch() : 0;
  }

  /** Stamps a job with its grant's latest ticket, which a revoke may have made stale already. */
  Job.Builder stamp(int grant) {
    Job.Builder job = Job.newBuilder().setGrant(grant);
    return sinceLoad.get(grant) instanceof Issued(Ticket ticket, int epoch)
        ? stamp(job, ticket).setEpoch(epoch)
        : job.setTicketGrant(grantNumbers[grant]).setTicketApp(appNumbers[population.appOf(grant)]);
  }

  static Job.Builder stamp(Job.Builder job, Ticket ticket) {
    return job.setTicketGrant(ticket.grant())
        .setTicketApp(ticket.app())
        .setTicketStamp(ticket.stamp());
  }
}
