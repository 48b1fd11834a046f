package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;

import io.fenceline.client.Affected;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.ListDigest;
import io.fenceline.receipt.ListStatement;

/** An app to which some of the nation's patients, spread evenly, have given one grant each. */
record Breach(Nation nation, long among, long grants, FencelineClient client, Findings findings) {
  private static final String APP = "breached";

  Grant grant(long n) {
    return Grant.of(nation.target(n * (among / grants)).patient(), APP, "scope-" + n % 4);
  }

  long revoke() {
    findings.count("revokes_found", 1);
    return client.revoke(Targets.app(APP)).await().id();
  }

  /** Fetches the revoke's signed list, and returns how many pages that took. */
  int list(long receipt) {
    Affected list = Affected.ofReceipt(receipt);
    ListDigest digest = new ListDigest(ListDigest.Rows.NONE);
    int pages = 0;
    Affected.Page page = null;
    do {
      page = await(client.affected(list.withAfter(page == null ? null : page.next())));
      page.grants().forEach(digest::add);
      pages++;
    } while (page.next() != null);
    ListStatement signed = requireNonNull(page.proof()).unverified();
    findings.require(
        signed.isExact() && signed.rows().equals(digest.rows()) && signed.rows().grants() == grants,
        () -> "the list of " + grants + " grants came to " + digest.rows() + " for " + signed);
    return pages;
  }
}
