package io.fenceline.acceptance;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Role;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.receipt.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

/**
 * One token goes to each stated limit and past it, on nodes with a heap of 1 GiB. A bystander must
 * keep its lease and its receipts, and every node must be able to replay what was committed. The
 * property {@code limits.seed} picks the names and the order.
 */
class LimitsIT extends OnSite {
  private static final long SEED = Long.getLong("limits.seed", 1);

  @Override
  String jvmOptions() {
    return "-Xmx1g";
  }

  @Test
  void noCallerAtOrPastALimitHarmsABystander() throws Exception {
    Traffic bystander = trafficOn("h1");
    String token =
        site.ok("token issue heavy --role grant,revoke,audit,admin").get("token").asText();
    Profile profile =
        Profile.read(site.file(".fenceline/client.json"))
            .withToken(token)
            .withPatience(Site.PATIENCE);
    Edges edges =
        new Edges(
            site.own(FencelineClient.open(profile)),
            Sockets.to(site.address(Site.leader(client), 2), profile.authority(), token),
            site.own(
                Guard.open(
                    GuardOptions.of(site.shared("h1"), "heavy", "importer", "test")
                        .withEnforcement(Enforcement.SELF_REPORTED))),
            SEED);
    List<Map.Entry<String, Traffic.Step>> steps =
        new ArrayList<>(
            List.of(
                Map.entry("names", edges::longestNames),
                Map.entry("batches", edges::fullestBatches),
                Map.entry("a patient's grants", edges::fullestPatientGrantByGrant),
                Map.entry("a patient, repeated", edges::fullestPatientOverAndOver),
                Map.entry("bodies", edges::largestBodies),
                Map.entry("unread streams", edges::streamsThatAreNeverRead),
                Map.entry("single revokes", edges::singleRevokesAllAtOnce),
                Map.entry("connections", edges::connectionsThatSayNothing),
                Map.entry("open tickets", edges::mostOpenTickets)));
    Collections.shuffle(steps, new Random(SEED));
    ClusterFiles files = ClusterFiles.open(site.file(".fenceline"));
    Callable<FencelineClient> withNewToken =
        () ->
            FencelineClient.open(
                profile.withToken(files.issueToken("heavy", Set.of(Role.GRANT)).text()));
    steps.add(Map.entry("apps", () -> edges.mostApps(withNewToken)));

    for (Map.Entry<String, Traffic.Step> step : steps) {
      long start = System.nanoTime();
      step.getValue().run();
      IO.println(
          "seed %d, %s: %d ms"
              .formatted(SEED, step.getKey(), (System.nanoTime() - start) / 1_000_000));
      bystander.awaitProgress();
    }
    List<Receipt> receipts = bystander.finish();

    // Stopping checks that none has died, and starting replays all of it.
    site.stop(FOUNDERS);
    site.startNodes(FOUNDERS);
    assertServed(receipts, FOUNDERS);
  }
}
