package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Targets;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Follows the manual's steps for a site that will not come back. */
class LostSiteIT extends OnSite {
  private static final List<String> FIVE = List.of("n1", "n2", "n3", "n4", "n5");
  private static final List<String> EAST = List.of("n4", "n5");
  private static final List<String> SOUTH = List.of("n6", "n7");

  @Override
  void foundLog() throws Exception {
    site.found(FIVE, "--site n1=central,n2=central,n3=west,n4=east,n5=east --leading-site east");
  }

  @Test
  void aLostSitesTwoNodesAreReplacedAndTheLogThenSurvivesTheLossOfAnother() throws Exception {
    site.awaitHealthy(FIVE);
    Receipt before = client.revoke(Targets.patient("ada")).await();

    site.kill(EAST);
    Wait.until(
        "the metrics to show the loss",
        Site.PATIENCE,
        () ->
            client
                .metrics("n1")
                .get()
                .contains("fenceline_site_nodes_unreachable{site=\"east\"} 2"));
    Receipt meanwhile = client.revoke(Targets.patient("bob")).await();
    assertThat(site.run(0, "status")).contains("No log node answers at east");

    for (String node : EAST) {
      site.ok("node remove " + node);
      Files.move(site.file(Site.nodeFile(node)).getParent(), site.file(node));
    }
    for (String node : SOUTH) {
      site.ok("node issue %s=%s --site south".formatted(node, site.address(node, 0)));
      site.launch(List.of(node));
      site.process(node).awaitOutput("serves");
      site.ok("node add " + node);
    }
    site.kill(List.of("n1", "n2"));

    Receipt after = client.revoke(Targets.patient("cy")).await();
    assertServed(List.of(before, meanwhile, after), List.of("n3", "n6", "n7"));
  }
}
