package io.fenceline.log;

import com.google.common.collect.MapMaker;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.Map;

/**
 * Tells the collector how much heap to aim for. Left alone, ZGC fills a quarter of the machine with
 * garbage, and whichever thread first touches a new page waits while the kernel finds it. The goal
 * is no limit, and one that the operator set stands.
 */
final class HeapGoal {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long BASE_BYTES = 1L << 30;
  private static final long BYTES_PER_GRANT = 1;
  private static final long BYTES_PER_END = 240;

  /** Several nodes may share a JVM, as in a rehearsal. */
  private static final Map<HeapGoal, Long> BYTES_BY_NODE = new MapMaker().weakKeys().makeMap();

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

  void fit(int grants, int endsInMemory) {
    VMOption.Origin origin = jvm.getVMOption(OPTION).getOrigin();
    if (origin != VMOption.Origin.VM_CREATION && origin != VMOption.Origin.ENVIRON_VAR) {
      long bytes =
          Math.min(
              Runtime.getRuntime().maxMemory(),
              BASE_BYTES + BYTES_PER_GRANT * grants + BYTES_PER_END * endsInMemory);
      BYTES_BY_NODE.put(this, bytes);
      jvm.setVMOption(OPTION, BYTES_BY_NODE.values().stream().reduce(bytes, Math::max).toString());
    }
  }
}
