package io.fenceline.log.ledger;

import com.google.common.collect.Lists;
import io.fenceline.base.CellValues;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Settling;
import io.fenceline.protocol.pb.Target;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ends that came while the time was in doubt. A grant is held once its end may have come, and
 * is revoked once it surely has. If it turns out not to have come, the hold is lifted.
 *
 * <p>Invariant: a live grant's end is stored either in {@link EndDates} or here.
 */
public final class DoubtedEnds {
  /** The case of these holds. */
  public static final String CASE = "(clock jump)";

  /** An administrator may revoke such a grant sooner, or free one whose end has been moved. */
  private static final int RANK = 2;

  private static final int FIRST_VERSION_OF_FIRM_HOLDS = 9;

  /** It is part of the format of entries. */
  private static final int BATCH = 2_000;

  /** The most that an entry takes while other revokes are being served. */
  private static final int GENTLE_BATCH = 200;

  /** The most that an entry takes while leases wait for the announcement of a mass. */
  private static final int URGENT_BATCH = 100;

  /** So many of an entry's holds carry announcements, each of what one message of a feed holds. */
  private static final int CARRIERS = 3;

  private static final int ANNOUNCED_BY_EACH = 60_000;

  private static final long COUNTED_WITHIN_MICROS = TimeUnit.SECONDS.toMicros(1);

  private final Rows rows;
  private final Epochs epochs;
  private final HeadRow.Builder head;
  private final EndDates ends;
  private final HoldRequests holds;
  private final AnnouncedHolds announced;

  DoubtedEnds(Rows rows, Epochs epochs, HoldRequests holds) {
    this.rows = rows;
    this.epochs = epochs;
    this.head = epochs.head();
    this.ends = holds.ends();
    this.holds = holds;
    this.announced = ends.announcedHolds();
  }

  /** With those whose grants have ended in another way since. */
  public long count() {
    return head.getDoubtedEnds() + announced.count();
  }

  /**
   * No more grants than this are revoked if that time is confirmed. For the moment in which a mass
   * of ends has yet to be announced, and so counted, it is all live grants.
   */
  public long mostBy(long micros) {
    long live = epochs.apps().liveGrants();
    return ends.fedBeforeMicros() < micros - COUNTED_WITHIN_MICROS ? live : Math.min(count(), live);
  }

  public boolean isEmpty() {
    return head.getDoubtedEnds() == 0;
  }

  /** Whether an entry with these times would close a hold. It reads the store. */
  public boolean hasDue(Settling times) {
    return !isEmpty() && !announced.exist() && !due(times, 1).isEmpty();
  }

  /**
   * Whether only this hold enforces an end that its grant still has, so that it may not be lifted.
   */
  static boolean enforces(Hold hold, Patient patient, Epochs epochs, Rows rows) {
    return hold.getRequester().equals(EndDates.REQUESTER)
        && RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_FIRM_HOLDS
        && epochs.find(patient, hold.getTarget()).stream()
            .map(patient::get)
            .anyMatch(grant ->
                epochs.isLive(grant) && rows.get(key(grant.getEndsMicros(), hold.getId())) != null);
  }

  void apply(Expiry expiry) {
    if (!hasMeasuredTime()) {
      head.setJumpMicros(expiry.getJumpMicros());
    }
    boolean inDoubt = expiry.getInDoubt() || expiry.getJumpMicros() != 0;
    if (announced.exist()) {
      holdDue(expiry);
    } else if (expiry.hasSettling()) {
      settle(expiry.getSettling(), expiry.getOrdered());
    } else if (!inDoubt || holds.holds().stage() != HoldsStage.HOLDS_STAGE_ON) {
      ends.expire(expiry);
    } else if (ends.hasAnnounced()) {
      // Hosts were told of these before the doubt, and of no others.
      ends.expire(expiry.toBuilder().clearPassedMicros().build());
    } else if (ends.hasDue(expiry.getPassedMicros())) {
      holdDue(expiry);
    }
  }

