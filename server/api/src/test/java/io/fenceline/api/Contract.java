package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Checks real exchanges against the OpenAPI document. */
final class Contract {
  static final JsonNode DOCUMENT = read();

  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  record Operation(String method, String path, JsonNode spec) {
    String label() {
      return method + " " + path;
    }
  }

  /** The operations that have been seen to succeed. */
  final Set<String> succeeded = ConcurrentHashMap.newKeySet();

  static List<Operation> operations() {
    List<Operation> all = new ArrayList<>();
    DOCUMENT
        .get("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((method, spec) ->
                all.add(new Operation(method.toUpperCase(Locale.ROOT), path, spec))));
    return all;
  }

  static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asText().substring(1)) : node;
  }

  void check(String requestBody, HttpResponse<String> response) {
    Operation operation = operationOf(response);
    String type = response.headers().firstValue("content-type").orElseThrow().replaceAll(";.*", "");
    if (operation == null) {
      assertThat(response.statusCode()).as("an undocumented operation").isIn(404, 405);
      conforms(DOCUMENT.at("/components/schemas/Problem"), response.body());
      return;
    }
    JsonNode responses = operation.spec().get("responses");
    JsonNode declared = responses.get("" + response.statusCode());
    JsonNode content =
        resolve(declared != null ? declared : responses.get("default")).get("content");
    assertThat(content.has(type)).as("%s may answer %s", operation.label(), type).isTrue();
    if (type.contains("json")) {
      response.body().lines().forEach(line -> conforms(content.get(type).get("schema"), line));
    }
    if (response.statusCode() < 300) {
      succeeded.add(operation.label());
      if (!requestBody.isEmpty()
          && !operation.spec().at("/requestBody/content").has("text/plain")) {
        conforms(operation.spec().at("/requestBody/content/application~1json/schema"), requestBody);
      }
    }
  }

  private static Operation operationOf(HttpResponse<String> response) {
    return operations().stream()
        .filter(each -> each.method().equals(response.request().method()))
        .filter(each ->
            response.uri().getRawPath().matches(each.path().replaceAll("\\{\\w+}", "[^/]+")))
        .findAny()
        .orElse(null);
  }

  private static void conforms(JsonNode schema, String json) {
    ObjectNode whole = schema.deepCopy();
    whole.set("components", DOCUMENT.get("components"));
    assertThat(SCHEMAS.getSchema(whole).validate(json, InputFormat.JSON)).as(json).isEmpty();
  }

  /** Closes every object, so that a field that is served but not documented fails a test. */
  private static JsonNode read() {
    try {
      JsonNode document =
          new YAMLMapper().readTree(Server.class.getResource("openapi.yaml").openStream());
      close(document);
      return document;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void close(JsonNode node) {
    node.forEach(Contract::close);
    if (node instanceof ObjectNode schema && schema.has("properties")) {
      schema.put("additionalProperties", false);
    }
  }
}
