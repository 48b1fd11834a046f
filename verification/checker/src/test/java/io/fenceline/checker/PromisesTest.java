package io.fenceline.checker;

import static io.fenceline.checker.Story.NONE;
import static io.fenceline.checker.Story.at;
import static io.fenceline.checker.Story.blocked;
import static io.fenceline.checker.Story.effect;
import static io.fenceline.checker.Story.receipt;
import static io.fenceline.checker.Story.rollCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.fenceline.checker.Line.Completed;
import io.fenceline.checker.Line.ComponentEnded;
import io.fenceline.checker.Line.Effect;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Line.EpochRead;
import io.fenceline.checker.Line.FullReceipt;
import io.fenceline.checker.Line.GrantAnswered;
import io.fenceline.checker.Line.GrantOutcome;
import io.fenceline.checker.Line.JobQueued;
import io.fenceline.checker.Line.JobsLeft;
import io.fenceline.checker.Line.LeaseLost;
import io.fenceline.checker.Line.ProbeRead;
import io.fenceline.checker.Line.Reason;
import io.fenceline.checker.Line.Refused;
import io.fenceline.checker.Line.RevokeAccepted;
import io.fenceline.checker.Line.RevokeFailed;
import io.fenceline.checker.Line.RevokeSent;
import io.fenceline.checker.Line.Scope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each way to break a promise is caught, and the lawful case nearest to it is not. */
class PromisesTest {
  private static final String HELD = "";
  private static final String FALSE = "false_receipts";
  private static final String LOST = "lost_epochs";
  private static final String AFTER = "effects_after_complete late_effects";

  @ParameterizedTest(name = "{0}")
  @MethodSource({
    "effects",
    "reads",
    "epochs",
    "unknownOutcomes",
    "receipts",
    "samples",
    "blocking",
    "rollCalls",
    "jobs"
  })
  void judges(UnaryOperator<Story> change, String violations, @TempDir Path out)
      throws IOException {
    assertThat(String.join(" ", change.apply(new Story(out)).violations().keySet()))
        .isEqualTo(violations);
  }

  static Stream<Arguments> effects() {
    Line slow = receipt(0, 10_000, 14_800, 3, 3, NONE);
    return Stream.of(
        tale("nothing happens", HELD, s -> s),
        tale("a stale effect before the last stale moment", HELD, s -> s.add(effect(10_017, 0))),
        tale("one after it", "late_effects", s -> s.add(effect(10_019, 0))),
        tale("one after completion", AFTER, s -> s.add(effect(10_021, 0))),
        tale("an effect in the new epoch", HELD, s -> s.add(effect(30_000, 1))),
        tale("a stale effect within the bound", HELD, s -> s.instead(slow).add(effect(14_000, 0))),
        tale("one past it", "late_effects", s -> s.instead(slow).add(effect(14_006, 0))),
        tale(
            "one past it with no receipt",
            "incomplete_receipts late_effects",
            s -> s.without(Completed.class).add(effect(14_006, 0))),
        tale("an effect of a revoked patient", AFTER, s -> second(s, Scope.PATIENT, 2, 1)),
        tale("an effect of a revoked app", AFTER, s -> second(s, Scope.APP, 2, 1)),
        tale("one granted again after that", HELD, s -> second(s, Scope.APP, 2, 2)));
  }

  static Stream<Arguments> reads() {
    return Stream.of(
        tale("a read finds nothing", HELD, s -> s.add(read(50_000, -1))),
        tale("a read finds the new epoch", HELD, s -> s.add(read(50_000, 1))),
        tale("a read races the revoke", HELD, s -> s.add(read(10_010, 0))),
        tale("a read finds the old epoch", "resurrected_reads", s -> s.add(read(50_000, 0))));
  }

