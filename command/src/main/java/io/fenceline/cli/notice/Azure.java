package io.fenceline.cli.notice;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** Azure's Scheduled Events. It approves none, since that would start it on other machines too. */
final class Azure implements Source {
  private static final String NAME =
      "/metadata/instance/compute/name?api-version=2021-02-01&format=text";
  private static final String EVENTS = "/metadata/scheduledevents?api-version=2020-07-01";
  private static final Map<String, String> HEADERS = Map.of("Metadata", "true");

  private final Metadata metadata;
  private String name = "";

  /** The first request turns the service on, which may take two minutes. */
  private Duration patience = Duration.ofSeconds(130);

  Azure(Metadata metadata) {
    this.metadata = metadata;
  }

  @Override
  public Optional<String> read(Instant now) throws IOException {
    name = name.isEmpty() ? metadata.get(NAME, HEADERS) : name;
    String answer = metadata.ask("GET", EVENTS, HEADERS, patience);
    patience = Metadata.PATIENCE;
    for (JsonNode event : Source.list(JSON.readTree(answer).path("Events"))) {
      if (isOfThisMachine(event)
          && event.path("DurationInSeconds").asInt(-1) != 0
          && (event.required("EventStatus").asText().equals("Started")
              || Source.isNear(Source.time(event.required("NotBefore")), now))) {
        return Optional.of(event.required("EventType").asText());
      }
    }
    return Optional.empty();
  }

  /** Each machine of an availability set hears of the events of all. */
  private boolean isOfThisMachine(JsonNode event) throws IOException {
    for (JsonNode resource : Source.list(event.path("Resources"))) {
      if (resource.asText().equalsIgnoreCase(name)) {
        return true;
      }
    }
    return false;
  }
}
