package io.fenceline.cli.bulk;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;

/** Reads JSON Lines: one object a line, so that a bad line hides none of the others. */
final class JsonRecords {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private JsonRecords() {}

  static void read(BufferedReader text, Records records) throws IOException {
    long line = 1;
    for (String content = text.readLine(); content != null; content = text.readLine(), line++) {
      try {
        if (!content.isBlank()) {
          take(line, JSON.readTree(content), records);
        }
      } catch (JsonProcessingException e) {
        String cause = e.getOriginalMessage().replaceFirst("(: | \\(start marker).*", "");
        records.bad(line, "expected one JSON object on the line (" + cause + ")");
      }
    }
  }

  private static void take(long line, JsonNode object, Records records) throws IOException {
    if (!object.isObject()) {
      records.bad(line, "expected one JSON object on the line");
      return;
    }
    Map<Column, String> cells = new EnumMap<>(Column.class);
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      Column column = Column.named(field.getKey()).orElse(null);
      JsonNode value = field.getValue();
      if (column == null || value.isNull()) {
        continue;
      }
      boolean exact = column == Column.EPOCH ? value.isNumber() : value.isIntegralNumber();
      if (!value.isTextual() && !exact) {
        records.bad(line, "the " + column + " must be text or a whole number");
        return;
      }
      if (cells.put(column, value.asText()) != null) {
        records.bad(line, "two keys could be the " + column);
        return;
      }
    }
    records.found(line, cells);
  }
}