  static Stream<Arguments> epochs() {
    return Stream.of(
        tale("an epoch is gone at the end", LOST, s -> s.instead(readBack(0))),
        tale("a revoke counted twice", LOST, s -> s.instead(readBack(2))),
        tale("a position is given twice", LOST, s -> second(s, Scope.PATIENT, 1, 2)),
        tale("a later revoke gets an earlier position", LOST, s -> second(s, Scope.PATIENT, 0, 2)),
        tale("a second revoke gives epoch 1 again", LOST, s -> second(s, Scope.GRANT, 2, 2)),
        tale("a late grant wins", LOST, s -> s.add(granted(10_006))),
        tale("a grant races the revoke", HELD, s -> s.add(granted(10_004))));
  }

  static Stream<Arguments> unknownOutcomes() {
    Line sent = new RevokeSent(at(20_000), 1, Scope.GRANT, 7, 3, 1);
    Line rejected = new RevokeFailed(at(20_001), 1, true, "overloaded");
    return Stream.of(
        tale("an unanswered revoke did not count", HELD, s -> s.add(sent, effect(40_000, 1))),
        tale(
            "an unanswered revoke counted",
            HELD,
            s -> s.instead(readBack(2)).add(sent, refused(21_000, 1, Reason.REVOKED))),
        tale("a rejected one counted", LOST, s -> s.instead(readBack(2)).add(sent, rejected)));
  }

  static Stream<Arguments> receipts() {
    Line ofTwo = receipt(0, 10_000, 10_020, 2, 2, NONE);
    Line barred = receipt(0, 10_000, 10_020, 3, 2, IdSet.of(0));
    Line exited =
        new Completed(
            at(10_020),
            0,
            at(10_001),
            at(10_002),
            at(10_018),
            1,
            3,
            2,
            NONE,
            IdSet.of(0),
            NONE,
            NONE,
            0,
            0);
    return Stream.of(
        tale("no receipt", "incomplete_receipts", s -> s.without(Completed.class)),
        tale("one left pending", FALSE, s -> s.instead(receipt(0, 10_000, 10_020, 3, 2, NONE))),
        tale("a working component is missing", FALSE, s -> s.instead(ofTwo)),
        tale(
            "one that an unnamed fault cut off is missing",
            HELD,
            s -> s.instead(ofTwo).add(new LeaseLost(at(1_000), 0))),
        tale(
            "a paused one acknowledges",
            FALSE,
            s -> s.fault("pause", "component", 9_000, 11_000, 0)),
        tale("a cut-off one does", FALSE, s -> s.fault("split", "host", 9_000, 11_000, 0)),
        tale(
            "one frozen after its fault's first victim does",
            FALSE,
            s ->
                s.fault("pause_in_effect", "component", 2_000, 4_000, 1)
                    .add(
                        new Line.FaultApplied(at(9_000), at(9_000), 0, "host-0", IdSet.of(0)),
                        new Line.FaultLifted(at(11_000), 0))),
        tale("a dead one does", FALSE, s -> s.add(new ComponentEnded(at(9_000), 0, Ending.KILLED))),
        tale("one that woke in time does", HELD, s -> s.fault("pause", "host", 9_000, 10_010, 0)),
        tale("one with a hung sink does", HELD, s -> s.fault("pause", "sink", 9_000, 11_000, 0)),
        tale(
            "a paused one is barred",
            HELD,
            s -> s.instead(barred).fault("pause", "component", 9_000, 11_000, 0)),
        tale("an exited one works on", FALSE, s -> s.instead(exited).add(effect(30_000, 1))),
        tale(
            "a stranger is named",
            FALSE,
            s -> s.instead(receipt(0, 10_000, 10_020, 3, 2, IdSet.of(9)))),
        tale("its clock is behind", FALSE, s -> s.instead(receipt(0, 9_000, 10_020, 3, 3, NONE))),
        tale("its clock is ahead", FALSE, s -> s.instead(receipt(0, 10_010, 10_020, 3, 3, NONE))));
  }

