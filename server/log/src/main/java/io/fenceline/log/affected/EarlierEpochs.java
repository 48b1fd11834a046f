package io.fenceline.log.affected;

import io.fenceline.base.Texts;
import io.fenceline.history.History;
import io.fenceline.history.Query;
import io.fenceline.log.ledger.GrantSampler.Grant;
import io.fenceline.log.ledger.GrantSampler.Sample;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.EpochRecord;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of the grants that a receipt covers were live just before it.
 *
 * <p>Each revoke that covers a grant adds one to its epoch, and its row keeps the epochs in which
 * it was granted. So its epoch before the receipt is its present one, less the revokes since, and
 * it was live then exactly if it was granted in that epoch. Nothing can be granted in it later: a
 * revoke has closed it, and a hold refuses grants until it is lifted.
 *
 * <p>The ledger's counts bound the revokes since. For most grants every epoch within those bounds
 * gives the same answer, and only the others need their patient's history.
 */
final class EarlierEpochs {
  private static final int MOST_EPOCHS_TRIED = 16;

  private enum Live {
    NO,
    PERHAPS,
    YES
  }

  private final History history;
  private final Revoke receipt;
  private final long restored;

  /** If it names a whole app: the revokes of that app as a whole, from it up to {@link #known}. */
  private final TreeSet<Long> ofApp = new TreeSet<>();

  private long known;

  EarlierEpochs(History history, Revoke receipt) {
    this.history = history;
    this.receipt = receipt;
    restored = (long) history.restoresAfter(receipt.id()) * Ledger.EPOCHS_SKIPPED_BY_RESTORE;
    known = receipt.id() - 1;
  }

  /** Takes the grants of one patient that the receipt covers. */
  List<AffectedGrant> rowsOf(Sample sample) {
    List<AffectedGrant> rows = new ArrayList<>(sample.grants().size());
    Map<Target, Integer> since = null;
    for (Grant grant : sample.grants()) {
      String app = Texts.canonical(grant.app());
      String scope = grant.row().getScope();
      Live live = byBounds(grant, sample);
      if (live == null) {
        since = since == null ? revokesSince(sample) : since;
        int revokes =
            since.getOrDefault(new Target(sample.patient(), app, scope), 0)
                + since.getOrDefault(new Target(sample.patient(), app, ""), 0)
                + since.getOrDefault(new Target(sample.patient(), "", ""), 0)
                + since.getOrDefault(new Target("", app, ""), 0);
        live = in(grant.record(), grant.epoch() - restored - revokes);
      }
      if (live != Live.NO) {
        rows.add(
            new AffectedGrant(receipt.id(), sample.patient(), app, scope, live == Live.PERHAPS));
      }
    }
    return rows;
  }

  private @Nullable Live byBounds(Grant grant, Sample sample) {
    // Release 0.1.0 recorded no epochs, and its revokes covered only their own spelling.
    if (receipt.ended() == null) {
      return Live.PERHAPS;
    }
    long highest = grant.epoch() - restored;
    long lowest = highest - grant.ownRevokes();
    if (receipt.target().patient().isEmpty()) {
      int since = appRevokesUpTo(sample);
      highest -= since;
      lowest -= since;
    } else {
      highest -= receipt.action().revokes() ? 1 : 0;
      lowest -= grant.appRevokes();
    }
    if (highest - lowest >= MOST_EPOCHS_TRIED) {
      return null;
    }
    EpochRecord record = grant.record();
    Live live = in(record, highest);
    for (long epoch = lowest; epoch < highest; epoch++) {
      if (in(record, epoch) != live) {
        return null;
      }
    }
    return live;
  }

  private static Live in(EpochRecord record, long epoch) {
    for (int i = 0; i < record.getGrantedCount(); i += 2) {
      if (record.getGranted(i) <= epoch && epoch <= record.getGranted(i + 1)) {
        return Live.YES;
      }
    }
    boolean unrecorded = record.getUnrecordedFrom() <= epoch && epoch < record.getUnrecordedUntil();
    return unrecorded ? Live.PERHAPS : Live.NO;
  }

  private int appRevokesUpTo(Sample sample) {
    if (known < sample.position()) {
      Target app = canonical(receipt.target());
      search(
          "",
          Set.of(app.app()),
          known,
          sample,
          revoke -> {
            if (canonical(revoke.target()).equals(app)) {
              ofApp.add(revoke.id());
            }
          });
      known = sample.position();
    }
    return ofApp.headSet(sample.position(), true).size();
  }

  private Map<Target, Integer> revokesSince(Sample sample) {
    Set<String> apps =
        sample.grants().stream()
            .filter(grant -> grant.appRevokes() > 0)
            .map(grant -> Texts.canonical(grant.app()))
            .collect(Collectors.toSet());
    Map<Target, Integer> counts = new HashMap<>();
    search(
        sample.patient(),
        apps,
        receipt.id() - 1,
        sample,
        revoke -> counts.merge(canonical(revoke.target()), 1, Integer::sum));
    return counts;
  }

  private void search(
      String patient, Set<String> wholeApps, long after, Sample upTo, Consumer<Revoke> found) {
    if (history.position() < upTo.position()) {
      Samples.await(history.held(upTo.event()));
    }
    Target target = new Target(patient, "", "");
    for (Long from = after; from != null; ) {
      Query query =
          new Query(target, null, null, null, from, Query.MAX_LIMIT, wholeApps, false, null);
      from = history.revokes(query, upTo.position(), found);
    }
  }

  static Target canonical(Target target) {
    return new Target(
        Texts.canonical(target.patient()),
        Texts.canonical(target.app()),
        Texts.canonicalScope(target.scope()));
  }
}
