package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.Grant;
import io.fenceline.client.Recovered;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** After a restore, the console states nothing as fact that the missing history may hide. */
@Timeout(180)
class ConsoleRestoreIT extends OnOwnNodes {
  private static final String GAP = "restored from a backup";

  @Test
  void everyAnswerSaysBetweenWhichTimesNothingIsKnown() throws Exception {
    await(client.grant(Grant.of("kept", "steps", "labs")));
    await(client.grant(Grant.of("revoker", "steps", "labs")));
    client.revoke(Targets.patient("kept"), "first", "breach").await();
    Path backup = backUp("n1");
    await(client.grant(Grant.of("newcomer", "steps", "labs")));
    long lost = client.revoke(Targets.patient("revoker"), "second", "breach").await().id();
    restore(backup);
    cluster.log.startAll();
    awaitReady(NODES);
    assertThatThrownBy(() -> await(client.receipt(lost))).hasMessageContaining(GAP);
    client.revoke(Targets.patient("newcomer")).await();
    Target again = Targets.grant("revoker", "steps", "labs");
    await(client.grant(new Grant(again, await(client.lookUp(again)).epoch())));
    client.revoke(again).await();
    Browser browser = cluster.closing(new Browser());
    browser.signIn(config("n1"), cluster.files.profile().token());
    browser.shows("#cluster", "leader");

    browser.search(Map.of("patient", "newcomer"));
    browser.shows("#receipts", "newcomer");
    assertThat(browser.text("main")).doesNotContainIgnoringCase("never granted");
    browser.shows("#search-note", GAP, "between 20");
    assertThat(await(client.grantHistory(Targets.patient("newcomer"))).neverGranted()).isFalse();

    browser.search(Map.of("patient", "revoker"));
    browser.shows("#grants", "or a revoke that the restore lost");
    assertThat(browser.text("#grants")).containsSubsequence("a restore", "a revoke of this grant");

    browser.search(Map.of("id", "" + lost));
    browser.shows("#search-error", GAP);

    browser.search(Map.of("case", "breach"));
    browser.shows("#case .warn", "a restore may have lost");

    browser.search(Map.of("case", "breach", "until", "2020-01-01T00:00"));
    browser.shows("#case", "No revoke is of this case");
    assertThat(browser.text("main")).as("a time before the backup").doesNotContain(GAP);
  }

  @Test
  void eachStageOfARecoveryIsShownAsWhatItIs() throws Exception {
    await(client.grant(Grant.of("kept", "steps", "labs")));
    await(client.grant(Grant.of("revoker", "steps", "labs")));
    recover(backUp("n1"));
    cluster.log.startAll();
    awaitReady(NODES);
    long id = await(client.openRecovery()).orElseThrow().recovery().id();
    assertThat(await(client.holds(0, "recovery-" + id)).recovery()).isNotNull();
    assertThatThrownBy(() -> await(client.lift(id, ""))).hasMessageContaining("recover confirm");

    Browser browser = cluster.closing(new Browser());
    browser.signIn(config("n1"), cluster.files.profile().token());
    browser.shows("header", "A recovery is unfinished, and holds 2 grants");
    browser.shows("#recovery", "holds 2 unconfirmed grants");
    browser.search(Map.of("patient", "revoker"));
    browser.shows("#grants", "may have been revoked in the recovery's gap");
    browser.shows("#receipts", "2 recovered grants");
    browser.shows("#search-note", "recovered after it lost its majority");
    browser.screenshot("console-recovery");
    browser.click("#recovery button");
    Browser.soon(() -> assertThat(browser.receiptPage()).contains("No lift closes this hold"));
    browser.find("#close").click();

    client.revoke(Targets.patient("revoker"), "again", "recovery-" + id).await();
    browser.shows("#grants", "from the recovery's gap, which was repeated");
    var kept = new Recovered.Standing("kept", "steps", "labs", Instant.EPOCH, null);
    await(client.confirm(List.of(kept), Instant.now().minusSeconds(1), false));
    browser.search(Map.of("case", "recovery-" + id));
    browser.shows("#receipts", "1 grant confirmed");
    browser.shows("#holds", "No access is on hold");

    client.revoke(Targets.patient("kept")).await();
    browser.search(Map.of("patient", "kept"));
    browser.shows("#grants", "a revoke of the whole patient");
    assertThat(browser.text("#grants")).as("a grant that was confirmed").doesNotContain("gap");
  }
}
