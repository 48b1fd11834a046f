package io.fenceline.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.testkit.DocExamples;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The manual's Consent, and changed copies of it. */
final class Samples {
  static final Path MANUAL = Path.of("../../docs/fhir.md");

  private static final ObjectMapper JSON = new ObjectMapper();

  static final String OPT_OUT =
      "/policyRule={'coding':[{'system':'http://terminology.hl7.org/CodeSystem/v3-ActCode','code':'OPTOUT'}]}";
  static final String BOTH_NAMES = "/provision/actor/0/reference/reference='Organization/7'";
  static final String BY_REFERENCE = "/provision/actor/0/reference={'reference':'Organization/7'}";

  private Samples() {}

  /** A search's page with one entry, and a link only to itself. */
  static ObjectNode page(String link, int total, JsonNode resource) {
    ObjectNode page =
        JSON.createObjectNode()
            .put("resourceType", "Bundle")
            .put("type", "searchset")
            .put("total", total);
    page.putArray("link")
        .addObject()
        .put("relation", "self")
        .put("url", "https://fhir.example/R4/" + link);
    page.putArray("entry").addObject().set("resource", resource);
    return page;
  }

  /**
   * Applies changes in order: "/pointer=JSON" sets, with single quotes for double ones, and
   * "/pointer" removes. A value that is itself a pointer copies that part.
   */
  static ObjectNode consent(String... changes) {
    try {
      ObjectNode consent = (ObjectNode) JSON.readTree(DocExamples.blocks(MANUAL, "json").get(0));
      for (String change : changes) {
        String[] sides = change.split("=", 2);
        int slash = sides[0].lastIndexOf('/');
        ObjectNode parent = (ObjectNode) consent.at(sides[0].substring(0, slash));
        String name = sides[0].substring(slash + 1);
        if (sides.length == 1) {
          parent.remove(name);
        } else {
          JsonNode value =
              sides[1].startsWith("/")
                  ? consent.at(sides[1]).deepCopy()
                  : JSON.readTree(sides[1].replace('\'', '"'));
          parent.set(name, value);
        }
      }
      return consent;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
