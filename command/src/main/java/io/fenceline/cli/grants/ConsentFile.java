package io.fenceline.cli.grants;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/** A file of JSON resources: one, or one on each line. */
final class ConsentFile {
  private static final ObjectMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private ConsentFile() {}

  /** Hands over each resource with its place in the file, and returns how many there are. */
  static long read(Path path, BiConsumer<String, JsonNode> found) throws IOException {
    long resources = 0;
    try (JsonParser parser = JSON.createParser(Files.newInputStream(path))) {
      try {
        for (; parser.nextToken() != null; resources++) {
          String place = path + ", line " + parser.currentTokenLocation().getLineNr();
          found.accept(place, JSON.readTree(parser));
        }
      } catch (JsonProcessingException | CharConversionException _) {
        // The parser's own message quotes the text.
        throw new IllegalArgumentException(
            "nothing was sent: %s is not valid JSON, or repeats a name, at line %d"
                .formatted(path, parser.currentLocation().getLineNr()));
      }
    }
    return resources;
  }
}
