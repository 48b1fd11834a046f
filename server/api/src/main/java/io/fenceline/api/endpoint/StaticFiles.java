package io.fenceline.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The OpenAPI document and the console. They hold no data: the console asks the API for that. */
public final class StaticFiles {
  private static final String SCRIPT = "text/javascript; charset=utf-8";

  private StaticFiles() {}

  public static List<Endpoint> all() {
    return List.of(
        Endpoint.constant("/", read("console/index.html", Reply.HTML)),
        file("openapi.yaml", "application/yaml"),
        file("console/console.css", "text/css; charset=utf-8"),
        file("console/main.js", SCRIPT),
        file("console/affected.js", SCRIPT),
        file("console/api.js", SCRIPT),
        file("console/case.js", SCRIPT),
        file("console/dialog.js", SCRIPT),
        file("console/dom.js", SCRIPT),
        file("console/erasure.js", SCRIPT),
        file("console/wording.js", SCRIPT),
        file("console/fleet.js", SCRIPT),
        file("console/holds.js", SCRIPT),
        file("console/pace.js", SCRIPT),
        file("console/patient.js", SCRIPT),
        file("console/sign-in.js", SCRIPT),
        file("console/receipts.js", SCRIPT));
  }

  private static Endpoint file(String name, String contentType) {
    return Endpoint.constant("/" + name, read(name, contentType));
  }

  private static Reply read(String name, String contentType) {
    try {
      return Reply.of(
          contentType,
          Resources.toString(
              Resources.getResource(StaticFiles.class, "/io/fenceline/api/" + name), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