  static Stream<Arguments> samples() {
    IdSet all = IdSet.of(0, 1, 2);
    IdSet two = IdSet.of(0, 1);
    return Stream.of(
        tale("a sample agrees", HELD, s -> s.add(full(all, NONE, NONE, ""))),
        tale("it fails offline", FALSE, s -> s.add(full(all, NONE, NONE, "bad signature"))),
        tale("it has one pending", FALSE, s -> s.add(full(all, NONE, IdSet.of(3), ""))),
        tale("it has changed", FALSE, s -> s.add(full(two, IdSet.of(2), NONE, ""))),
        tale(
            "it fences a healthy one in place of a paused one",
            FALSE,
            s ->
                s.instead(receipt(0, 10_000, 10_020, 3, 2, IdSet.of(2)))
                    .add(full(two, IdSet.of(2), NONE, ""))
                    .fault("pause", "component", 9_000, 11_000, 0)));
  }

  static Stream<Arguments> blocking() {
    IdSet all = IdSet.of(0, 1, 2);
    IdSet first = IdSet.of(0);
    Line firstSilent = rollCall(2, first);
    return Stream.of(
        tale("all are blocked", HELD, s -> scanned(s, rollCall(3, NONE))),
        tale(
            "one is neither blocked nor listed",
            FALSE,
            s -> s.instead(blocked(3, 2, NONE)).add(rollCall(3, NONE))),
        tale(
            "a paused one is blocked",
            HELD,
            s -> scanned(s, firstSilent).fault("pause", "component", 9_000, 11_000, 0)),
        tale(
            "one on a cut-off host is blocked",
            FALSE,
            s -> scanned(s, firstSilent).fault("split", "host", 9_000, 11_000, 0)),
        tale(
            "one whose agent is paused is blocked",
            FALSE,
            s -> scanned(s, firstSilent).fault("pause", "host_service", 9_000, 11_000, 0)),
        tale(
            "one on a cut-off host has expired",
            HELD,
            s ->
                s.instead(blocked(3, 2, first))
                    .add(firstSilent)
                    .fault("split", "host", 5_000, 11_000, 0)),
        tale(
            "a healthy one has expired in place of a cut-off one",
            FALSE,
            s ->
                s.instead(blocked(3, 2, IdSet.of(2)))
                    .add(
                        firstSilent,
                        new FullReceipt(at(60_000), 0, NONE, all, NONE, "", IdSet.of(0, 1), NONE))
                    .fault("split", "host", 5_000, 11_000, 0)),
        tale(
            "one has expired in its host's old table and is blocked in the new",
            HELD,
            s ->
                s.instead(blocked(4, 3, first))
                    .add(
                        rollCall(3, first),
                        new FullReceipt(at(60_000), 0, NONE, all, NONE, "", all, first))),
        tale(
            "a sample no longer shows it as expired",
            FALSE,
            s ->
                s.instead(blocked(4, 3, first))
                    .add(
                        rollCall(3, first),
                        new FullReceipt(at(60_000), 0, NONE, all, NONE, "", all, NONE))),
        tale(
            "a sample shows a blocked one as acknowledged",
            FALSE,
            s ->
                scanned(s, rollCall(3, NONE))
                    .add(
                        new FullReceipt(
                            at(60_000),
                            0,
                            first,
                            IdSet.of(1, 2),
                            NONE,
                            "",
                            IdSet.of(1, 2),
                            NONE))));
  }

