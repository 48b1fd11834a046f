package io.fenceline.testkit;

import io.fenceline.guard.spi.Integration;
import io.fenceline.harness.FreePorts;
import java.nio.file.Path;

/** Declares the servers that a test runs beside a guard, whose writes are not the component's. */
final class Fixtures {
  static {
    Integration.declareOwn("code:io.fenceline.harness.", "code:io.fenceline.testkit.");
  }

  private Fixtures() {}

  /** A directory for log nodes. Each also keeps its restart mark outside it. */
  static Path forLog(Path directory) {
    Integration.declareOwn("file:" + directory, "code:io.fenceline.raft.");
    return directory;
  }

  /** A free port for a server, and for the test's own connections to it. */
  static int port() {
    return declared(FreePorts.one());
  }

  static int declared(int port) {
    Integration.declareOwn("listener:" + port, "address:127.0.0.1:" + port);
    return port;
  }
}
