package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Files that differ from the example in what they say, and that both verifiers must refuse. */
final class Forgeries {
  private final ObjectNode original = Example.tree();
  private final Set<String> made = new LinkedHashSet<>();

  private Forgeries() {}

  /** Every value changed, retyped and dropped, and something added to every object and list. */
  static List<byte[]> all() {
    Forgeries forgeries = new Forgeries();
    forgeries.visit(JsonPointer.empty());
    forgeries.made.addAll(
        List.of(
            Example.JSON + "{}",
            Example.replaced("\"id\": 2,", "\"id\": 3, \"id\": 2,"),
            Example.replaced("\"id\": 2,", "\"id\": 2.0,"),
            Example.replaced("\"id\": 2,", "\"id\": 2e0,"),
            Example.replaced("\"epoch\": 1,", "\"epoch\": 4294967297,"),
            Example.replaced("\"barred\"", "0"),
            Example.replaced("?-4711", "\\ud800-4711"),
            Example.replaced("04.000000Z", "04Z"),
            Example.replaced("04.000000Z", "04.000000001Z"),
            Example.replaced("08:00:04.000000Z", "09:00:04.000000+01:00"),
            Example.replaced(
                "\"outcome\": \"acknowledged\"", "\"outcome\": \"acknowledged\", \"cause\": null"),
            Example.edited(r ->
                ((ObjectNode) r.get("proof"))
                    .put(
                        "checkpoint",
                        r.at("/proof/checkpoint").asText()
                            + "\u2014 witness "
                            + Encodings.base64(new byte[68])
                            + "\n"))));
    return forgeries.made.stream().map(json -> json.getBytes(UTF_8)).toList();
  }

  /** The example with a few bytes changed, cut or repeated. A few still say the same. */
  static byte[] mangled(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int edits = 1 + random.nextInt(3); edits > 0 && bytes.length > 0; edits--) {
      int at = random.nextInt(bytes.length);
      switch (random.nextInt(4)) {
        case 0 -> bytes[at] = (byte) random.nextInt(256);
        case 1 -> bytes[at] = original[random.nextInt(original.length)];
        case 2 -> bytes[at] ^= (byte) (1 << random.nextInt(7));
        default -> {
          int resume = (int) Math.min(Math.max(at + random.nextLong(-30, 30), 0), bytes.length);
          bytes =
              ByteBuffer.allocate(at + bytes.length - resume)
                  .put(bytes, 0, at)
                  .put(bytes, resume, bytes.length - resume)
                  .array();
        }
      }
    }
    return bytes;
  }

  private void visit(JsonPointer at) {
    JsonNode node = original.at(at);
    if (!at.matches()) {
      List<JsonNode> others =
          new ArrayList<>(
              List.of(
                  NullNode.instance,
                  TextNode.valueOf(node.toString()),
                  Example.MAPPER.createObjectNode(),
                  Example.MAPPER.createArrayNode().add(node)));
      others.addAll(changed(node));
      others.forEach(other -> edit(at.head(), parent -> replace(parent, at.last(), other)));
      edit(at.head(), parent -> remove(parent, at.last()));
    }
    if (node.isObject()) {
      edit(at, object -> ((ObjectNode) object).put("note", "added"));
      node.fieldNames().forEachRemaining(name -> visit(at.appendProperty(name)));
    } else if (node.isArray()) {
      edit(at, list -> ((ArrayNode) list).add(list.get(0)));
      edit(at, list -> ((ArrayNode) list).add(((ArrayNode) list).remove(0)));
      IntStream.range(0, node.size()).forEach(i -> visit(at.appendIndex(i)));
    }
  }

  private static List<JsonNode> changed(JsonNode node) {
    if (node.isNumber()) {
      return List.of(
          LongNode.valueOf(node.longValue() + 1), LongNode.valueOf(node.longValue() - 1));
    }
    if (node.isBoolean()) {
      return List.of(BooleanNode.valueOf(!node.booleanValue()), LongNode.valueOf(1));
    }
    if (!node.isTextual()) {
      return List.of();
    }
    // The second last character of base64 has bits that a lax decoder ignores.
    char[] near = node.asText().toCharArray();
    near[near.length - 2] = (char) (near[near.length - 2] ^ 1);
    return Stream.of(
            new String(near),
            node.asText() + " ",
            "",
            "acknowledged",
            "fenced",
            "exited",
            "pending")
        .<JsonNode>map(TextNode::valueOf)
        .toList();
  }

  private void edit(JsonPointer at, Consumer<JsonNode> edit) {
    ObjectNode copy = original.deepCopy();
    edit.accept(copy.at(at));
    if (!copy.equals(original)) {
      made.add(copy.toString());
    }
  }

  private static void replace(JsonNode parent, JsonPointer step, JsonNode value) {
    if (parent instanceof ObjectNode object) {
      object.set(step.getMatchingProperty(), value);
    } else {
      ((ArrayNode) parent).set(step.getMatchingIndex(), value);
    }
  }

  private static void remove(JsonNode parent, JsonPointer step) {
    if (parent instanceof ObjectNode object) {
      object.remove(step.getMatchingProperty());
    } else {
      ((ArrayNode) parent).remove(step.getMatchingIndex());
    }
  }
}
