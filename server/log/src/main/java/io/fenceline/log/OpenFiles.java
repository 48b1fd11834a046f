package io.fenceline.log;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/**
 * A node stops if its log cannot open a file, and each connection is one. So whatever grows with
 * the callers, the fleet or the grants has a share of the process's limit, and these add up to
 * less.
 */
public final class OpenFiles {
  private static final int LEAST = 1_024;

  /** For the jars, the event loops, the other nodes, the log's segments and the history. */
  private static final int OWN = 384;

  private static final int LIMIT =
      Math.clamp(
          ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount(),
          0,
          1 << 20);

  public static final int CALLERS = LIMIT / 3;
  private static final int REST = LIMIT - CALLERS - OWN;

  /** The links of agents and feeders. */
  static final int LINKS = REST / 2;

  /** Connections to the agents' port that have knocked, or have yet to say anything. */
  static final int KNOCKS = REST / 4;

  static final int LEDGER_TABLES = REST / 8;

  private OpenFiles() {}

  static void requireEnough() throws IOException {
    if (LIMIT < LEAST) {
      throw new IOException(
          "a log node needs %d open files, and may have %d; raise its hard limit, as with LimitNOFILE=65536"
              .formatted(LEAST, LIMIT));
    }
  }
}
