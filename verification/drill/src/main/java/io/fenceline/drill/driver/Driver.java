package io.fenceline.drill.driver;

import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Status;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.part.Site;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.drill.workload.Workload;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Leads one run: set-up, the measured traffic, the audit, and gathering the parts' records. */
public final class Driver implements AutoCloseable {
  private static final Duration SET_UP_PATIENCE = Duration.ofMinutes(5);
  private static final Duration LOAD_PATIENCE = Duration.ofHours(2);
  private static final Duration CLIENT_PATIENCE = Duration.ofMinutes(1);
  private static final Duration DELIVERY_PATIENCE = Duration.ofMinutes(3);
  private static final Duration BRIEF_PATIENCE = Duration.ofSeconds(10);
  private static final Duration NEWS_EVERY = Duration.ofSeconds(15);

  /** Long enough for every part to hear of second 0, and for the warm-up's last jobs to end. */
  private static final long START_LEAD_MICROS = 1_500_000;

  private final PartContext stage;
  private final Workload workload;
  private final Recorder recorder;
  private final Parts parts;
  private final Tickets tickets;
  private final JobQueue queue;
  private final FencelineClient client;
  private boolean isVoid;

  public Driver(Site site) throws IOException {
    stage = new PartContext(site, Site.DRIVER);
    workload = site.workload();
    recorder = stage.recorder();
    parts = new Parts(stage);
    tickets = new Tickets(new Population(workload), workload.grants().apps());
    queue =
        new JobQueue(
            stage.plan(),
            tickets,
            recorder,
            (host, jobs) -> parts.send(host, FromDriver.newBuilder().setJobs(jobs).build()));
    client = site.directClient(CLIENT_PATIENCE);
  }

  /** Makes the run void. Any thread may call. */
  public void fail(String reason) {
    stage.fail(new IllegalStateException(reason));
  }

  /** How many hosts have all their first components under a lease. */
  public int readyHosts() {
    return parts.that(peer -> peer.host >= 0 && peer.isReady()).size();
  }

  /**
   * Starts more hosts, if there is room. It is called on the driver's thread until all are ready.
   */
  public interface HostStarter {
    void startMore() throws IOException;
  }

  /** Leaves a whole history in the output directory, which says so if the run is void. */
  public void run(HostStarter hosts) throws IOException, InterruptedException {
    hosts.startMore();
    parts.listen(queue);
    if (!stage.site().besideDriver()) {
      recorder.write(new Line.ClockOffset(Recorder.now(), stage.machine(), 0, 0));
    }
    Duration patience = DELIVERY_PATIENCE;
    try (Traffic traffic = new Traffic(stage, parts, tickets, queue)) {
      measure(traffic, setUp(traffic, hosts));
      audit(traffic);
    } catch (RuntimeException e) {
      voided(PartContext.causeOf(e));
      patience = BRIEF_PATIENCE;
    }
    gather(patience);
  }

  @Override
  public void close() throws IOException {
    client.close();
    parts.close();
    stage.close();
  }

