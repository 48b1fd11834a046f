package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.FakeLog.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a host of its own. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class OnLiveHost {
  static final int GRANTS = 10_000;

  @TempDir Path scratch;
  LiveHost host;
  FakeLog log;

  @BeforeEach
  void start() throws IOException {
    host = new LiveHost(scratch.resolve("host"), GRANTS, Pace.DEFAULT);
    log = host.log;
  }

  @AfterEach
  void stop() {
    host.close();
  }

  static ConditionFactory await() {
    return Awaitility.await().atMost(LiveHost.PATIENCE).pollInterval(Duration.ofMillis(2));
  }

  void awaitOutcome(int component, long revoke, Outcome outcome) {
    await().untilAsserted(() -> assertThat(log.outcome(component, revoke)).isEqualTo(outcome));
  }
}