  /** Holds the earliest ends, and announces those of a mass that must wait for a later entry. */
  private void holdDue(Expiry expiry) {
    End below = End.place(expiry.getPassedMicros() + 1, 0).orLater(announced.mark());
    boolean urgent = hasMeasuredTime() && announced.canTake(BATCH + 1, below);
    boolean gently = announced.exist() && expiry.getGently();
    int most = urgent ? URGENT_BATCH : gently ? GENTLE_BATCH : BATCH;
    boolean announces = urgent || announced.exist();
    IntConsumer carry =
        item -> {
          if (announces && item < CARRIERS) {
            announced.announce(ANNOUNCED_BY_EACH, below);
          }
        };
    long position = head.getPosition();
    hold(bearable(ends.due(below, most)), expiry.getOrdered(), carry);
    if (head.getPosition() == position
        && (urgent || announced.exist())
        && RowsVersion.entries(head) >= EndDates.FIRST_OVERTAKING_VERSION) {
      // Those grants had all ended, so the first live ones are held out of turn, and carry the
      // rest.
      announced.passEnded(CARRIERS * ANNOUNCED_BY_EACH, below);
      hold(
          bearable(ends.dueFrom(announced.mark(), below, URGENT_BATCH)),
          expiry.getOrdered(),
          carry);
    }
  }

  private boolean hasMeasuredTime() {
    return RowsVersion.entries(head) >= LoggedTime.FIRST_ENTRY_VERSION;
  }

  /** A grant whose cell can show no hold waits without one. Older entries revoked it. */
  private void hold(List<Ending> due, Moment ordered, IntConsumer beforeItem) {
    Patients patients = new Patients(rows, targets(due));
    List<Ending> live =
        IntStream.range(0, due.size())
            .filter(i -> needsHold(due.get(i), patients.of(i)))
            .mapToObj(due::get)
            .toList();
    Answer.Builder answer = Answer.newBuilder();
    try {
      if (!live.isEmpty()) {
        holds.hold(
            HoldRequest.newBuilder()
                .addAllTargets(targets(live))
                .setRequester(EndDates.REQUESTER)
                .setRequested(ordered)
                .setCaseReference(CASE)
                .setReason(
                    hasMeasuredTime()
                        ? "its end may have come, and the time is in doubt"
                        : "its end came after a jump of the clocks")
                .setRank(RANK)
                .build(),
            ReadAhead.NONE,
            ordered,
            answer,
            beforeItem);
      }
    } catch (Rejected _) {
      if (due.size() > 1) {
        hold(due.subList(0, due.size() / 2), ordered, beforeItem);
      } else if (hasMeasuredTime()) {
        ends.drop(due.getFirst());
        rows.put(keyOf(due.getFirst()), due.getFirst().toBuilder().clearRow().build());
        head.setDoubtedEnds(head.getDoubtedEnds() + 1);
      } else {
        ends.expire(Expiry.newBuilder().addAllEndings(due).setOrdered(ordered).build());
      }
      return;
    }
    due.forEach(ends::drop);
    for (int i = 0; i < live.size(); i++) {
      Ending held =
          live.get(i).toBuilder().clearRow().setHold(answer.getFirstPosition() + i).build();
      rows.put(keyOf(held), held);
    }
    head.setDoubtedEnds(head.getDoubtedEnds() + live.size());
  }

  /** A grant that has ended with its app keeps an announced hold's cell, until that is lifted. */
  private boolean needsHold(Ending ending, Patient patient) {
    return liveRow(ending, patient) != null
        || epochs.find(patient, ending.getTarget()).stream()
            .map(patient::get)
            .filter(grant -> End.isOf(ending, grant) && announced.include(grant))
            .anyMatch(grant -> CellValues.isHeld(epochs.cells().get(grant.getNumber())));
  }