  /** Returns the cluster's status before anything was granted. */
  private Status setUp(Traffic traffic, HostStarter hosts) throws InterruptedException {
    await(SET_UP_PATIENCE, () -> waitingFor(parts.that(peer -> peer.host < 0 && !peer.isReady())));
    Status status = awaitCluster();
    if (status.position() > 0 || status.grants() > 0) {
      throw new IllegalStateException("the log holds an earlier run: start with an empty --data");
    }
    tickets.useTags(TicketKeys.fetch(stage.site()));
    long startNanos = System.nanoTime();
    Loader loader = new Loader(client, tickets);
    await(loader.start(), LOAD_PATIENCE, () -> loader.loaded() + " grants are loaded so far");
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    stage.say("loaded %d grants in %.1f s".formatted(loader.loaded(), seconds));
    await(stage.submit(() -> queue.fill(0)), SET_UP_PATIENCE, () -> "queueing the backlog");
    await(
        SET_UP_PATIENCE,
        () -> {
          try {
            hosts.startMore();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return waitingFor(parts.that(peer -> !peer.isReady()));
        });
    stage.say(workload.fleet().size() + " components hold a lease; warming up");
    double warmUpS = stage.site().tuning().warmUpS();
    await(
        CompletableFuture.runAsync(() -> traffic.warmUp(warmUpS)),
        CLIENT_PATIENCE.plusSeconds((long) (WarmUp.MOST_OVERRUN * warmUpS)),
        () -> "still warming up");
    return status;
  }

  private Status awaitCluster() throws InterruptedException {
    Status[] latest = new Status[1];
    await(
        SET_UP_PATIENCE,
        () -> {
          CompletableFuture<Status> asked = client.status();
          CompletableFuture.anyOf(asked, stage.failure()).join();
          latest[0] = asked.join();
          boolean whole = latest[0].nodes().stream().allMatch(Status.Node::reachable);
          return latest[0].leader() != null && whole ? "" : "the log has no leader or lacks a node";
        });
    return latest[0];
  }

  private void measure(Traffic traffic, Status status) throws InterruptedException {
    long startMicros = Recorder.now() + START_LEAD_MICROS;
    stage.begin(startMicros);
    parts.announce(FromDriver.newBuilder().setStartMicros(startMicros));
    recordPlan(startMicros, status);
    stage.run(traffic::begin);
    stage.say("running %s for %s s".formatted(workload.name(), workload.durationS()));
    new EndDates(stage, client).grant();
    double lastS = workload.durationS() + Traffic.DRAIN.toSeconds();
    Revoker revoker = traffic.revoker();
    await(
        LOAD_PATIENCE.plusSeconds((long) lastS),
        () ->
            traffic.isSettled() || stage.nowS() > lastS
                ? ""
                : "second %.0f, %d revokes open".formatted(stage.nowS(), revoker.open()));
    traffic.giveUp();
    await(BRIEF_PATIENCE, () -> traffic.isSettled() ? "" : "the client is still giving up");
    LongSummaryStatistics lag = revoker.sendLagMicros();
    if (lag.getCount() > 0) {
      stage.say(
          "revokes were sent late by %.2f ms on average, and by %.1f ms at most"
              .formatted(lag.getAverage() / 1e3, lag.getMax() / 1e3));
    }
  }

  private void recordPlan(long startMicros, Status status) {
    recorder.write(
        new Line.Run(
            startMicros,
            workload.name(),
            workload.seed(),
            workload.durationS(),
            workload.fleet().size(),
            status.boundMillis(),
            workload.roundTripMillis()));
    for (ScheduledFault strike : stage.plan().strikes()) {
      recorder.buffer(
          new Line.FaultPlanned(
              stage.microsAt(strike.atS()),
              strike.number(),
              Names.of(strike.fault().action()),
              Names.of(strike.fault().target())));
    }
  }

  private void audit(Traffic traffic) throws IOException {
    Revoker revoker = traffic.revoker();
    String publicKey = Files.readString(stage.site().secrets().files().publicKeyFile());
    long startNanos = System.nanoTime();
    Verifier verifier = Verifier.parse(publicKey);
    traffic.holder().audit(client, verifier);
    new Audit(client, verifier, tickets, recorder)
        .run(revoker.requests(), revoker.rollCalls().heard());
    new EndDates(stage, client).requireEnded();
    stage.say("audited in %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));
  }

  /** A log part's records are not needed for a verdict, so a lost log machine voids nothing. */
  private void gather(Duration patience) throws InterruptedException {
    parts.announce(FromDriver.newBuilder().setOver(true));
    long startNanos = System.nanoTime();
    while (!parts.that(peer -> !peer.delivered).isEmpty()) {
      boolean hostsOwe = !parts.that(peer -> peer.host >= 0 && !peer.delivered).isEmpty();
      if (System.nanoTime() - startNanos > (hostsOwe ? patience : BRIEF_PATIENCE).toNanos()) {
        String news = "no records came from " + parts.that(peer -> !peer.delivered);
        stage.say(news);
        if (hostsOwe) {
          voided(news);
        }
        break;
      }
      Thread.sleep(20);
    }
    stage.say("gathered the records in %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));
    if (stage.failure().isDone()) {
      voided(PartContext.causeOf(stage.failure().exceptionNow()));
    }
    stage.finish(() -> recorder.write(new Line.JobsLeft(Recorder.now(), queue.left())));
    if (!isVoid) {
      recorder.write(new Line.Finished(Recorder.now()));
    }
    parts.announce(FromDriver.newBuilder().setClosed(true));
  }

  private void voided(String reason) {
    if (!isVoid) {
      isVoid = true;
      recorder.write(new Line.Voided(Recorder.now(), reason));
    }
  }

  private static String waitingFor(List<String> names) {
    return names.isEmpty() ? "" : "waiting for " + String.join(", ", names);
  }

  private void await(CompletableFuture<?> work, Duration patience, Supplier<String> news)
      throws InterruptedException {
    await(patience, () -> work.isDone() ? "" : news.get());
    work.join();
  }

  /** Waits until {@code obstacle} is empty, and says now and then what it is. */
  private void await(Duration patience, Supplier<String> obstacle) throws InterruptedException {
    long startNanos = System.nanoTime();
    long newsNanos = startNanos + NEWS_EVERY.toNanos();
    for (String news = obstacle.get(); !news.isEmpty(); news = obstacle.get()) {
      stage.failure().getNow(null);
      if (System.nanoTime() - startNanos > patience.toNanos()) {
        throw new IllegalStateException("gave up after " + patience.toSeconds() + " s: " + news);
      }
      if (System.nanoTime() - newsNanos > 0) {
        stage.say(news);
        newsNanos += NEWS_EVERY.toNanos();
      }
      Thread.sleep(50);
    }
  }
}
