package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchIT extends OnSite {
  private static final String WATCH = "watch --dir partner --cursor-file partner.cursor";

  @Test
  void aPartnerFollowsItsAppThroughTheLeadersDeathAndItsOwn() throws Exception {
    site.ok("token issue partner --role audit,revoke --app ward --out partner");
    assertThat(site.run(0, "token list")).containsPattern("partner .* valid +ward");
    for (String patient : List.of("ada", "bea", "cy")) {
      client.grant(Grant.of(patient, "ward", "labs")).join();
    }
    client.grant(Grant.of("dot", "diary", "labs")).join();
    assertThat(site.run(1, "revoke --dir partner --patient dot")).contains("confined to 'ward'");
    Child follower = site.fenceline("follower", WATCH + " --follow");

    site.ok("revoke --dir partner --patient ada --app ward");
    follower.awaitOutput("1 revoke patient 'ada' app 'ward'");
    site.kill(List.of(Site.leader(client)));
    client.revoke(Targets.patient("dot")).await();
    client.revoke(Targets.patient("bea")).await();
    follower.awaitOutput("3 revoke patient 'bea' app 'ward'");
    follower.awaitOutput("complete through 3");
    follower.close();
    client.hold(Targets.patient("cy"), "B-1", "disputed").join();

    assertThat(site.run(0, WATCH))
        .contains("4 hold patient 'cy' app 'ward'")
        .doesNotContain("ada", "dot", "B-1");
    assertThat(site.run(0, WATCH)).doesNotContain("patient");
  }
}
