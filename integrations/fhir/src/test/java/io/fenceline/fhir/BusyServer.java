package io.fenceline.fhir;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A model of a FHIR server that takes writes while it is being exported. It shares no code with the
 * product. Each patient has one grant, which she replaces until she perhaps withdraws it for good.
 */
final class BusyServer {
  private static final ObjectNode SAMPLE = Samples.consent();

  final List<String> patients;

  /** When each patient who has withdrawn did so. */
  final Map<String, Instant> withdrawn = new HashMap<>();

  /** Only a whole export can show that such a patient's former Consent is gone. */
  final Set<String> deletedOne = new HashSet<>();

  Instant now = Instant.parse("2026-03-01T09:00:00Z");

  private final Random random;
  private final String name;
  private final Map<String, ObjectNode> stored = new TreeMap<>();
  private final Map<String, String> giving = new HashMap<>();
  private int made;

  BusyServer(Random random, String name, int size) {
    this.random = random;
    this.name = name;
    patients = IntStream.range(0, size).mapToObj(i -> name + "-" + i).toList();
    patients.forEach(this::consent);
    pass(Duration.ofHours(1));
  }

  void pass(Duration time) {
    now = now.plus(time);
  }

  /** One transaction, a few minutes later. */
  void write() {
    pass(Duration.ofMinutes(2 + random.nextInt(5)));
    String patient = History.pick(random, patients);
    if (withdrawn.containsKey(patient)) {
      return;
    }
    String id = giving.get(patient);
    int kind = random.nextInt(8);
    switch (kind) {
      case 0, 1, 2 -> {
        stored.remove(id);
        deletedOne.add(patient);
      }
      case 3 -> next(id).putObject("patient").put("reference", "Patient/stranger-" + id);
      default -> next(id).put("status", "inactive");
    }
    if (kind == 7) {
      withdrawn.put(patient, now);
    } else {
      consent(patient);
    }
  }

  /**
   * The pages of a search, with writes between them. It pages by offset, or through a list of ids.
   */
  List<ObjectNode> search(boolean takesWrites) {
    boolean byOffset = random.nextBoolean();
    int size = 2 + random.nextInt(stored.size());
    Instant began = now;
    List<String> ids = List.copyOf(stored.keySet());
    List<ObjectNode> pages = new ArrayList<>();
    for (int from = 0; ; from += size) {
      ids = byOffset ? List.copyOf(stored.keySet()) : ids;
      int end = Math.min(from + size, ids.size());
      ObjectNode page =
          page(ids.subList(Math.min(from, end), end), began, "Consent?_offset=" + from);
      pages.add(page.put("total", ids.size()));
      if (from > 0) {
        link(page, "previous", "Consent?_offset=" + (from - size));
      }
      if (end == ids.size()) {
        return pages;
      }
      link(page, "next", "Consent?_offset=" + end);
      for (int writes = takesWrites ? random.nextInt(3) : 0; writes > 0; writes--) {
        write();
      }
    }
  }

  ObjectNode searchOf(String patient) {
    List<String> ids =
        stored.keySet().stream()
            .filter(
                id -> stored.get(id).at("/patient/reference").asText().equals("Patient/" + patient))
            .toList();
    return page(ids, now, "Consent?patient=" + patient).put("total", ids.size());
  }

  /** Those of its own, and the strangers to whom Consents were corrected. */
  String anyPatient() {
    return History.pick(random, List.copyOf(stored.values()))
        .at("/patient/reference")
        .asText()
        .substring("Patient/".length());
  }

  private ObjectNode page(List<String> ids, Instant began, String self) {
    ObjectNode page = JsonNodeFactory.instance.objectNode().put("resourceType", "Bundle");
    page.put("type", "searchset").put("timestamp", began.toString()).putArray("entry");
    ids.stream()
        .filter(stored::containsKey)
        .forEach(id ->
            page.withArrayProperty("entry").addObject().set("resource", stored.get(id).deepCopy()));
    link(page, "self", self);
    return page;
  }

  private static void link(ObjectNode page, String relation, String to) {
    page.withArrayProperty("link")
        .addObject()
        .put("relation", relation)
        .put("url", "https://fhir.example/" + to);
  }

  private void consent(String patient) {
    // A new Consent may sort anywhere, and so shifts the pages.
    String id = name + "-" + random.nextInt(1_000) + "-" + made++;
    ObjectNode consent = SAMPLE.deepCopy().put("id", id).put("dateTime", now.toString());
    consent.putObject("patient").put("reference", "Patient/" + patient);
    consent.putObject("meta").put("versionId", "1").put("lastUpdated", now.toString());
    stored.put(id, consent);
    giving.put(patient, id);
  }

  private ObjectNode next(String id) {
    ObjectNode consent = stored.get(id);
    consent.putObject("meta").put("versionId", "2").put("lastUpdated", now.toString());
    return consent;
  }
}
