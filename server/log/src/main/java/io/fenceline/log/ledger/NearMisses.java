package io.fenceline.log.ledger;

import io.fenceline.base.PatientIds;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.StillLive;
import io.fenceline.protocol.pb.Tally;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live grants that a target was probably meant to cover: the same under the patient's
 * other spelling, and the patient's grants to the same app in a scope that shares a word. If the
 * target was never granted, every scope counts. It changes nothing, and names no other app, since a
 * caller who may revoke need not be allowed to list.
 *
 * <p>One instance serves one request. It stops looking once it has read or found its share, and the
 * answer then says so.
 *
 * <p>Only a leader runs this, so it first runs just after a failover. That is why it uses no
 * streams: linking them held up the new leader's first answers.
 */
final class NearMisses {
  private final Rows rows;
  private final Epochs epochs;

  /** A thousand ordinary rows, which take as long as applying the largest batch. */
  private int loadLeft = 1_000 * RequestCosts.OF_AN_ITEM;

  private int bytesLeft = 512 << 10;
  private boolean hasSkipped;

  NearMisses(Rows rows, Epochs epochs) {
    this.rows = rows;
    this.epochs = epochs;
  }

  /**
   * Looks first beside the targets that were never granted, and last beside those that ended some.
   *
   * @param read the row of each target's patient, if it has been read already
   */
  void addTo(Answer.Builder answer, List<Target> targets, IntFunction<@Nullable Patient> read) {
    Tally tally = answer.getTally();
    BitSet neverGranted = BitSet.valueOf(tally.getNeverGranted().toByteArray());
    BitSet missed = BitSet.valueOf(tally.getEndedNothing().toByteArray());
    missed.or(neverGranted);
    BitSet hit = (BitSet) missed.clone();
    hit.flip(0, targets.size());
    missed.andNot(neverGranted);
    List<StillLive> found = new ArrayList<>();
    lookBeside(targets, neverGranted, true, read, found);
    lookBeside(targets, missed, false, read, found);
    lookBeside(targets, hit, false, read, found);
    if (found.size() > 1) {
      found.sort(Comparator.comparingInt(StillLive::getIndex));
    }
    answer.addAllStillLive(found).setStillLiveIncomplete(hasSkipped);
  }

  private void lookBeside(
      List<Target> targets,
      BitSet wanted,
      boolean anyScope,
      IntFunction<@Nullable Patient> read,
      List<StillLive> found) {
    for (int i = wanted.nextSetBit(0); i >= 0; i = wanted.nextSetBit(i + 1)) {
      if (loadLeft <= 0 || bytesLeft <= 0) {
        hasSkipped = true;
        return;
      }
      Target target = targets.get(i);
      String other = PatientIds.otherSpelling(target.getPatient()).orElse(null);
      if (other != null && !rows.spellings().mayHaveRow(other)) {
        other = null;
      }
      if (!target.getScope().isEmpty()) {
        Patient own = read.apply(i);
        lookAtScopes(i, target, own == null ? row(target.getPatient()) : own, anyScope, found);
        if (other != null) {
          lookAtScopes(i, target, row(other), anyScope, found);
        }
      } else if (other != null) {
        int live = liveUnder(row(other), target).size();
        if (live > 0) {
          add(i, target.toBuilder().setPatient(other).build(), live, found);
        }
      }
    }
  }

  private void lookAtScopes(
      int index, Target target, Patient patient, boolean anyScope, List<StillLive> found) {
    List<GrantRow> grants = liveUnder(patient, target);
    if (grants.isEmpty()) {
      return;
    }
    Set<String> words = words(target.getScope());
    for (GrantRow grant : grants) {
      Target live =
          target.toBuilder().setPatient(patient.name()).setScope(grant.getScope()).build();
      if (!live.equals(target)
          && (anyScope || !Collections.disjoint(words, words(grant.getScope())))) {
        add(index, live, 1, found);
      }
    }
  }

  private void add(int index, Target target, int grants, List<StillLive> found) {
    StillLive live =
        StillLive.newBuilder().setIndex(index).setTarget(target).setGrants(grants).build();
    bytesLeft -= live.getSerializedSize();
    if (bytesLeft > 0) {
      found.add(live);
    } else {
      hasSkipped = true;
    }
  }

  private static Set<String> words(String scope) {
    return new HashSet<>(Arrays.asList(scope.split(" ", -1)));
  }

  private Patient row(String name) {
    Patient patient = new Patient(name);
    patient.read(rows);
    return patient;
  }

  /** A patient's live grants to the target's app in any scope, or to all if it names none. */
  private List<GrantRow> liveUnder(Patient patient, Target target) {
    loadLeft -= Math.max(RequestCosts.OF_AN_ITEM, patient.load());
    List<GrantRow> live = new ArrayList<>();
    for (int place : patient.findInAnyScope(target, epochs.apps().named(target.getApp()))) {
      if (epochs.isLive(patient.get(place))) {
        live.add(patient.get(place));
      }
    }
    return live;
  }
}
