package io.fenceline.log.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import io.fenceline.log.ledger.IdempotencyKeys.HashedKey;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Bar;
import io.fenceline.protocol.pb.KeyRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeGroup;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Tally;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies requests to revoke, each at most once for its idempotency key.
 *
 * @param revoked is told of the new revokes of each request that has any
 */
record RevokeRequests(
    IdempotencyKeys keys,
    Revokes revokes,
    RecentRevokes recent,
    OpenHolds holds,
    Consumer<Revoked.Builder> revoked) {
  /** The key stays unused. */
  private static final Rejection ENDS_ANOTHER =
      Requests.rejection(
          Rejection.Kind.KIND_ENDS_ANOTHER,
          "nothing was revoked, since this would end a live grant that 'only' does not allow");

  /**
   * A single revoke or a batch, with one key for the whole.
   *
   * @param answered whether anyone waits for the answer
   */
  void apply(
      RevokeRequest request,
      ReadAhead ahead,
      Moment accepted,
      Answer.Builder answer,
      boolean answered)
      throws Rejected {
    List<Target> targets = request.getTargetsList();
    HashedKey unused = ahead.unusedKey(0, keys);
    HashedKey key = unused != null ? unused : HashedKey.of(request.getRequester(), request);
    KeyRow earlier = key == null || unused != null ? null : keys.earlier(key);
    if (key != null && earlier != null) {
      answer.mergeFrom(repeated(key.requireOwn(earlier)).build());
      if (answered) {
        answer.addAllLive(revokes.liveUnder(targets));
        revokes.nearMisses().addTo(answer, targets, ahead::patient);
      }
      return;
    }
    if (endsAnother(request)) {
      answer.setRejection(ENDS_ANOTHER);
      return;
    }
    Revoked.Builder event = next(request.getRequester(), request.getRequested(), accepted);
    Bar bar = request.getBar();
    event
        .setCaseReference(request.getCaseReference())
        .setBar(request.hasBar())
        .setReason(bar.getReason());
    // Nothing is live under an open bar, so its repeat has nothing to revoke.
    if (bar.getUnlessOpen()
        && holds.answersWithTwin(
            HoldRequests.opened(event, 0, targets.getFirst(), bar.getRank()),
            holds.ofApps(),
            answer)) {
      return;
    }
    if (bar.getConfined()) {
      AppShares.requireRoomForHolds(revokes.epochs().head(), targets, _ -> holds.ofApps());
    }
    holds.requireRoomForApps(request.hasBar() ? targets.size() : 0);
    KeyRow.Builder outcome = KeyRow.newBuilder().setFirstPosition(event.getFirst());

    List<RevokedItem> items = revokes.revoke(targets, ahead, accepted.getLatestMicros());
    event.addAllItems(items);
    answer.setTally(outcome.setTally(Revokes.tally(items)).getTally());
    if (answered) {
      revokes.nearMisses().addTo(answer, targets, ahead::patient);
    }

    if (key != null) {
      keys.remember(key, outcome);
    }
    answer.setFirstPosition(event.getFirst());
    if (request.hasBar()) {
      for (int i = 0; i < targets.size(); i++) {
        holds.openOfApp(HoldRequests.opened(event, i, targets.get(i), bar.getRank()));
      }
    }
    revoked.accept(event);
  }

  boolean isRepeat(RevokeRequest request) {
    HashedKey key = HashedKey.of(request.getRequester(), request);
    return key != null && keys.earlier(key) != null;
  }

  /**
   * Answers a repeat whose patients' rows have since grown past what one request may touch. It only
   * reads them, and so may go through twice as much. It counts live grants as far as that allows.
   */
  void repeatCostly(
      RevokeRequest request, RequestCosts costs, Answer.Builder answer, boolean answered) {
    HashedKey key = requireNonNull(HashedKey.of(request.getRequester(), request));
    try {
      answer.mergeFrom(repeated(key.requireOwn(requireNonNull(keys.earlier(key)))).build());
    } catch (Rejected e) {
      answer.setRejection(e.rejection());
      return;
    }
    if (answered) {
      List<Target> counted = request.getTargetsList();
      while (RequestCosts.excess(costs.of(revoking(counted), Map.of()) / 2) != null) {
        counted = counted.subList(0, counted.size() / 2);
      }
      answer.addAllLive(revokes.liveUnder(counted)).setStillLiveIncomplete(true);
    }
  }

  static Request revoking(List<Target> targets) {
    return Request.newBuilder()
        .setRevoke(RevokeRequest.newBuilder().addAllTargets(targets))
        .build();
  }

  /** Revokes that the log makes by itself, and so have no key. */
  void apply(
      List<Target> targets, ReadAhead ahead, String requester, Moment requested, Moment accepted) {
    revoked.accept(
        next(requester, requested, accepted)
            .addAllItems(revokes.revoke(targets, ahead, accepted.getLatestMicros())));
  }

  /**
   * Single revokes that share an entry. Each gets the answer that it would get alone, with the
   * repeats of earlier entries' keys taken first.
   */
  void apply(
      RevokeGroup group,
      ReadAhead ahead,
      Moment accepted,
      Answer.Builder answer,
      boolean answered) {
    Revoked.Builder event = next(group.getRequester(), group.getRequested(), accepted);
    long first = event.getFirst();
    int count = group.getRevokesCount();
    @Nullable HashedKey[] keyOf = new HashedKey[count];
    @Nullable Answer[] outcomes = new Answer[count];
    Map<HashCode, @Nullable KeyRow> usedHere = HashMap.newHashMap(count);
    List<Integer> fresh = new ArrayList<>(count);
    List<Target> targets = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      Target target = group.getRevokes(i).getTargets(0);
      HashedKey unused = ahead.unusedKey(i, keys);
      HashedKey key =
          unused != null ? unused : HashedKey.of(group.getRequester(), group.getRevokes(i));
      keyOf[i] = key;
      KeyRow earlier = key == null || unused != null ? null : keys.earlier(key);
      if (key != null && earlier != null) {
        outcomes[i] = again(key, earlier, revokes.liveUnder(List.of(target)).getFirst());
      } else if (key == null || !usedHere.containsKey(key.hash())) {
        if (endsAnother(group.getRevokes(i))) {
          outcomes[i] = Answer.newBuilder().setRejection(ENDS_ANOTHER).build();
          continue;
        }
        fresh.add(i);
        targets.add(target);
        if (key != null) {
          usedHere.put(key.hash(), null);
        }
      }
    }
    List<RevokedItem> items =
        revokes.revoke(targets, ahead.only(fresh), accepted.getLatestMicros());
    for (int n = 0; n < fresh.size(); n++) {
      Tally tally = Revokes.tallyOfOne(items.get(n));
      KeyRow.Builder row = KeyRow.newBuilder().setFirstPosition(first + n).setTally(tally);
      if (answered) {
        outcomes[fresh.get(n)] =
            Answer.newBuilder().setFirstPosition(first + n).setTally(tally).build();
      }
      HashedKey key = keyOf[fresh.get(n)];
      if (key != null) {
        usedHere.put(key.hash(), keys.remember(key, row));
      }
    }
    NearMisses nearMisses = revokes.nearMisses();
    for (int i = 0; answered && i < count; i++) {
      Answer outcome = outcomes[i];
      if (outcome == null) {
        HashedKey key = requireNonNull(keyOf[i]);
        outcome = again(key, requireNonNull(usedHere.get(key.hash())), 0);
      }
      int item = i;
      Answer.Builder remarked = outcome.toBuilder();
      if (!outcome.hasRejection()) {
        nearMisses.addTo(remarked, group.getRevokes(i).getTargetsList(), _ -> ahead.patient(item));
      }
      answer.addEach(remarked);
    }
    if (!items.isEmpty()) {
      revoked.accept(event.addAllItems(items));
    }
  }

  private boolean endsAnother(RevokeRequest request) {
    return !request.getOnlyTicket().isEmpty()
        && !revokes.endOnly(request.getOnlyTicket(), request.getTargetsList());
  }

  Revoked.Builder next(String requester, Moment requested, Moment accepted) {
    return Revoked.newBuilder()
        .setFirst(recent.position() + 1)
        .setRequester(requester)
        .setRequested(requested)
        .setAccepted(accepted);
  }

  static Answer.Builder repeated(KeyRow earlier) {
    return Answer.newBuilder()
        .setFirstPosition(earlier.getFirstPosition())
        .setRepeated(true)
        .setTally(earlier.getTally());
  }

  private static Answer again(HashedKey key, KeyRow earlier, int liveNow) {
    try {
      return repeated(key.requireOwn(earlier)).addLive(liveNow).build();
    } catch (Rejected e) {
      return Answer.newBuilder().setRejection(e.rejection()).build();
    }
  }
}
