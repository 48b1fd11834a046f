package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import ca.uhn.fhir.context.FhirContext;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Delivers each step of generated {@link Timeline}s to a real log. No load may free what the model
 * denies, and after each step the usable grants are the model's, with the tickets that they had.
 */
class ConsentTimelineIT {
  private static final int PATIENTS = Integer.getInteger("histories", 15);
  private static final int STEPS = 10;

  private static TestCluster cluster;
  private static FencelineClient client;
  private static ConsentInterceptor hapi;

  private final Random random = new Random(Long.getLong("seed", 1));

  enum Delivery {
    WHOLE,
    IN_PARTS_WITH_OLD_VERSIONS,
    STAMPED_AHEAD_AT_FIRST,
    AFTER_A_RECOVERY,
    BY_HAPI
  }

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    client = cluster.client();
    hapi = new ConsentInterceptor(client);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void noStepFreesWhatIsDeniedOrRevokesWhatIsAllowed(Delivery how) throws Exception {
    int ended = 0;
    for (int i = 0; i < PATIENTS; i++) {
      Timeline model = new Timeline("p" + how.name().replace("_", "") + "-" + i, random);
      Map<Target, Integer> epochs = Map.of();
      for (int step = 0; step < STEPS; step++) {
        Set<Target> before = model.allowed();
        if (random.nextInt(4) == 0) {
          Target grant = model.portalGrants();
          await(client.grant(new Grant(grant, await(client.lookUp(grant)).epoch())));
        } else {
          deliver(how, model, model.decides(), before);
        }
        Map<Target, Integer> now = usable(model);
        assertThat(now.keySet()).as("%s", model).isEqualTo(model.allowed());
        Map<Target, Integer> kept = new HashMap<>(epochs);
        kept.keySet().retainAll(now.keySet());
        assertThat(now).as("%s", model).containsAllEntriesOf(kept);
        ended += epochs.size() - kept.size();
        epochs = now;
      }
    }
    assertThat(ended).isGreaterThan(PATIENTS);
  }

  private void deliver(Delivery how, Timeline model, List<ObjectNode> written, Set<Target> before) {
    switch (how) {
      case WHOLE -> {}
      case IN_PARTS_WITH_OLD_VERSIONS -> {
        List<JsonNode> parts = new ArrayList<>(written);
        parts.add(History.pick(random, model.history()));
        Collections.shuffle(parts, random);
        for (JsonNode part : parts) {
          Load.with(client, Set.of(), part);
          assertThat(usable(model).keySet())
              .as("%s", model)
              .allMatch(grant -> before.contains(grant) || model.allowed().contains(grant));
        }
        assertThat(model.allowed()).as("%s", model).containsAll(usable(model).keySet());
      }
      case STAMPED_AHEAD_AT_FIRST -> {
        ObjectNode fast = written.get(0).deepCopy();
        fast.withObject("/meta").put("lastUpdated", Instant.now().plusSeconds(3_600).toString());
        if (written.size() > 1) {
          Load.of(client, false, fast, written.get(1));
          assertThat(model.allowed()).as("%s", model).containsAll(usable(model).keySet());
        }
      }
      case AFTER_A_RECOVERY -> OnePatient.recover(client, model.patient);
      case BY_HAPI -> {
        written.forEach(one -> store(model, one));
        return;
      }
    }
    Load.of(client, false, model.newest().toArray(JsonNode[]::new));
  }

  private static void store(Timeline model, ObjectNode json) {
    IBaseResource stored = model.versionBefore(json).map(ConsentTimelineIT::parse).orElse(null);
    IBaseResource next = parse(json);
    hapi.updating(stored, next, null);
    hapi.updated(stored, next, null);
  }

  private static IBaseResource parse(JsonNode json) {
    return FhirContext.forR4Cached().newJsonParser().parseResource(json.toString());
  }

  /** With their epochs. */
  private static Map<Target, Integer> usable(Timeline model) {
    Map<Target, Integer> epochs = new HashMap<>();
    for (ListedGrant grant : await(client.grantsOf(Targets.patient(model.patient)))) {
      if (grant.live() && grant.hold() == null) {
        epochs.put(grant.target(), grant.epoch());
      }
    }
    return epochs;
  }
}
