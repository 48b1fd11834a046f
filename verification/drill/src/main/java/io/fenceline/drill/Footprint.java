package io.fenceline.drill;

import com.sun.management.OperatingSystemMXBean;
import io.fenceline.drill.workload.Plan;
import io.fenceline.drill.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The memory that a drill takes, so that one that cannot fit is refused before it starts. */
final class Footprint {
  private static final long MIB = 1 << 20;
  private static final long DRIVER = 1_000 * MIB;
  private static final long PART = 200 * MIB;
  private static final long LOG_NODE = 1_500 * MIB;
  private static final long FEEDER = 200 * MIB;
  private static final long AGENT = 100 * MIB;
  private static final long COMPONENT = 45 * MIB;

  /** A ticket in the driver, and a cell in a host's table. */
  private static final long SMALL_PER_GRANT = 4;

  private static final long NODE_PER_GRANT = 8;

  private Footprint() {}

  static long ofAll(Workload workload) {
    long grants = workload.grants().count();
    return DRIVER
        + SMALL_PER_GRANT * grants
        + workload.logNodes() * (PART + LOG_NODE + NODE_PER_GRANT * grants)
        + workload.fleet().feeders() * (PART + FEEDER)
        + workload.fleet().hosts() * ofBareHost(workload)
        + new Plan(workload).members().size() * COMPONENT;
  }

  static long ofHost(Workload workload, int host) {
    long members = new Plan(workload).members().stream().filter(m -> m.host() == host).count();
    return ofBareHost(workload) + members * COMPONENT;
  }

  /** Its part, agent, table and probe. */
  private static long ofBareHost(Workload workload) {
    return PART + AGENT + SMALL_PER_GRANT * workload.grants().count() + COMPONENT;
  }

  static void requireRoom(long bytes) throws IOException {
    long available = available();
    if (bytes > available) {
      throw new IllegalArgumentException(
          "this workload needs about %,d MB of memory here, and %,d MB is available. Use fewer hosts, components or grants, or more machines"
              .formatted(bytes / MIB, available / MIB));
    }
  }

  /** What the kernel could free, within the container's limit. */
  private static long available() throws IOException {
    long limit =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Files.readAllLines(Path.of("/proc/meminfo")).stream()
        .filter(line -> line.startsWith("MemAvailable:"))
        .mapToLong(line -> 1_024 * Long.parseLong(line.replaceAll("\\D", "")))
        .reduce(limit, Math::min);
  }
}
