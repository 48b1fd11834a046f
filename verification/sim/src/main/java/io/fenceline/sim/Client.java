package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static io.fenceline.sim.Violation.Kind.LOST_EPOCH;

import io.fenceline.base.Ticket;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Grants and revokes through any node, retries as the docs say, and checks every answer. */
final class Client {
  /** A ticket, with what the API said it is for. */
  record Job(Ticket ticket, Target grant, int epoch) {
    @Override
    public String toString() {
      return "{%s} in epoch %d".formatted(grant, epoch);
    }
  }

  /** Every ticket ever issued, oldest first. */
  final List<Job> jobs = new ArrayList<>();

  int unanswered;
  private final World world;
  private final Timeline time;
  private final Map<Integer, Target> owners = new HashMap<>();
  private int keys;

  Client(World world) {
    this.world = world;
    time = world.time;
  }

  static Target target(String patient, String app, String scope) {
    return Target.newBuilder().setPatient(patient).setApp(app).setScope(scope).build();
  }

  void grant(Target grant) {
    grant(grant, 0);
  }

  /** With an end date, unless that is 0. */
  void grant(Target grant, long endMicros) {
    int epoch = world.truth.epoch(grant);
    GrantItem item =
        GrantItem.newBuilder()
            .setTarget(grant)
            .setEpoch(epoch)
            .setEndsMicros(world.truth.planEnd(grant, epoch, endMicros))
            .build();
    Request request =
        Request.newBuilder().setGrant(GrantRequest.newBuilder().addItems(item)).build();
    send(request, answer -> granted(item, epoch, answer.getGrants(0)));
    world.network.mayReplay(() -> {
      int least = world.truth.epoch(grant);
      send(request, answer -> granted(item, least, answer.getGrants(0)));
    });
  }

  void revoke(List<Target> targets) {
    String key = "key" + keys++;
    RevokeRequest.Builder revoke = RevokeRequest.newBuilder().setRequester("sim");
    Request request =
        Request.newBuilder()
            .setRevoke(revoke.setIdempotencyKey(key).addAllTargets(targets))
            .build();
    Consumer<Answer> check = checkOfPosition(key);
    send(request, check);
    world.network.mayReplay(() -> send(request, check));
  }

  private Consumer<Answer> checkOfPosition(String key) {
    return answer ->
        Violation.unless(
            answer.getFirstPosition() == world.truth.firstPosition(key),
            LOST_EPOCH,
            () -> key + " is at " + world.truth.firstPosition(key) + ", not as in " + answer);
  }

  /** Gives each hold's id, once for each try that is answered. */
  void hold(List<Target> targets, LongConsumer placed) {
    String key = "key" + keys++;
    HoldRequest.Builder hold = HoldRequest.newBuilder().setRequester("sim").setCaseReference(key);
    Request request =
        Request.newBuilder().setHold(hold.setIdempotencyKey(key).addAllTargets(targets)).build();
    Consumer<Answer> check = checkOfPosition(key);
    send(
        request,
        check.andThen(answer ->
            LongStream.range(0, targets.size())
                .forEach(i -> placed.accept(answer.getFirstPosition() + i))));
    world.network.mayReplay(() -> send(request, check));
  }

  void lift(long id, boolean revoke) {
    LiftRequest.Builder lift = LiftRequest.newBuilder().setRequester("sim").setRevoke(revoke);
    Request request = Request.newBuilder().setLift(lift.addHolds(id)).build();
    Truth.Hold hold = Objects.requireNonNull(world.truth.holds.get(id));
    Consumer<Answer> check =
        answer ->
            Violation.unless(
                answer.getClosed(0).getPosition() == hold.closedPosition,
                LOST_EPOCH,
                () ->
                    hold.placed
                        + ", was closed at "
                        + hold.closedPosition
                        + ", not as in "
                        + answer);
    send(request, check);
    world.network.mayReplay(() -> send(request, check));
  }

  /** Asks any node about the latest revoke that it knows of, as a request for that receipt does. */
  void readReceipt() {
    NodeRun node = time.pick(world.consensus.nodes).run();
    node.input(core -> {
      long position = node.position();
      if (position > 0) {
        core.call(
            Call.newBuilder().setProgress(position).build(),
            reply -> {
              if (reply.hasProgress() && !reply.getProgress().getSealed()) {
                world.judge.toldProgress(position, reply.getProgress());
              }
            });
      }
    });
  }

  private void granted(GrantItem item, int leastEpoch, GrantState state) {
    int epoch = state.getEpoch();
    boolean issued = !state.getTicket().isEmpty();
    boolean ended =
        item.getEndsMicros() != 0
            && item.getEndsMicros() <= Math.ceilDiv(time.now(), Timeline.MICROS);
    boolean held =
        world
            .truth
            .holdsOf(item.getTarget())
            .anyMatch(hold -> hold.placed.position() == state.getHold());
    if (held && !issued) {
      world.judge.tally.add("grants refused for a hold");
    }
    Violation.unless(
        epoch >= leastEpoch
            && epoch <= world.truth.epoch(item.getTarget())
            && (issued == (epoch == item.getEpoch()) || ((ended || held) && !issued))
            && (!issued || world.truth.wasGranted(item.getTarget(), epoch)),
        LOST_EPOCH,
        () -> "{%s} got {%s}; the epoch was at least %d".formatted(item, state, leastEpoch));
    if (issued) {
      Job job = new Job(Ticket.parse(state.getTicket()), item.getTarget(), epoch);
      jobs.add(job);
      Target before = owners.put(job.ticket().grant(), job.grant());
      if (before != null && !before.equals(job.grant())) {
        world.judge.tally.add("numbers reused");
      }
    }
  }

  private void send(Request request, Consumer<Answer> then) {
    unanswered++;
    new Attempts(Call.newBuilder().setRequest(request).build(), then).next();
  }

  /**
   * The tries of one request, each on the next node. An earlier one may still take effect after a
   * later one.
   */
  private final class Attempts {
    private final Call call;
    private final Consumer<Answer> then;
    private final int firstNode = time.random.nextInt(world.consensus.nodes.size());
    private int tries;
    private boolean answered;

    Attempts(Call call, Consumer<Answer> then) {
      this.call = call;
      this.then = then;
    }

    void next() {
      int attempt = ++tries;
      time.after(SECONDS, () -> retry(attempt));
      List<Node> nodes = world.consensus.nodes;
      nodes
          .get((firstNode + attempt) % nodes.size())
          .run()
          .input(core ->
              core.call(
                  call,
                  reply -> {
                    if (reply.hasAnswer()) {
                      time.after(0, () -> answer(reply.getAnswer()));
                    } else {
                      time.after(time.span(20 * MILLIS, 500 * MILLIS), () -> retry(attempt));
                    }
                  }));
    }

    private void retry(int attempt) {
      if (!answered && attempt == tries) {
        next();
      }
    }

    private void answer(Answer answer) {
      unanswered -= answered ? 0 : 1;
      answered = true;
      then.accept(answer);
    }
  }
}
