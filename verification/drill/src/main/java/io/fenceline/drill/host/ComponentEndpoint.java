package io.fenceline.drill.host;

import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.component.Message;
import io.fenceline.drill.component.Message.Verb;
import io.fenceline.drill.fault.Place;
import io.fenceline.drill.pb.Job;
import io.fenceline.drill.workload.Member;
import io.fenceline.drill.workload.Population;
import io.fenceline.harness.DelayLine;
import io.netty.channel.ChannelFuture;
import org.jspecify.annotations.Nullable;

/**
 * The queue and the sink as one component sees them. Jobs, commits and their answers travel in
 * lines that faults can cut or delay. What is only said for the record does not.
 */
@SuppressWarnings({
  "BadInstanceof", // It names a value that may be null.
  "FutureReturnValueIgnored" // A failed write closes the channel, which is seen.
})
final class ComponentEndpoint implements ComponentSocket.End {
  private final ComponentServer hub;
  private final ComponentSocket wire;
  private final Member member;
  private final DelayLine toQueue;
  private final DelayLine fromQueue;
  private final DelayLine toSink;
  private final DelayLine fromSink;
  private @Nullable Job loan;

  /** The loan has been refused, and word of that is on its way to the queue. */
  private boolean refused;

  private boolean leased;
  private boolean frozen;
  private boolean awaitsThaw;

  ComponentEndpoint(ComponentServer hub, ComponentSocket wire, Member member) {
    this.hub = hub;
    this.wire = wire;
    this.member = member;
    Place here = Place.member(member.index());
    toQueue = hub.line(here, Place.QUEUE);
    fromQueue = hub.line(Place.QUEUE, here);
    toSink = hub.line(here, Place.SINK);
    fromSink = hub.line(Place.SINK, here);
  }

  Member member() {
    return member;
  }

  int number() {
    return wire.number();
  }

  @Nullable Job loan() {
    return loan;
  }

  boolean isFrozen() {
    return frozen;
  }

  boolean canWork() {
    return leased && !frozen && !member.idle() && !fromQueue.isCut();
  }

  /** Notes that its process has been stopped or resumed. */
  void setFrozen(boolean value) {
    frozen = value;
    if (!frozen && awaitsThaw && loan != null) {
      awaitsThaw = false;
      wire.send(Message.of(Verb.THAWED, loan.getId(), 0, 0));
    }
  }

  /** Hands it a job, if it is free and there is one. */
  void offer() {
    if (loan == null && canWork() && hub.depot().take(member.kind()) instanceof Job job) {
      loan = job;
      refused = false;
      Verb verb = job.getId() >= 0 && hub.isToFreeze(member) ? Verb.JOB_TO_FREEZE_IN : Verb.JOB;
      Message message =
          new Message(verb, job.getId(), 0, job.getEffectMicros(), hub.depot().ticketOf(job));
      fromQueue.send(() -> wire.send(message));
    }
  }

  @Override
  public void receive(Message message) {
    switch (message.verb()) {
      case COMMIT -> toSink.send(() -> commit(message));
      case REVOKED, LEASE_EXPIRED, HELD -> refuse(message);
      case LEASE_HELD, LEASE_LOST -> leased = message.verb() == Verb.LEASE_HELD;
      case IN_EFFECT -> {
        awaitsThaw = true;
        hub.inEffect(this);
      }
      default -> throw new IllegalStateException("a component sent " + message);
    }
  }

  @Override
  public void closed() {
    leased = false;
    if (loan != null && !refused) {
      hub.depot().putBack(loan);
      loan = null;
    }
    hub.remove(this);
  }

  /**
   * A commit lands only in its time, and only if its sender is still there, as a transaction is
   * rolled back when its client has gone. A write to the socket after the clock was read proves
   * that. Without it, the effect would not be one that ends with its process.
   */
  private void commit(Message commit) {
    long at = Recorder.now();
    Message landed = Message.of(Verb.LANDED, commit.id(), 0, 0);
    if (!(loan instanceof Job job) || job.getId() != commit.id() || at >= commit.at()) {
      return;
    }
    boolean answerNow = fromSink.isClear();
    ChannelFuture sent = wire.write(answerNow ? landed : Message.of(Verb.NOTHING, 0, 0, 0));
    loan = null;
    offer();
    wire.flush();
    if (!sent.isSuccess()) {
      hub.depot().putBack(job);
      return;
    }
    if (!answerNow) {
      fromSink.send(() -> wire.send(landed));
    }
    land(job, at, at - commit.micros());
  }

  private void land(Job job, long at, long openMicros) {
    hub.depot().done(job);
    if (job.getId() >= 0) {
      Population population = hub.population();
      int grant = job.getGrant();
      hub.stores().write(member.kind(), job);
      hub.record(
          new Line.Effect(
              at,
              openMicros,
              job.getId(),
              number(),
              grant,
              population.patientOf(grant),
              population.appOf(grant),
              job.getEpoch()));
    }
  }

  /** A job that has landed stays done, even if its component missed the answer and gave up. */
  private void refuse(Message refusal) {
    if (!(loan instanceof Job job) || job.getId() != refusal.id()) {
      return;
    }
    Line.Reason reason = Line.Reason.valueOf(refusal.verb().name());
    refused = true;
    if (job.getId() >= 0) {
      Population population = hub.population();
      int grant = job.getGrant();
      hub.record(
          new Line.Refused(
              refusal.at(),
              refusal.micros(),
              job.getId(),
              number(),
              grant,
              population.patientOf(grant),
              population.appOf(grant),
              job.getEpoch(),
              reason));
    }
    toQueue.send(() -> {
      loan = null;
      if (reason == Line.Reason.REVOKED) {
        hub.depot().done(job);
        offer();
      } else if (reason == Line.Reason.HELD) {
        hub.depot().setAside(job);
        offer();
      } else {
        hub.depot().putBack(job);
      }
    });
  }
}
