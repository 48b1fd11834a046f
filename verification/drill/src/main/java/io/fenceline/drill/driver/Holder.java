package io.fenceline.drill.driver;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.checker.Line;
import io.fenceline.checker.Line.Scope;
import io.fenceline.checker.Recorder;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.Notices;
import io.fenceline.drill.workload.Population;
import io.fenceline.drill.workload.Workload;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Places the workload's holds, and lifts them. The stage's thread owns it. */
final class Holder {
  private record Heard(long at, int hold, HoldStep.Action action, Receipt receipt) {}

  private final PartContext stage;
  private final Parts parts;
  private final FencelineClient client;
  private final Tickets tickets;
  private final List<Heard> heard = new ArrayList<>();
  private final AtomicInteger open = new AtomicInteger();
  private int placed;

  Holder(PartContext stage, Parts parts, FencelineClient client, Tickets tickets) {
    this.stage = stage;
    this.parts = parts;
    this.client = client;
    this.tickets = tickets;
  }

  void schedule() {
    Population population = tickets.population();
    IntSupplier hot = population.hotGrants(stage.workload().random("holds"));
    for (Workload.Holds holds : stage.workload().holds()) {
      for (int i = 0; i < holds.count(); i++) {
        int grant =
            holds.of() == Scope.APP ? population.grantOf(holds.appRank() - 1, 0) : hot.getAsInt();
        open.incrementAndGet();
        stage.at(
            holds.fromS() + (holds.toS() - holds.fromS()) * i / holds.count(),
            () -> place(holds, grant));
      }
    }
  }

  /** Whether each hold and lift that is due in the run has a receipt or a failure. Any thread. */
  boolean isSettled() {
    return open.get() == 0;
  }

  /** Verifies every receipt offline, and records it. For any thread, once it is settled. */
  void audit(FencelineClient auditor, Verifier verifier) {
    for (Heard each : heard) {
      Receipt receipt = each.receipt();
      String problem = problemOf(each, await(auditor.receiptFile(receipt.id())), verifier);
      long acceptedAt = Moment.micros(receipt.accepted().latest());
      long lastStaleAt = Moment.micros(receipt.lastStale());
      stage
          .recorder()
          .buffer(
              each.action() == HoldStep.Action.HOLD
                  ? new Line.HoldCompleted(each.at(), each.hold(), acceptedAt, lastStaleAt, problem)
                  : new Line.LiftCompleted(each.at(), each.hold(), problem));
    }
  }

  private static String problemOf(Heard heard, byte[] file, Verifier verifier) {
    try {
      Receipt proven = verifier.verify(file);
      boolean same =
          proven.action() == heard.action()
              && proven.id() == heard.receipt().id()
              && proven.counts().equals(heard.receipt().counts());
      return same ? "" : "it is not the receipt that the client got";
    } catch (VerificationException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private void place(Workload.Holds holds, int grant) {
    int number = placed++;
    Covered covered = new Covered(tickets, holds.of(), grant);
    stage
        .recorder()
        .buffer(
            new Line.HoldSent(
                Recorder.now(),
                number,
                holds.of(),
                covered.grant(),
                covered.patient(),
                covered.app()));
    follow(
        number,
        HoldStep.Action.HOLD,
        client.hold(covered.target(), "drill-" + number, "a drill"),
        receipt -> {
          Notices.Builder notices = Notices.newBuilder();
          covered.addTo(notices, 0);
          parts.tellHosts(FromDriver.newBuilder().setNotices(notices).build());
          if (stage.nowS() + holds.forS() < stage.workload().durationS()) {
            open.incrementAndGet();
            stage.after(holds.forS(), () -> lift(number, receipt.id()));
          }
        });
  }

  private void lift(int number, long id) {
    stage.recorder().buffer(new Line.LiftSent(Recorder.now(), number));
    follow(number, HoldStep.Action.LIFT, client.lift(id, ""), _ -> {});
  }

  private void follow(
      int number, HoldStep.Action action, CompletableFuture<Receipt> call, Consumer<Receipt> then) {
    var unused =
        call.whenComplete((receipt, failure) -> {
          long at = Recorder.now();
          stage.run(() -> {
            if (failure == null) {
              heard.add(new Heard(at, number, action, receipt));
              then.accept(receipt);
            } else {
              stage.say("hold %d: %s".formatted(number, PartContext.causeOf(failure)));
            }
            open.decrementAndGet();
          });
        });
  }
}
