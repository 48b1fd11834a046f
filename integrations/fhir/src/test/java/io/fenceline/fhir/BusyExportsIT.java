package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loads a {@link BusyServer}'s exports into a real log: whole, in part, by patient, late, and with
 * a wrong time. No grant that stands may lose its ticket, and none may work once its withdrawal was
 * loaded. Run more with {@code -Dseed=FIRST -Dseeds=COUNT}.
 */
class BusyExportsIT {
  private static final int DAYS = 8;
  private static final long[] ONCE_FAILED = {46, 79, 127, 135, 145, 225, 359, 402};

  private final List<List<ObjectNode>> saved = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private final Set<String> mustBeStopped = new HashSet<>();
  private FencelineClient client;
  private BusyServer server;

  static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.concat(
        LongStream.range(first, first + Long.getLong("seeds", 20)),
        first == 1 ? LongStream.of(ONCE_FAILED) : LongStream.empty());
  }

  /** Each seed has a log of its own, since a whole export settles the holds of all patients. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noStandingGrantIsRevokedAndNoWithdrawnOneWorks(long seed, @TempDir Path directory)
      throws Exception {
    Random random = new Random(seed);
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      client = cluster.client();
      server = new BusyServer(random, "s" + seed, 8);
      load("the first export", server.search(false));
      for (int day = 0; day < DAYS; day++) {
        server.pass(Duration.ofDays(1));
        for (int writes = random.nextInt(8); writes > 0; writes--) {
          server.write();
        }
        server.pass(Duration.ofSeconds(random.nextInt(300)));
        loadSome(random);
      }
      for (int night = 0; night < 2; night++) {
        server.pass(Duration.ofDays(1));
        load("a quiet export", server.search(false));
      }
      assertThat(mustBeStopped).isEqualTo(server.withdrawn.keySet());
      for (String patient : server.patients) {
        GrantState state = state(patient);
        assertThat(state.hold()).as("%s at the end of %s", patient, story).isNull();
        assertThat(state.epoch())
            .as("%s at the end of %s", patient, story)
            .isEqualTo(mustBeStopped.contains(patient) ? 1 : 0);
      }
    }
  }

  private void loadSome(Random random) {
    List<ObjectNode> pages = server.search(true);
    saved.add(pages);
    for (int loads = 1 + random.nextInt(2); loads > 0; loads--) {
      switch (random.nextInt(6)) {
        case 0 -> load("one page", List.of(History.pick(random, pages)));
        case 1 -> load("one patient", List.of(server.searchOf(server.anyPatient())));
        case 2 -> load("an old export", History.pick(random, saved));
        case 3 -> loadWithAWrongTime(Duration.ofMinutes(random.nextInt(1_200) - 600));
        default -> load("a busy export", pages);
      }
    }
  }

  /** A snapshot without links, whose time comes from the exporter's own clock. */
  private void loadWithAWrongTime(Duration error) {
    JsonNode[] consents =
        server.search(false).stream()
            .flatMap(page -> page.findValues("resource").stream())
            .toArray(JsonNode[]::new);
    Instant claimed = server.now.plus(error);
    Load.exportedAt(client, claimed, consents);
    check("a snapshot that claims " + claimed, List.of(consents), true);
  }

  private void load(String what, List<ObjectNode> pages) {
    Load load = Load.with(client, Set.of(), pages.toArray(JsonNode[]::new));
    boolean whole = load.notes.stream().noneMatch(note -> note.contains("a page is missing"));
    List<JsonNode> consents =
        pages.stream().flatMap(page -> page.findValues("resource").stream()).toList();
    check(what + " of " + pages.get(0).get("timestamp"), consents, whole);
  }

  private void check(String what, List<JsonNode> consents, boolean whole) {
    story.add(what);
    for (JsonNode consent : consents) {
      String patient = consent.at("/patient/reference").asText().substring("Patient/".length());
      if (Instant.parse(consent.at("/meta/lastUpdated").asText())
              .equals(server.withdrawn.get(patient))
          && (whole || !server.deletedOne.contains(patient))) {
        mustBeStopped.add(patient);
      }
    }
    for (String patient : server.patients) {
      GrantState state = state(patient);
      if (mustBeStopped.contains(patient)) {
        assertThat(state.ticket() == null || state.hold() != null)
            .as("%s is stopped after %s", patient, story)
            .isTrue();
      } else if (!server.withdrawn.containsKey(patient)) {
        assertThat(state.epoch()).as("the epoch of %s after %s", patient, story).isZero();
      }
    }
  }

  private GrantState state(String patient) {
    return await(client.lookUp(Targets.grant(patient, "diary", "patient/Observation.read")));
  }
}
