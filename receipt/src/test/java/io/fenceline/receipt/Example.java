package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The example receipt, which also pins format 1: every later release must verify it. */
final class Example {
  static final Path KEY_FILE = Path.of("verifier/example/cluster.pub");
  static final ObjectMapper MAPPER = new ObjectMapper();
  static final String JSON = read(Path.of("verifier/example/receipt.json"));
  static final String KEY = read(KEY_FILE);
  static final Verifier VERIFIER = Verifier.parse(KEY);

  private Example() {}

  static Receipt receipt() {
    return ReceiptJson.read(JSON.getBytes(UTF_8));
  }

  static ObjectNode tree() {
    return (ObjectNode) ReceiptJson.tree(JSON.getBytes(UTF_8));
  }

  static String edited(Consumer<ObjectNode> edit) {
    ObjectNode tree = tree();
    edit.accept(tree);
    return tree.toString();
  }

  static String replaced(String text, String replacement) {
    assertThat(JSON).contains(text);
    return JSON.replace(text, replacement);
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
