package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.testkit.DocExamples;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ConsentIT extends OnLocalCluster {
  private static String manuals;

  @BeforeAll
  static void prepare() throws Exception {
    manuals = DocExamples.blocks(Shell.HOME.resolve("docs/fhir.md"), "json").getFirst();
  }

  @Test
  void theManualsConsentGrantsWhatItSays() throws Exception {
    Files.writeString(shell.file("one.json"), "\uFEFF" + manuals, StandardCharsets.UTF_16LE);
    assertThat(shell.ok("consent one.json --dry-run").out()).contains("would make 1 grants");
    assertThat(live("123")).isEmpty();
    shell.ok("consent one.json --zone UTC");
    assertThat(shell.ok("grants --patient 123").out())
        .contains("diary", "patient/Observation.read", "live until 2041-01-01T00:00:00Z");

    String later = "{\"resourceType\":\"Bundle\",\"entry\":[{\"resource\":%s}]}";
    assertThat(run(4, "", later.formatted(manuals.replace("2040", "2045"))).err())
        .contains("entry 1: the grant keeps its earlier end");
    assertThat(shell.ok("consent run.ndjson --extend --json").json().get("grants").asInt()).isOne();
  }

  @Test
  void machinesInTwoZonesGiveADateTheSameEnd() throws Exception {
    List<JsonNode> ends = new ArrayList<>();
    for (String city : List.of("Auckland", "Honolulu")) {
      Files.writeString(shell.file(city), permit(city));
      shell
          .run(List.of("env", "TZ=Pacific/" + city, shell.launcher().toString(), "consent", city))
          .expect(0);
      ends.add(shell.ok("grants --json --patient " + city).json().requiredAt("/grants/0/ends"));
    }
    assertThat(ends.getLast()).isEqualTo(ends.getFirst());
  }

  @Test
  void aDryRunShowsEveryRevokeAndARunCountsTheGrantsThatEnded() throws Exception {
    shell.ok("grant --patient di --app diary --scope labs");
    shell.ok("grant --patient di --app diary --scope meds");
    run(0, "", permit("ed"));
    String denial =
        permit("di").replaceFirst("\"provision\":.*", "\"provision\":{\"type\":\"deny\"}}");
    assertThat(run(4, "", denial.replace("di-diary", "di-old")).err())
        .contains("line 1: it would end", "line 1: a grant is HELD", "--overrule");
    assertThat(live("di")).hasSize(2);
    String[] lines = {datedNow(denial), permit("ed").replace("active", "inactive")};
    assertThat(run(0, " --dry-run --whole", lines).out())
        .contains(
            "Would revoke patient 'di', every app, every scope, and end 2 live grants.",
            "patient 'ed', app 'diary', scope 'patient/Observation.read', and end 1 live grant.");
    assertThat(live("di")).hasSize(2);
    assertThat(run(0, " --whole", lines).out()).contains("2 revokes, which ended 3 live grants");
    assertThat(live("di")).isEmpty();
  }

  @Test
  void anExportWithHistoryCanBeRunAgainAndAnOldOneRevivesNothing() throws Exception {
    String active = permit("ann");
    String withdrawn = active.replace("active", "inactive");
    String superseded = withdrawn.replace("ann-diary", "ann-old");
    String conditions =
        withdrawn.replace("ann-diary", "ann-other").replace("Observation", "Condition");
    assertThat(run(0, " --json", active, superseded, conditions).out())
        .contains("\"grants\":1,\"revokes\":0");
    assertThat(run(0, " --json", superseded, conditions, active).out())
        .contains("\"grants\":0,\"revokes\":0");
    assertThat(live("ann")).containsExactly("diary");

    run(0, "", superseded);
    assertThat(live("ann")).containsExactly("diary");
    assertThat(run(0, "", withdrawn).out()).contains("since another file may replace them: 1.");
    assertThat(run(0, "", superseded).err()).contains("held and NOT YET PURGED");
    assertThat(run(4, "", active).err()).contains("line 1: it is not granted");
    assertThat(live("ann")).isEmpty();
    assertThat(run(4, "", datedNow(active)).err())
        .contains("line 1: it repeats an earlier version");
    assertThat(live("ann")).isEmpty();
    run(0, " --overrule", datedNow(active));
    assertThat(live("ann")).containsExactly("diary");
  }

  @Test
  void onlyAnExportThatBeganLaterRevokesWhatAMissingPageLeftHeld() throws Exception {
    run(0, "", permit("gil"));
    run(
        4,
        "",
        """
        {"resourceType":"Bundle","type":"history","link":[{"relation":"next","url":"?page=2"}],\
        "entry":[{"request":{"method":"DELETE","url":"Consent/gil-diary"}}]}\
        """);
    String other = permit("gil").replace("diary", "coach");
    for (String time : List.of("", " --exported 2026-03-01T09:30:00Z")) {
      assertThat(run(4, " --whole" + time, other).err()).contains("STAYS HELD", "--exported");
    }
    assertThat(run(2, " --whole --exported 2999-01-01T00:00:00Z", other).err()).contains("future");
    assertThat(live("gil")).containsExactlyInAnyOrder("diary", "coach");
    run(0, " --whole --exported " + Instant.now(), other);
    assertThat(live("gil")).containsExactly("coach");
  }

  @Test
  void aConsentAfterAHeldWithdrawalIsGrantedIfItNamesThatHold() throws Exception {
    run(0, "", permit("hal"));
    run(0, "", permit("hal").replace("active", "inactive"));
    long hold = shell.ok("grants --patient hal --json").json().at("/grants/0/hold/id").asLong();
    shell.ok("grant --patient hal --app diary --scope patient/Observation.read --after " + hold);
    assertThat(live("hal")).containsExactly("diary");
  }

  @Test
  void aFileOfGrantsLeavesAWithdrawnGrantToItsReplacement() throws Exception {
    run(0, "", permit("flo"));
    run(0, "", permit("flo").replace("active", "inactive"));
    Files.writeString(
        shell.file("flo.csv"), "patient,app,scope\nflo,diary,patient/Observation.read\n");
    assertThat(shell.fenceline("grant --file flo.csv").err())
        .contains("not granted while", "(withdrawn)");
    run(0, "", permit("flo").replace("flo-diary", "flo-next"));
    shell.ok("grant --file flo.csv --extend");
  }

  @Test
  void aDenialSparesOnlyWhatWasPermittedAfterIt() throws Exception {
    shell.ok("grant --patient bob --app old --scope labs");
    String denial =
        permit("bob")
            .replace("bob-diary", "no")
            .replaceFirst("\"provision\":.*", "\"provision\":{\"type\":\"deny\"}}");
    String earlier = permit("bob").replace("diary", "coach").replace("2026-03", "2026-02");
    assertThat(
            run(4, " --overrule", earlier, permit("bob").replace("2026-03", "2026-04"), denial)
                .err())
        .contains("line 1: another Consent that is not older denies it");
    assertThat(live("bob")).containsExactly("diary");
    run(0, "", denial);
    assertThat(live("bob")).containsExactly("diary");
    run(4, "", denial.replace("2026-03", "2026-05"));
    assertThat(live("bob")).containsExactly("diary");
    run(0, "", denial.replace("2026-03", "2026-05").replace("\"no\"", "\"again\""));
    assertThat(live("bob")).isEmpty();
  }

  @Test
  void aRefusedConsentIsNamedAndABrokenFileSendsNothing() throws Exception {
    String limited = permit("cy").replace("diary", "coach").replace("\"class\"", "\"purpose\"");
    assertThat(run(2, "", permit("cy"), limited.substring(0, 50)).err())
        .contains("nothing was sent");
    assertThat(live("cy")).isEmpty();
    assertThat(run(4, "", permit("cy"), "", limited).err())
        .contains("line 3: Consent.provision.purpose is not supported");
    assertThat(live("cy")).containsExactly("diary");
  }

  @Test
  void consentsWithoutIdsAreOrderedByTheirDates() throws Exception {
    String active = permit("fay").replace("\"id\": \"fay-diary\",", "");
    String inactive = active.replace("active", "inactive");
    String[] history = {active, inactive.replace("2026-03", "2026-02")};
    assertThat(run(4, "", history).err()).contains("line 1: a grant is HELD");
    run(0, " --release", history);
    run(0, "", history);
    assertThat(live("fay")).containsExactly("diary");
    run(0, "", inactive);
    run(4, "", active);
    assertThat(live("fay")).isEmpty();
    run(4, "", active.replace("2026-03", "2026-04"));
    run(0, " --overrule", active.replace("2026-03", "2026-04"));
    assertThat(live("fay")).containsExactly("diary");
  }

  private static String datedNow(String consent) {
    return consent.replace("2026-03-01T09:00:00Z", Instant.now().toString());
  }

  private static String permit(String patient) {
    return manuals.replace("\n", "").replace("123", patient);
  }

  private static Shell.Result run(int status, String options, String... lines) throws Exception {
    Files.write(shell.file("run.ndjson"), List.of(lines));
    return shell.fenceline("consent run.ndjson" + options).expect(status);
  }

  private static List<String> live(String patient) throws Exception {
    JsonNode grants = shell.ok("grants --json --patient " + patient).json().get("grants");
    return grants
        .valueStream()
        .filter(grant -> grant.get("live").asBoolean())
        .map(grant -> grant.at("/target/app").asText())
        .toList();
  }
}
