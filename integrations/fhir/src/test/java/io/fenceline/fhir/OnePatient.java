package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a patient of its own, on a log that the class shares. */
abstract class OnePatient {
  private static TestCluster cluster;
  static FencelineClient client;

  final String patient = "p" + UUID.randomUUID();
  final Target diary = Targets.grant(patient, "diary", "patient/Observation.read");

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    client = cluster.client();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  ObjectNode consent(String id, String... changes) {
    ObjectNode consent = Samples.consent(changes).put("id", id + patient);
    consent.putObject("patient").put("reference", "Patient/" + patient);
    return consent;
  }

  static String now() {
    return "/dateTime='" + Instant.now() + "'";
  }

  static Load load(JsonNode... resources) {
    return Load.of(client, false, resources);
  }

  List<Target> live() {
    return List.copyOf(Load.live(client, List.of(patient)).keySet());
  }

  /** The live grants that no hold covers. */
  List<Target> usable() {
    return await(client.grantsOf(Targets.patient(patient))).stream()
        .filter(one -> one.live() && one.hold() == null)
        .map(ListedGrant::target)
        .toList();
  }

  /** What no doubt may change: the epoch, the ticket and the end. */
  static GrantState butForHolds(GrantState state) {
    return new GrantState(state.epoch(), state.ticket(), state.ends());
  }

  GrantState state() {
    return await(client.lookUp(diary));
  }

  static Load loadPart(JsonNode... resources) {
    return Load.with(client, Set.of(), resources);
  }

  /** By other means. */
  static GrantState grant(Target grant) {
    return await(client.grantState(new Grant(grant, await(client.lookUp(grant)).epoch())));
  }

  /** Leaves the patient's record as a recovery does. */
  static void recover(FencelineClient client, String patient) {
    var records = new RecordStore<>(client, "Patient/", PatientRecord.class, PatientRecord.EMPTY);
    var stored = records.read(List.of(patient)).get(0);
    records.write(List.of(RecordStore.update(stored, stored.value().afterRestore(Instant.now()))));
  }

  static String written(int number) {
    return "/meta={'versionId':'" + number + "','lastUpdated':'" + Instant.now() + "'}";
  }
}
