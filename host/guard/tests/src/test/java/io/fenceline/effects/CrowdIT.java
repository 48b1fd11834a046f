package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import java.util.UUID;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A component with as many tickets open as a guard allows, in effects that obey their aborts. */
class CrowdIT extends OnCluster {
  /** Platform threads are fewer, as a machine may have only 32,768 process ids. */
  @ParameterizedTest
  @CsvSource({"virtual, 1", "platform, 8"})
  @Timeout(240)
  void livesThroughARevokeAndAnOutage(String threads, int tickets) throws Exception {
    try (Child crowd =
        Child.interactive(
            Child.javaCommand(Crowd.class.getName(), host.directory(), threads, tickets))) {
      for (Crowd.Wait wait : Crowd.Wait.values()) {
        int count = wait.threads(tickets);
        String patient = UUID.randomUUID().toString();
        String order = wait + " " + cluster.grant(patient, "labs");

        assertThat(crowd.ask(order)).isEqualTo("open");
        host.cutOff();
        try {
          assertThat(crowd.reply()).as("%s", wait).isEqualTo("{LEASE_EXPIRED=" + count + "}");
        } finally {
          host.heal();
        }

        assertThat(crowd.ask(order)).isEqualTo("open");
        long startNanos = System.nanoTime();
        cluster.revoke(patient, "labs");
        System.out.printf(
            "%s %s: receipt in %d ms%n",
            threads, wait, (System.nanoTime() - startNanos) / 1_000_000);
        assertThat(crowd.reply()).as("%s", wait).isEqualTo("{REVOKED=" + count + "}");
      }
    }
  }
}
