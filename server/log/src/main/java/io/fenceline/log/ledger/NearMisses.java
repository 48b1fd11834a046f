package io.fenceline.log.ledger;

import com.google.common.base.Splitter;
import io.fenceline.base.PatientIds;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.StillLive;
import io.fenceline.protocol.pb.Tally;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the live grants that a target was probably meant to cover: the same under the patient's
 * other spelling, and the patient's grants to the same app in a scope that shares a word. If the
 * target was never granted, every scope counts. It changes nothing, and names no other app, since a
 * caller who may revoke need not be allowed to list.
 *
 * <p>One instance serves one request. It stops looking once it has read or found its share.
 */
final class NearMisses {
  private static final Splitter WORDS = Splitter.on(' ');

  private final Rows rows;
  private final Epochs epochs;

  /** A thousand ordinary rows, which take as long as applying the largest batch. */
  private int loadLeft = 1_000 * RequestCosts.OF_AN_ITEM;

  private int bytesLeft = 512 << 10;

  NearMisses(Rows rows, Epochs epochs) {
    this.rows = rows;
    this.epochs = epochs;
  }

  /** Only for the targets that ended nothing, so that a revoke that hits costs no further read. */
  List<StillLive> ofMissed(List<Target> targets, Tally tally) {
    if (tally.getEndedNothing().isEmpty()) {
      return List.of();
    }
    return find(targets, BitSet.valueOf(tally.getEndedNothing().toByteArray()), tally);
  }

  List<StillLive> ofAll(List<Target> targets, Tally tally) {
    BitSet all = new BitSet();
    all.set(0, targets.size());
    return find(targets, all, tally);
  }

  private List<StillLive> find(List<Target> targets, BitSet wanted, Tally tally) {
    BitSet neverGranted = BitSet.valueOf(tally.getNeverGranted().toByteArray());
    PrimitiveIterator.OfInt likeliestFirst =
        IntStream.concat(
                wanted.stream().filter(neverGranted::get),
                wanted.stream().filter(i -> !neverGranted.get(i)))
            .iterator();
    List<StillLive> found = new ArrayList<>();
    while (likeliestFirst.hasNext() && loadLeft > 0 && bytesLeft > 0) {
      int i = likeliestFirst.nextInt();
      for (StillLive.Builder near : near(targets.get(i), neverGranted.get(i))) {
        StillLive live = near.setIndex(i).build();
        bytesLeft -= live.getSerializedSize();
        if (bytesLeft > 0) {
          found.add(live);
        }
      }
    }
    found.sort(Comparator.comparingInt(StillLive::getIndex));
    return found;
  }

  private List<StillLive.Builder> near(Target target, boolean anyScope) {
    Optional<Target> other =
        PatientIds.otherSpelling(target.getPatient())
            .map(id -> target.toBuilder().setPatient(id).build());
    List<StillLive.Builder> near = new ArrayList<>();
    if (target.getScope().isEmpty()) {
      int live = other.map(wider -> liveUnder(wider).size()).orElse(0);
      if (live > 0) {
        near.add(StillLive.newBuilder().setTarget(other.orElseThrow()).setGrants(live));
      }
      return near;
    }
    Set<String> words = new HashSet<>(WORDS.splitToList(target.getScope()));
    for (Target spelling : other.map(it -> List.of(target, it)).orElse(List.of(target))) {
      for (GrantRow grant : liveUnder(spelling.toBuilder().clearScope().build())) {
        Target live = spelling.toBuilder().setScope(grant.getScope()).build();
        if (!live.equals(target)
            && (anyScope || WORDS.splitToStream(grant.getScope()).anyMatch(words::contains))) {
          near.add(StillLive.newBuilder().setTarget(live).setGrants(1));
        }
      }
    }
    return near;
  }

  private List<GrantRow> liveUnder(Target target) {
    Patient patient = new Patient(target.getPatient());
    patient.read(rows);
    loadLeft -= Math.max(RequestCosts.OF_AN_ITEM, patient.load());
    return epochs.find(patient, target).stream().map(patient::get).filter(epochs::isLive).toList();
  }
}
