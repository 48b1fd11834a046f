package io.fenceline.cli.grants;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fenceline.fhir.Consent;
import io.fenceline.fhir.ConsentReader;
import io.fenceline.fhir.UnsupportedConsentException;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/**
 * A file of JSON resources: one, one on each line, or Bundles of them.
 *
 * @param found takes each Consent's place in the file, and the Consent
 * @param refused takes the place of each one that is refused, and why
 */
record ConsentFile(
    Path path,
    ConsentReader reader,
    BiConsumer<String, Consent> found,
    BiConsumer<String, String> refused) {
  private static final ObjectMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  void read() throws IOException {
    try (JsonParser parser = JSON.createParser(Files.newInputStream(path))) {
      try {
        while (parser.nextToken() != null) {
          String place = path + ", line " + parser.currentTokenLocation().getLineNr();
          take(place, JSON.readTree(parser));
        }
      } catch (JsonProcessingException | CharConversionException _) {
        // The parser's own message quotes the text.
        throw new IllegalArgumentException(
            "nothing was sent: %s is not valid JSON, or repeats a name, at line %d"
                .formatted(path, parser.currentLocation().getLineNr()));
      }
    }
  }

  private void take(String place, JsonNode resource) {
    if (resource.path("resourceType").asText().equals("Bundle")) {
      int number = 0;
      for (JsonNode entry : resource.path("entry")) {
        take(place + ", entry " + ++number, entry.path("resource"));
      }
      return;
    }
    try {
      found.accept(place, reader.read(resource));
    } catch (UnsupportedConsentException unsupported) {
      refused.accept(place, String.valueOf(unsupported.getMessage()));
    }
  }
}
