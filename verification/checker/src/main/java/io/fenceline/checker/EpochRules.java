package io.fenceline.checker;

import static io.fenceline.checker.Findings.Violation.LOST_EPOCHS;

import io.fenceline.checker.Line.EpochRead;
import io.fenceline.checker.Line.GrantAnswered;
import io.fenceline.checker.Line.GrantOutcome;
import io.fenceline.checker.Line.Scope;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** No accepted epoch is lost or reversed, and no request counts twice. */
record EpochRules(History history, Revokes revokes, Findings findings) {
  void judge() {
    List<Revoke> accepted =
        revokes.all().stream()
            .filter(revoke -> revoke.accepted.happened())
            .sorted(Comparator.comparingLong(revoke -> revoke.position))
            .toList();
    judgeOrder(accepted);
    accepted.stream()
        .map(revoke -> revoke.request)
        .filter(request -> request.scope() == Scope.GRANT)
        .map(request -> revokes.epochsOf(request.grant(), request.patient(), request.app()))
        .distinct()
        .forEach(this::judgeStatedEpochs);
    judgeGrants();
    Set<Revoke> readBack = judgeReads();
    long unread = accepted.stream().filter(revoke -> !readBack.contains(revoke)).count();
    if (unread > 0) {
      findings.voidReasons.add("the epochs of " + unread + " accepted revokes were not read back");
    }
  }

  /** No position is given twice, and a revoke sent after another's acceptance comes after it. */
  private void judgeOrder(List<Revoke> accepted) {
    int latestDue = 0;
    for (int i = 1; i < accepted.size(); i++) {
      Revoke revoke = accepted.get(i);
      Revoke previous = accepted.get(i - 1);
      Revoke ahead = accepted.get(latestDue);
      if (revoke.position == previous.position) {
        findings.add(LOST_EPOCHS, () -> revoke + " has the position of " + previous);
      } else if (ahead.due.surelyAfter(revoke.accepted)) {
        findings.add(LOST_EPOCHS, () -> ahead + " was sent after " + revoke + " yet precedes it");
      }
      latestDue = revoke.due.micros() > ahead.due.micros() ? i : latestDue;
    }
  }

  private void judgeStatedEpochs(Epochs epochs) {
    for (int i = 0; i < epochs.accepted.size(); i++) {
      Revoke revoke = epochs.accepted.get(i);
      int least = epochs.leastBefore(i) + 1;
      int most = i + 1 + epochs.unknownOutcomes();
      if (revoke.request.scope() == Scope.GRANT && (revoke.epoch < least || revoke.epoch > most)) {
        findings.add(
            LOST_EPOCHS,
            () -> "%s gave epoch %d, not %d to %d".formatted(revoke, revoke.epoch, least, most));
      }
    }
  }

  private void judgeGrants() {
    for (var timed : history.all(GrantAnswered.class)) {
      GrantAnswered answer = timed.line();
      if (answer.outcome() != GrantOutcome.UNKNOWN) {
        Epochs epochs = revokes.epochsOf(answer.grant(), answer.patient(), answer.app());
        Stamp sent = timed.at().plus(answer.sentAt() - answer.at());
        judgeSeen(epochs, answer.grant(), answer.epoch(), sent, timed.at());
      }
    }
  }

  /** Returns the revokes whose effect was looked for after their acceptance. */
  private Set<Revoke> judgeReads() {
    Set<Revoke> readBack = new HashSet<>();
    for (var timed : history.all(EpochRead.class)) {
      EpochRead read = timed.line();
      Epochs epochs = revokes.epochsOf(read.grant(), read.patient(), read.app());
      judgeSeen(epochs, read.grant(), read.epoch(), timed.at(), Stamp.NEVER);
      epochs.accepted.stream()
          .filter(r -> timed.at().surelyAfter(r.accepted))
          .forEach(readBack::add);
    }
    return readBack;
  }

  private void judgeSeen(Epochs epochs, int grant, int epoch, Stamp asked, Stamp answered) {
    boolean tooLow = epochs.surelyEnded(epoch, asked);
    if (tooLow || !epochs.possiblyEnded(epoch - 1, answered)) {
      String fault = tooLow ? "an accepted revoke had ended it" : "too few revokes had been sent";
      findings.add(
          LOST_EPOCHS,
          () ->
              "at %s the log had grant %d in epoch %d, though %s"
                  .formatted(history.when(asked), grant, epoch, fault));
    }
  }
}
