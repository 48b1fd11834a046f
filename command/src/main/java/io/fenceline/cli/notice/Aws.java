package io.fenceline.cli.notice;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** EC2's interruptions of spot machines and its scheduled events, through IMDSv2. */
final class Aws {
  private static final Map<String, String> TOKEN_LIFE =
      Map.of("X-aws-ec2-metadata-token-ttl-seconds", "21600");

  private final Metadata metadata;
  private @Nullable String token;

  private Aws(Metadata metadata) {
    this.metadata = metadata;
  }

  static List<Source> sources(Metadata metadata) {
    Aws aws = new Aws(metadata);
    return List.of(_ -> aws.interruption(), aws::scheduled);
  }

  /** It comes two minutes ahead at most. */
  private Optional<String> interruption() throws IOException {
    JsonNode notice = read("spot/instance-action");
    return notice == null
        ? Optional.empty()
        : Optional.of("a spot machine's " + notice.required("action").asText());
  }

  /** Events stay in the list for a while once they are completed or cancelled. */
  private Optional<String> scheduled(Instant now) throws IOException {
    JsonNode events = read("events/maintenance/scheduled");
    for (JsonNode event : events == null ? List.<JsonNode>of() : Source.list(events)) {
      JsonNode end = event.path("NotAfter");
      if (event.required("State").asText().equals("active")
          && Source.isNear(Source.time(event.required("NotBefore")), now)
          && (end.asText("").isEmpty() || now.isBefore(Source.time(end)))) {
        return Optional.of(
            (event.required("Code").asText() + " " + event.path("EventId").asText()).strip());
      }
    }
    return Optional.empty();
  }

  /** Null if there is no such item. After a failure, the token may be what has expired. */
  private @Nullable JsonNode read(String item) throws IOException {
    String used =
        token != null
            ? token
            : metadata.ask("PUT", "/latest/api/token", TOKEN_LIFE, Metadata.PATIENCE);
    token = used;
    try {
      return Source.JSON.readTree(
          metadata.get("/latest/meta-data/" + item, Map.of("X-aws-ec2-metadata-token", used)));
    } catch (FileNotFoundException none) {
      return null;
    } catch (IOException | RuntimeException failure) {
      token = null;
      throw failure;
    }
  }
}
