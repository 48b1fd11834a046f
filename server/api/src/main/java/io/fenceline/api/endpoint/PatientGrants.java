package io.fenceline.api.endpoint;

import io.fenceline.base.Texts;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.StillLive;
import io.fenceline.history.Endings;
import io.fenceline.history.History;
import io.fenceline.history.Page;
import io.fenceline.history.Query;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions about one patient from the ledger and the history together. Its methods block.
 *
 * @param listing all of the patient's grants, as of an event that the history holds
 */
record PatientGrants(History receipts, String patient, Answer listing) {
  /** A search's page, in the form of {@code Search.Page} in the Java client. */
  record Found(
      List<Receipt> receipts,
      @Nullable Long next,
      List<ListedGrant> grants,
      @Nullable List<Long> unaffectedBy) {}

  /**
   * Of the grants to one app, or to all if that is empty. A spelling with live grants is named
   * before {@code other}.
   */
  GrantHistory history(String app, @Nullable StillLive other) {
    return history(new Target(patient, app, ""), other);
  }

  /**
   * With an app, this keeps every revoke of that whole app, since callers ask it whether a consent
   * that comes late has been overtaken.
   */
  Found search(Query query) {
    Target asked = query.target();
    boolean anyApp = asked.app().isEmpty();
    Page page =
        receipts.search(
            anyApp ? query.withAppsOf(listing.getListedList()) : query, listing.getPosition());
    List<Long> unaffectedBy = unaffectedBy(page.receipts(), asked);
    Target everyScope = new Target(patient, asked.app(), "");
    return new Found(
        page.receipts().stream().filter(r -> !anyApp || !unaffectedBy.contains(r.id())).toList(),
        page.next(),
        GrantEndpoints.listed(patient, listing).stream()
            .filter(grant -> covers(everyScope, grant.target()))
            .toList(),
        anyApp ? null : unaffectedBy);
  }

  private List<Long> unaffectedBy(List<Receipt> page, Target asked) {
    List<Long> ids =
        new ArrayList<>(
            page.stream()
                .filter(r -> r.target().patient().isEmpty() && r.action().revokes())
                .map(Receipt::id)
                .toList());
    if (!ids.isEmpty()) {
      GrantHistory history = history(asked, null);
      Long omitted = history.omittedThrough();
      Set<Long> named = named(history.grants());
      ids.removeIf(id -> named.contains(id) || (omitted != null && id <= omitted));
    }
    return ids;
  }

  private GrantHistory history(Target asked, @Nullable StillLive other) {
    Endings endings = receipts.endings(patient, listing, Ledger.EPOCHS_SKIPPED_BY_RESTORE);
    List<ListedGrant> listed = GrantEndpoints.listed(patient, listing);
    List<GrantHistory.Entry> grants = new ArrayList<>();
    for (int i = 0; i < listed.size(); i++) {
      ListedGrant grant = listed.get(i);
      Endings.OfGrant ended = endings.grants().get(i);
      if (covers(asked, grant.target())) {
        grants.add(
            new GrantHistory.Entry(
                grant.target(),
                grant.epoch(),
                grant.live(),
                grant.ends(),
                ended.certain(),
                ended.perhaps(),
                ended.restores(),
                grant.hold()));
      }
    }
    Set<Long> named = named(grants);
    List<HistoryGap> restores = RestoreEndpoints.gaps(listing);
    return new GrantHistory(
        grants.isEmpty() && restores.isEmpty(),
        grants,
        endings.receipts().stream().filter(receipt -> named.contains(receipt.id())).toList(),
        grants.isEmpty() ? null : endings.omittedThrough(),
        RevokeReplies.stillLive(listing).stream().findAny().orElse(other),
        restores.isEmpty() ? null : restores);
  }

  private static Set<Long> named(List<GrantHistory.Entry> grants) {
    Set<Long> ids = new HashSet<>();
    for (GrantHistory.Entry grant : grants) {
      ids.addAll(grant.endedBy());
      ids.addAll(grant.perhapsEndedBy());
    }
    return ids;
  }

  private static boolean covers(Target asked, Target grant) {
    return (asked.app().isEmpty() || Texts.canonical(asked.app()).equals(grant.app()))
        && (asked.scope().isEmpty() || Texts.canonicalScope(asked.scope()).equals(grant.scope()));
  }
}
