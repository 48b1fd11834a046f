package io.fenceline.api;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a node rehearse in the background, whenever its {@link RehearsalPlan} says so. */
public final class Rehearsals {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsals.class);
  private static final long LEAST_HEAP_BYTES = 2L << 30;
  private static final Duration LOOK = Duration.ofMillis(200);
  private static final OperatingSystemMXBean MACHINE =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final Server server;
  private final IntSupplier freePorts;
  private final StormRehearsal.Fleets fleets;
  private final RehearsalPlan plan;
  private RehearsalPlan.Advice advice = RehearsalPlan.Advice.GO_ON;
  private long lookedNanos = System.nanoTime();

  private Rehearsals(Server server, IntSupplier freePorts, StormRehearsal.Fleets fleets) {
    this.server = server;
    this.freePorts = freePorts;
    this.fleets = fleets;
    plan = new RehearsalPlan(Runtime.getRuntime().availableProcessors(), look());
  }

  public static void scheduleFor(
      Server server, IntSupplier freePorts, StormRehearsal.Fleets fleets) {
    if (!isFrugal()) {
      Thread.ofPlatform()
          .daemon()
          .name("rehearsal")
          .start(() -> new Rehearsals(server, freePorts, fleets).follow());
    }
  }

  /** Whether the JVM has been told to save memory, or the optimising compiler's processor time. */
  private static boolean isFrugal() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Runtime.getRuntime().maxMemory() < LEAST_HEAP_BYTES
        || !jvm.getVMOption("TieredStopAtLevel").getValue().equals("4");
  }

  private void follow() {
    try {
      while (!plan.isOver()) {
        Thread.sleep(LOOK);
        switch (plan.next(look())) {
          case NONE -> {}
          case LEAD -> {
            LOG.info("rehearsing the lead on a throwaway log");
            LeaderRehearsal.run(freePorts, false);
            LOG.info("the rehearsal is over");
          }
          case STORM -> {
            LOG.info("rehearsing a storm on a throwaway log");
            long components = StormRehearsal.run(freePorts, fleets, this::awaitRoom);
            LOG.info("the rehearsal is over, after {} stand-ins have answered", components);
          }
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn(
          "the rehearsal failed, so this node's first term or storm may begin slowly: {}",
          e.toString());
    }
  }

  /** False if the rehearsal of a storm must end. */
  private boolean awaitRoom() throws InterruptedException {
    while (true) {
      if (System.nanoTime() - lookedNanos >= LOOK.toNanos()) {
        lookedNanos = System.nanoTime();
        advice = plan.during(look());
      }
      if (advice != RehearsalPlan.Advice.WAIT) {
        return advice == RehearsalPlan.Advice.GO_ON;
      }
      Thread.sleep(LOOK);
    }
  }

  private RehearsalPlan.Look look() {
    return new RehearsalPlan.Look(
        Duration.ofNanos(System.nanoTime()),
        server.service().inTouch(),
        server.service().leads(),
        server.position(),
        server.hosts(),
        MACHINE.getCpuLoad());
  }
}
