package io.fenceline.agent;

import java.io.IOException;
import java.nio.file.Path;

/** Another agent serves the host directory. */
final class DirectoryInUseException extends IOException {
  private static final long serialVersionUID = 1;

  DirectoryInUseException(Path directory) {
    super("another agent is running in " + directory);
  }
}
