package io.fenceline.api.endpoint;

import io.fenceline.api.Token;
import io.fenceline.client.AcceptedBy;
import io.fenceline.client.Hold;
import io.fenceline.client.ListedGrant;
import io.fenceline.history.Page;
import io.fenceline.receipt.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search's page, in the form of {@code Search.Page} in the Java client. */
record Found(
    List<Receipt> receipts,
    @Nullable Long next,
    @Nullable List<ListedGrant> grants,
    @Nullable List<Long> unaffectedBy,
    @Nullable List<Long> perhapsUnaffectedBy,
    @Nullable List<Hold.Closed> closed,
    @Nullable List<AcceptedBy> acceptedBy) {
  Found(Page page) {
    this(page.receipts(), page.next(), null, null, null, null, null);
  }

  Found with(List<Hold.Closed> since) {
    return new Found(
        receipts,
        next,
        grants,
        unaffectedBy,
        perhapsUnaffectedBy,
        since.isEmpty() ? null : since,
        acceptedBy);
  }

  Found shownTo(Token token) {
    List<Receipt> shown = receipts.stream().map(one -> Confinement.shown(token, one)).toList();
    return new Found(shown, next, grants, unaffectedBy, perhapsUnaffectedBy, closed, acceptedBy);
  }
}
