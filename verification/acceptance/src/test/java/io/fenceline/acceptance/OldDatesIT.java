package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a log that an earlier release has led lists such dates, so they are written in. */
class OldDatesIT extends OnSite {
  private static final String DENIAL =
      """
      {"resourceType":"Consent","id":"%1$s","status":"active","meta":{"lastUpdated":"%2$s"},
       "dateTime":"%2$s","patient":{"reference":"Patient/%1$s"},"provision":{"type":"deny"},
       "scope":{"coding":[{"system":"http://terminology.hl7.org/CodeSystem/consentscope","code":"patient-privacy"}]}}
      """;

  @Test
  void aDenialFromBeforeTheUpgradeOnlyHoldsAGrantWhoseDateMayBeEarly() throws Exception {
    for (String patient : List.of("ann", "bob")) {
      client.grant(new Grant(of(patient), 0)).get();
    }
    Instant upgrade = Instant.now().minus(1, ChronoUnit.DAYS);
    String dates =
        "\"granted\":\"%s\",\"granted_before\":\"%s\""
            .formatted(upgrade.minus(2, ChronoUnit.HOURS), upgrade);
    Rewriter upgraded =
        site.own(
            new Rewriter(
                site,
                Site.leader(client),
                "/v1/grants/list",
                answer -> answer.replaceAll("\"granted\":\"[^\"]*\"", dates)));
    site.edit(".fenceline/client.json", profile -> profile.putArray("nodes").add(upgraded.address));
    Files.writeString(
        site.file("Consent.ndjson"),
        DENIAL.formatted("ann", upgrade.minus(1, ChronoUnit.HOURS))
            + DENIAL.formatted("bob", upgrade.plus(1, ChronoUnit.HOURS)));

    site.run(4, "consent Consent.ndjson");

    GrantState doubted = client.lookUp(of("ann")).get();
    assertThat(doubted.epoch()).isZero();
    assertThat(doubted.hold()).isNotNull();
    assertThat(client.lookUp(of("bob")).get().epoch()).isPositive();
  }

  private static Target of(String patient) {
    return Targets.grant(patient, "sleep", "patient/Observation.read");
  }
}
