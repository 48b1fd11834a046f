package io.fenceline.checker;

import io.fenceline.checker.Line.Completed;
import io.fenceline.checker.Line.RevokeAccepted;
import io.fenceline.checker.Line.RevokeFailed;
import io.fenceline.checker.Line.RevokeSent;
import io.fenceline.checker.Line.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Every revoke request, by number and by what it covers. */
final class Revokes {
  private final Map<Integer, Revoke> byRequest = new LinkedHashMap<>();
  private final Map<Target, List<Revoke>> byTarget = new HashMap<>();
  private final Map<Integer, Epochs> epochsOfRevokedGrants = new HashMap<>();

  Revokes(History history) {
    for (var sent : history.all(RevokeSent.class)) {
      if (byRequest.put(sent.line().request(), new Revoke(sent.line(), sent.at())) != null) {
        throw new HistoryFiles.Unreadable("two revokes have the number " + sent.line().request());
      }
    }
    // Latest first, so that the first answer is the one that stays.
    for (var answer : history.all(RevokeAccepted.class).reversed()) {
      Revoke revoke = get(answer.line().request());
      revoke.accepted = answer.at();
      revoke.position = answer.line().position();
      revoke.epoch = answer.line().epoch();
    }
    for (var failure : history.all(RevokeFailed.class)) {
      Revoke revoke = get(failure.line().request());
      revoke.changedNothing = failure.line().nothingChanged() && !revoke.accepted.happened();
    }
    for (var receipt : history.all(Completed.class).reversed()) {
      Revoke revoke = get(receipt.line().request());
      revoke.completed = receipt.at();
      revoke.receipt = receipt.line();
      revoke.lastStale = history.clocks.printed(receipt.line().lastStaleAt());
      if (!revoke.accepted.happened()) {
        throw new HistoryFiles.Unreadable(revoke + " has a receipt but no line for its acceptance");
      }
    }
    NavigableMap<Long, History.Timed<Line.RollCall>> calls = new TreeMap<>();
    history.all(Line.RollCall.class).forEach(call -> calls.putIfAbsent(call.line().first(), call));
    for (Revoke revoke : all()) {
      var call = calls.floorEntry(revoke.position);
      if (call != null && revoke.position <= call.getValue().line().last()) {
        revoke.called = call.getValue().at();
        revoke.rollCall = call.getValue().line();
      }
      byTarget.computeIfAbsent(revoke.target(), _ -> new ArrayList<>(1)).add(revoke);
    }
  }

  /** In the order in which they were due. */
  Collection<Revoke> all() {
    return byRequest.values();
  }

  Revoke get(int request) {
    Revoke revoke = byRequest.get(request);
    if (revoke == null) {
      throw new HistoryFiles.Unreadable("revoke " + request + " was answered but never sent");
    }
    return revoke;
  }

  Epochs epochsOf(int grant, int patient, int app) {
    Epochs known = epochsOfRevokedGrants.get(grant);
    if (known != null) {
      return known;
    }
    List<Revoke> covering = new ArrayList<>(of(Scope.GRANT, grant));
    boolean revokedSingly = !covering.isEmpty();
    covering.addAll(of(Scope.PATIENT, patient));
    covering.addAll(of(Scope.APP, app));
    Epochs epochs = covering.isEmpty() ? Epochs.NEVER_REVOKED : new Epochs(covering);
    if (revokedSingly) {
      epochsOfRevokedGrants.put(grant, epochs);
    }
    return epochs;
  }

  private List<Revoke> of(Scope scope, int number) {
    return byTarget.getOrDefault(new Target(scope, number), List.of());
  }
}
