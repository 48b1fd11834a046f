package io.fenceline.drill.driver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.checker.Line;
import io.fenceline.checker.Line.Scope;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.client.Revocation;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.pb.Notices;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.RevokeSchedule;
import io.fenceline.drill.workload.RevokeSchedule.Due;
import io.fenceline.drill.workload.Workload;
import io.fenceline.drill.workload.Workload.BulkRevoke;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sends the revokes, open loop. The stage's thread picks each a little ahead and keeps the books. A
 * thread that does nothing else sends it, and the client's thread only reads the clock.
 */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
final class Revoker implements AutoCloseable {
  private static final double LOOK_AHEAD_S = 0.05;

  private final PartContext stage;
  private final FencelineClient client;
  private final Tickets tickets;
  private final Population population;
  private final Picker picker;
  private final Granter granter;
  private final RollCalls rollCalls;
  private final Queue<Due> schedule;
  private final Queue<BulkRevoke> bulk;
  private final List<Request> requests = new ArrayList<>();
  private final AtomicInteger open = new AtomicInteger();
  private final ScheduledExecutorService sender = PartContext.daemon("drill-sender");

  /** The sender's thread owns it until {@link #close}. */
  private final LongSummaryStatistics sendLagMicros = new LongSummaryStatistics();

  private Notices.Builder notices = Notices.newBuilder();

  Revoker(
      PartContext stage, FencelineClient client, Tickets tickets, Picker picker, Granter granter) {
    Workload workload = stage.workload();
    this.stage = stage;
    this.client = client;
    this.tickets = tickets;
    this.population = tickets.population();
    this.picker = picker;
    this.granter = granter;
    this.rollCalls = new RollCalls(stage, client);
    this.schedule = new ArrayDeque<>(RevokeSchedule.of(workload, population));
    this.bulk =
        new ArrayDeque<>(
            workload.bulkRevokes().stream()
                .sorted(Comparator.comparingDouble(BulkRevoke::atS))
                .toList());
  }

  void prepareDue(double nowS) {
    while (schedule.peek() instanceof Due due && due.atS() <= nowS + LOOK_AHEAD_S) {
      schedule.remove();
      Scope scope = due.phase().pick() == Workload.Pick.PATIENT ? Scope.PATIENT : Scope.GRANT;
      double regrantAfterS = due.regrant() ? due.phase().regrantAfterS() : Double.POSITIVE_INFINITY;
      prepare(due.atS(), scope, picker.grantFor(due), regrantAfterS);
    }
    while (bulk.peek() instanceof BulkRevoke due && due.atS() <= nowS + LOOK_AHEAD_S) {
      bulk.remove();
      int witness = population.grantOf(due.appRank() - 1, 0);
      prepare(due.atS(), Scope.APP, witness, Double.POSITIVE_INFINITY);
    }
  }

  /** What has been revoked since the last call. */
  Notices takeNotices() {
    Notices taken = notices.build();
    notices = Notices.newBuilder();
    return taken;
  }

  /** How many requests have neither a complete receipt nor a failure. Any thread may ask. */
  int open() {
    return open.get();
  }

  RollCalls rollCalls() {
    return rollCalls;
  }

  /** For any thread, once none is open. */
  List<Request> requests() {
    return requests;
  }

  /** How late the requests were handed to the client. That counts in their latency. */
  LongSummaryStatistics sendLagMicros() {
    return sendLagMicros;
  }

  @Override
  public void close() {
    sender.close();
  }

  private void prepare(double atS, Scope scope, int grant, double regrantAfterS) {
    Covered covered = new Covered(tickets, scope, grant);
    Line.RevokeSent sent =
        new Line.RevokeSent(
            stage.microsAt(atS),
            requests.size(),
            scope,
            covered.grant(),
            covered.patient(),
            covered.app());
    Target target = covered.target();
    Request request = new Request(sent, grant);
    requests.add(request);
    open.incrementAndGet();
    stage.recorder().buffer(sent);
    var unused =
        sender.schedule(
            stage.guard(() -> send(request, target, regrantAfterS)),
            1000 * (sent.at() - Recorder.now()),
            NANOSECONDS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The stage hears of every outcome.
  private void send(Request request, Target target, double regrantAfterS) {
    sendLagMicros.accept(Recorder.now() - request.sent.at());
    Revocation<Receipt> revocation = client.revoke(target, "drill-" + request.number());
    revocation
        .accepted()
        .thenAccept(accepted -> {
          long at = Recorder.now();
          stage.run(() -> {
            request.accepted = accepted;
            request.acceptedAt = at;
            accepted(request, regrantAfterS);
          });
        });
    revocation
        .complete()
        .whenComplete((receipt, failure) -> {
          long at = Recorder.now();
          stage.run(() -> {
            if (failure == null) {
              completed(request, at, receipt);
            } else if (request.accepted == null) {
              failed(request, at, failure);
            }
            open.decrementAndGet();
          });
        });
  }

  private void accepted(Request request, double regrantAfterS) {
    picker.accepted(request.witness);
    rollCalls.accepted(request.position());
    if (stage.nowS() + regrantAfterS < stage.workload().durationS()) {
      stage.after(regrantAfterS, () -> regrant(request));
    }
  }

  private void regrant(Request request) {
    if (request.sent.scope() == Scope.PATIENT) {
      population.grantsOf(request.sent.patient()).forEach(granter::regrant);
    } else if (request.epoch > 0) {
      granter.regrant(request.witness, request.epoch);
    } else {
      granter.regrant(request.witness);
    }
  }

  private void completed(Request request, long at, Receipt receipt) {
    request.completedAt = at;
    request.epoch = receipt.epoch();
    request.registryVersion = receipt.registryVersion();
    request.showsFenced = receipt.counts().exceptions() > 0;
    if (receipt.counts().exceptions() > receipt.fenced().size()) {
      request.unresolved = receipt;
    } else {
      Receipts.Fenced fenced = Receipts.Fenced.among(receipt.fenced());
      stage.recorder().buffer(Receipts.completed(request, receipt, fenced));
    }
    new Covered(tickets, request.sent.scope(), request.witness).addTo(notices, receipt.epoch());
  }

  private void failed(Request request, long at, Throwable failure) {
    boolean nothingChanged =
        failure instanceof FencelineException refusal
            && !refusal.problem().is(Problem.Kind.UNAVAILABLE)
            && !refusal.problem().is(Problem.Kind.INTERNAL);
    stage
        .recorder()
        .buffer(new Line.RevokeFailed(at, request.number(), nothingChanged, failure.toString()));
  }
}
