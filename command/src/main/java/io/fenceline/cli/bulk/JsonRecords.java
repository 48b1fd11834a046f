package io.fenceline.cli.bulk;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads JSON Lines: one object a line, so that a bad line hides none of the others.
 *
 * @param named the unread keys that have been pointed out already
 */
record JsonRecords(RowRules rules, RowBatcher batcher, Set<String> named) {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();
  private static final int KEYS_NAMED = 50;

  /** Reads the rest of the text, which starts at that line of its file. */
  static void read(BufferedReader text, long firstLine, RowRules rules, RowBatcher batcher)
      throws IOException {
    JsonRecords reader = new JsonRecords(rules, batcher, new HashSet<>());
    long line = firstLine;
    for (String content = text.readLine(); content != null; content = text.readLine(), line++) {
      try {
        if (!content.isBlank()) {
          reader.take(line, JSON.readTree(content));
        }
      } catch (JsonProcessingException e) {
        String cause = e.getOriginalMessage().replaceFirst("(: | \\(start marker).*", "");
        batcher.bad(line, "expected one JSON object on the line (" + cause + ")");
      }
    }
  }

  private void take(long line, JsonNode object) throws IOException {
    if (!object.isObject()) {
      batcher.bad(line, "expected one JSON object on the line");
      return;
    }
    Map<Column, String> cells = new EnumMap<>(Column.class);
    List<String> unknown = new ArrayList<>();
    List<String> unread = new ArrayList<>();
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      Column column = rules.headings().meaning(field.getKey()).orElse(null);
      JsonNode value = field.getValue();
      if (column == null) {
        if (!rules.headings().isIgnored(field.getKey())) {
          unknown.add(field.getKey());
        }
        continue;
      }
      if (!rules.reads(column)) {
        unread.add(field.getKey());
      }
      boolean exact = column == Column.EPOCH ? value.isNumber() : value.isIntegralNumber();
      if (!value.isTextual() && !exact && !value.isNull()) {
        batcher.bad(line, "the " + column + " must be text or a whole number");
        return;
      }
      if (cells.put(column, value.asText("")) != null) {
        batcher.bad(line, "two keys could be the " + column + "; choose with --column");
        return;
      }
    }
    unread.addAll(unknown);
    for (String key : unread) {
      if (rules.reach() == TargetKind.GRANTS && named.size() < KEYS_NAMED && named.add(key)) {
        batcher.passedOver(line, "a key that is not read: " + Headings.quote(key));
      }
    }
    batcher.found(line, cells, unknown, TextMark.NONE);
  }
}