  /** One entry either revokes or lifts, since each of those writes its patients' rows. */
  private void settle(Settling times, Moment ordered) {
    List<Ending> due = bearable(due(times, BATCH));
    Patients patients = new Patients(rows, targets(due));
    for (int i = 0; hasMeasuredTime() && i < due.size(); i++) {
      Ending end = due.get(i);
      boolean hasCome = end.getEndsMicros() <= times.getEndedMicros();
      boolean needsLift = !hasCome || liveRow(end, patients.of(i)) == null;
      if (end.getHold() == 0
          || (needsLift && holds.cells().isHeldForGood(end.getTarget(), patients.of(i)))) {
        settleWithoutHold(end, patients.of(i), hasCome, ordered);
        return;
      }
    }
    List<Ending> ended =
        IntStream.range(0, due.size())
            .filter(i -> due.get(i).getEndsMicros() <= times.getEndedMicros())
            .filter(i -> liveRow(due.get(i), patients.of(i)) != null)
            .mapToObj(due::get)
            .filter(end -> holds.holds().closed(end.getHold()) == null)
            .toList();
    if (!ended.isEmpty()) {
      close(ended, LiftRequest.newBuilder().setRevoke(true), ordered);
      return;
    }
    for (int i = 0; i < due.size(); i++) {
      GrantRow grant = liveRow(due.get(i), patients.of(i));
      if (grant != null) {
        ends.store(patients.of(i), grant, due.get(i).getTarget());
      }
    }
    close(due, LiftRequest.newBuilder().setReason("its end is no longer in doubt"), ordered);
  }

  /** For an end that has no hold, or one that can never be lifted and so stays open. */
  private void settleWithoutHold(Ending end, Patient patient, boolean hasCome, Moment ordered) {
    rows.delete(keyOf(end));
    head.setDoubtedEnds(head.getDoubtedEnds() - 1);
    GrantRow grant = liveRow(end, patient);
    if (grant != null && hasCome) {
      ends.expire(Expiry.newBuilder().addEndings(end).setOrdered(ordered).build());
    } else if (grant != null) {
      ends.store(patient, grant, end.getTarget());
    }
  }

  private void close(List<Ending> held, LiftRequest.Builder request, Moment ordered) {
    request.setRequester(EndDates.REQUESTER).setRank(RANK).setRequested(ordered);
    if (request.getRevoke()) {
      // As in any revoke at an end, the request's time spans the ends.
      request
          .getRequestedBuilder()
          .setEarliestMicros(held.getFirst().getEndsMicros())
          .setLatestMicros(held.getLast().getEndsMicros());
    }
    for (Ending ending : held) {
      request.addHolds(ending.getHold());
      rows.delete(keyOf(ending));
    }
    head.setDoubtedEnds(head.getDoubtedEnds() - held.size());
    try {
      holds.lift(request.build(), ordered, Answer.newBuilder());
    } catch (Rejected e) {
      throw new IllegalStateException("the log could not close its own holds", e);
    }
  }

  /** The grant's row, if it is live and still has that end. */
  private @Nullable GrantRow liveRow(Ending ending, Patient patient) {
    return epochs.find(patient, ending.getTarget()).stream()
        .map(patient::get)
        .filter(grant ->
            epochs.isLive(grant)
                && grant.getNumber() == ending.getGrant()
                && grant.getEndsMicros() == ending.getEndsMicros())
        .findFirst()
        .orElse(null);
  }

  private List<Ending> due(Settling times, int most) {
    List<Store.Put> found =
        rows.range(key(0, 0), key(Math.max(0, times.getEndedMicros() + 1), 0), most);
    if (found.isEmpty()) {
      found =
          rows.range(key(Math.max(0, times.getStandingMicros()), 0), key(Long.MAX_VALUE, 0), most);
    }
    return found.stream().map(row -> Rows.parse(Ending.parser(), row.value())).toList();
  }

  /** As many of the first as one request may go through. */
  private List<Ending> bearable(List<Ending> due) {
    long load = holds.costs().of(RevokeRequests.revoking(targets(due)), Map.of());
    return RequestCosts.excess(load) == null ? due : bearable(due.subList(0, due.size() / 2));
  }

  private static List<Target> targets(List<Ending> endings) {
    return Lists.transform(endings, Ending::getTarget);
  }

  private static byte[] keyOf(Ending end) {
    return key(end.getEndsMicros(), end.getHold() != 0 ? end.getHold() : -1L - end.getGrant());
  }

  private static byte[] key(long micros, long hold) {
    return ByteBuffer.allocate(17).put(Rows.DOUBTED_END).putLong(micros).putLong(hold).array();
  }
}
