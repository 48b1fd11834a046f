package io.fenceline.cli.notice;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Compute Engine's preemptions, and maintenance that stops the machine. Neither gives a time. */
record Google(Metadata metadata) {
  static List<Source> sources(Metadata metadata) {
    Google google = new Google(metadata);
    return List.of(_ -> google.preemption(), _ -> google.maintenance());
  }

  private Optional<String> preemption() throws IOException {
    return switch (read("preempted")) {
      case "TRUE" -> Optional.of("a preemption");
      case "FALSE" -> Optional.empty();
      default -> throw new IOException("preempted is neither TRUE nor FALSE");
    };
  }

  /** A live migration pauses the machine for less than a second, which leases ride out. */
  private Optional<String> maintenance() throws IOException {
    return switch (read("maintenance-event")) {
      case "TERMINATE_ON_HOST_MAINTENANCE" -> Optional.of("a stop for maintenance");
      case "NONE", "MIGRATE_ON_HOST_MAINTENANCE" -> Optional.empty();
      default -> throw new IOException("maintenance-event has an unknown value");
    };
  }

  private String read(String key) throws IOException {
    return metadata.get("/computeMetadata/v1/instance/" + key, Map.of("Metadata-Flavor", "Google"));
  }
}
