package io.fenceline.api;

import java.util.List;

final class StaticFiles {
  private StaticFiles() {}

  static List<Endpoint> all() {
    return List.of();
  }
}
