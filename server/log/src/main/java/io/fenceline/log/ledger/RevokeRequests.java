package io.fenceline.log.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import io.fenceline.log.ledger.IdempotencyKeys.HashedKey;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.KeyRow;
import io.fenceline.protocol.pb.RevokeGroup;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies single revokes that share an entry. Each gets the answer that it would get alone, with
 * the repeats of earlier entries' keys taken first.
 */
record RevokeGroups(IdempotencyKeys keys, Revokes revokes) {
  /**
   * Adds each revoke's outcome to the answer.
   *
   * @param first the position of the first that is new
   * @return those that are new
   */
  List<RevokedItem> revoke(
      RevokeGroup group, ReadAhead ahead, long first, long acceptedMicros, Answer.Builder answer) {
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
        outcomes[i] = again(key, earlier, revokes.preview(List.of(target)).getFirst().getEnded());
      } else if (key == null || !usedHere.containsKey(key.hash())) {
        fresh.add(i);
        targets.add(target);
        if (key != null) {
          usedHere.put(key.hash(), null);
        }
      }
    }
    List<RevokedItem> items = revokes.revoke(targets, ahead.only(fresh), acceptedMicros);
    for (int n = 0; n < fresh.size(); n++) {
      KeyRow.Builder row =
          KeyRow.newBuilder()
              .setFirstPosition(first + n)
              .setTally(Revokes.tally(items.subList(n, n + 1)));
      outcomes[fresh.get(n)] =
          Answer.newBuilder().setFirstPosition(first + n).setTally(row.getTally()).build();
      HashedKey key = keyOf[fresh.get(n)];
      if (key != null) {
        usedHere.put(key.hash(), keys.remember(key, row));
      }
    }
    for (int i = 0; i < count; i++) {
      Answer outcome = outcomes[i];
      if (outcome == null) {
        HashedKey key = requireNonNull(keyOf[i]);
        outcome = again(key, requireNonNull(usedHere.get(key.hash())), 0);
      }
      answer.addEach(outcome);
    }
    return items;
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
