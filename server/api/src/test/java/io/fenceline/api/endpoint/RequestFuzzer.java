package io.fenceline.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.api.endpoint.RequestReader.Shape;
import io.fenceline.api.http.RequestFields;
import io.fenceline.client.FencelineException;
import io.fenceline.protocol.pb.GrantItem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * Any bytes must either be refused as bad input, or mean exactly what a strict decoder and a tree
 * parser say that they mean. The method's name lets Jazzer drive it too.
 */
public final class RequestFuzzer {
  private static final ObjectMapper TREES =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private interface Attempt {
    void run() throws IOException;
  }

  private RequestFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    countReadings(input);
  }

  /** Returns how many of the readers took the input. */
  static int countReadings(byte[] input) throws IOException {
    int taken = 0;
    for (Shape shape : Shape.values()) {
      taken += attempt(() -> same(RequestReader.one(input, shape), tree(input)));
      taken += attempt(() -> same(RequestReader.batch(input, "targets", shape), tree(input)));
    }
    String text = new String(input, UTF_8);
    List<String> names = List.of("patient", "app", "scope", "from", "until", "after", "limit");
    return taken
        + attempt(() -> SearchEndpoints.query(RequestReader.fields(input, names)))
        + attempt(() -> RequestReader.texts(input, "targets"))
        + attempt(() ->
            assertThat(new RequestFields(Map.of("wait", text), "").waitMillis())
                .isBetween(0, 30_000));
  }

  private static int attempt(Attempt attempt) throws IOException {
    try {
      attempt.run();
      return 1;
    } catch (FencelineException refusal) {
      assertThat(refusal.problem().status()).isIn(400, 413);
      assertThat(refusal.getMessage()).hasSizeLessThan(200);
      return 0;
    }
  }

  private static JsonNode tree(byte[] input) throws IOException {
    return TREES.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(input)).toString());
  }

  private static void same(List<GrantItem> items, JsonNode tree) {
    assertThat(tree).hasSize(1);
    assertThat(tree.get("targets")).hasSameSizeAs(items);
    for (int i = 0; i < items.size(); i++) {
      same(items.get(i), tree.get("targets").get(i));
    }
  }

  private static void same(GrantItem item, JsonNode tree) {
    ObjectNode read = TREES.createObjectNode().put("epoch", item.getEpoch());
    item.getTarget()
        .getAllFields()
        .forEach((field, text) ->
            read.put(field.getName(), new String(((String) text).getBytes(UTF_8), UTF_8)));
    ((ObjectNode) tree).putIfAbsent("epoch", read.numberNode(0));
    assertThat((Object) read).isEqualTo(tree);
  }
}
