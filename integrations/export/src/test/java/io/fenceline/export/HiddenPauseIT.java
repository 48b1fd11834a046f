package io.fenceline.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.data.ReceiverClock;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.harness.KnownBug;
import io.fenceline.testkit.PausableClock;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Receiver-enforced effects of a sink of the user's own, on a machine whose clocks all stop. */
@Tag("embedded-servers")
class HiddenPauseIT {
  private static final Duration LIMIT = Duration.ofSeconds(1);
  private static final EffectOptions PLAIN = EffectOptions.receiverEnforced(LIMIT);

  @TempDir Path directory;

  @Test
  void noneStartsOnALeaseFromBeforeThePause() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      var clock = new PausableClock();
      TestHost host = cluster.addHostOnClock("paused", clock);
      Guard guard = host.guard("guest");
      var receiver = new ReceiverClock(guard);
      List<Ticket> revoked = List.of(cluster.grant("ann", "labs"));
      List<Ticket> valid = List.of(cluster.grant("bob", "labs"));
      guard.begin(revoked, PLAIN).close();
      receiver.begin(revoked, LIMIT, System::currentTimeMillis).close();

      clock.pause();
      host.cutOff();
      cluster.revoke("ann", "labs");
      assertThat(guard.awaitLease(PLAIN, Duration.ZERO)).as("the lease looks live").isTrue();
      // The clock stays stopped, so the lease looks live throughout.
      assertThatThrownBy(() -> guard.begin(revoked, PLAIN))
          .isInstanceOf(Refused.class)
          .hasMessageStartingWith("lease expired: no new lease");
      assertThatThrownBy(() -> receiver.begin(revoked, LIMIT, System::currentTimeMillis))
          .isInstanceOf(Refused.class)
          .hasMessageStartingWith("lease expired: no lease is live by the receiver's clock");
      clock.resume();
      assertThatThrownBy(() -> guard.begin(revoked, PLAIN)).hasMessageStartingWith("lease expired");

      host.heal();
      long position = guard.awaitPositionAfter(0, Duration.ofSeconds(30));
      assertThat(position).isOne();
      assertThatThrownBy(() -> guard.begin(revoked, PLAIN)).hasMessageStartingWith("revoked");
      // Once it hears from the log again, the agent distrusts its clock for a while.
      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreExceptions()
          .untilAsserted(() -> guard.begin(valid, PLAIN).close());
      receiver.begin(valid, LIMIT, System::currentTimeMillis).close();
    }
  }

  @Test
  void oneThatReadsItsReceiversClockNeedsNoNewLease() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      TestHost host = cluster.addHost("host");
      var receiver = new ReceiverClock(host.guard("guest"));
      List<Ticket> tickets = List.of(cluster.grant("ann", "labs"));
      receiver.begin(tickets, LIMIT, System::currentTimeMillis).close();
      host.cutOff();
      for (int i = 0; i < 100; i++) {
        try (var permit = receiver.begin(tickets, LIMIT, System::currentTimeMillis)) {
          assertThat(permit.abortedBy()).isNull();
        }
      }
    }
  }

  @Test
  @KnownBug(
      name = "direct-effect-late-in-paused-vm",
      failsWith = "a refusal of the effect after the receipt")
  void directEffectIsRefusedAfterAPauseThatTheClockLeftOut() throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      var clock = new PausableClock();
      TestHost host = cluster.addHostOnClock("paused", clock);
      Guard guard = host.guard("guest");
      Ticket ticket = cluster.grant("ann", "labs");
      guard.run(ticket, permit -> {});
      clock.pause();
      host.cutOff();
      cluster.revoke("ann", "labs");
      Throwable refusal = catchThrowable(() -> guard.run(ticket, permit -> {}));
      clock.resume();
      assertThat(refusal).as("a refusal of the effect after the receipt").isNotNull();
    }
  }
}