  static Stream<Arguments> rollCalls() {
    IdSet all = IdSet.of(0, 1, 2);
    IdSet first = IdSet.of(0);
    Line everyone = rollCall(3, NONE);
    return Stream.of(
        tale("no roll call comes", "incomplete_receipts", s -> s.instead(blocked(3, 3, NONE))),
        tale("it leaves one out", FALSE, s -> scanned(s, rollCall(2, NONE))),
        tale("it names a stranger", FALSE, s -> scanned(s, rollCall(2, IdSet.of(9)))),
        tale(
            "a paused one confirms",
            FALSE,
            s -> scanned(s, everyone).fault("pause", "component", 9_000, 11_000, 0)),
        tale(
            "one that woke in time confirms",
            HELD,
            s -> scanned(s, everyone).fault("pause", "component", 9_000, 10_300, 0)),
        tale(
            "a dead one confirms",
            FALSE,
            s -> scanned(s, everyone).add(new ComponentEnded(at(9_000), 0, Ending.KILLED))),
        tale(
            "a healthy one is silent in place of a paused one",
            FALSE,
            s ->
                scanned(s, rollCall(2, IdSet.of(2)))
                    .add(new FullReceipt(at(60_000), 0, NONE, all, NONE, "", all, NONE))
                    .fault("pause", "component", 9_000, 11_000, 0)),
        tale(
            "one that it shows as gone works on",
            FALSE,
            s ->
                scanned(s, new Line.RollCall(at(10_500), 1, 1, 2, first, first, 0, ""))
                    .add(effect(30_000, 1))),
        tale(
            "it changes",
            FALSE,
            s -> scanned(s, new Line.RollCall(at(10_500), 1, 1, 3, NONE, NONE, 0, "changed"))));
  }

  private static Story scanned(Story story, Line rollCall) {
    return story.instead(blocked(3, 3, NONE)).add(rollCall);
  }

  static Stream<Arguments> jobs() {
    Line[] queued = {
      new JobQueued(at(0), 0, 7, 0), new JobQueued(at(0), 1, 7, 0), effect(1_000, 0)
    };
    Line left = new JobsLeft(at(61_000), IdSet.of(1));
    return Stream.of(
        tale("a job vanishes", "lost_jobs", s -> s.add(queued)),
        tale("it is still queued", HELD, s -> s.add(queued).add(left)),
        tale("it was revoked", HELD, s -> s.add(queued).add(refused(10_001, 0, Reason.REVOKED))),
        tale(
            "it was dropped for want of a lease",
            "lost_jobs",
            s -> s.add(queued).add(refused(10_001, 0, Reason.LEASE_EXPIRED))),
        tale("revoked too early", "wrong_refusals", s -> s.add(refused(9_999, 0, Reason.REVOKED))),
        tale(
            "the new epoch is called revoked",
            "wrong_refusals",
            s -> s.add(refused(30_000, 1, Reason.REVOKED))));
  }

  /** Adds a revoke at 20 s that covers grant 7 and reports epoch 1, and an effect at 21 s. */
  private static Story second(Story story, Scope scope, long position, int effectEpoch) {
    return story
        .instead(readBack(2))
        .add(new RevokeSent(at(20_000), 1, scope, 7, 3, 1))
        .add(new RevokeAccepted(at(20_005), 1, position, 1), receipt(1, 20_000, 20_020, 3, 3, NONE))
        .add(new Effect(at(21_000), 1, 0, 0, 7, 3, 1, effectEpoch));
  }

  private static Line read(long millis, int epoch) {
    return new ProbeRead(at(millis), "store", 7, 3, 1, epoch);
  }

  private static Line readBack(int epoch) {
    return new EpochRead(at(60_500), 7, 3, 1, epoch);
  }

  private static Line granted(long sent) {
    return new GrantAnswered(at(sent + 5), at(sent), 7, 3, 1, 0, GrantOutcome.GRANTED);
  }

  private static Line refused(long millis, int epoch, Reason reason) {
    return new Refused(at(millis), 0, 1, 0, 7, 3, 1, epoch, reason);
  }

  private static Line full(IdSet acknowledged, IdSet fenced, IdSet pending, String problem) {
    return new FullReceipt(at(60_000), 0, acknowledged, fenced, pending, problem, NONE, NONE);
  }

  private static Arguments tale(String name, String violations, UnaryOperator<Story> change) {
    return arguments(named(name, change), violations);
  }
}
