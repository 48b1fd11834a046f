package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.LostTable;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The log is lost, and only the table of a host with no component shows its last revoke. */
class SavedTableIT extends OnLiveHost {
  private static final int REVOKED = 7;

  @Test
  void anAgentThatIsStoppedLeavesTheRevokeForARecovery() throws IOException {
    revokeAndLoseTheLog();

    host.agent().close();

    assertThat(LostTable.read(savedTable()).ofGrant(REVOKED)).isOne();
  }

  @Test
  @KnownBug(name = "killed-agent-saves-no-table", failsWith = "a killed agent's table")
  void soDoesOneThatIsKilled() throws IOException {
    revokeAndLoseTheLog();

    host.agent().halt();
    host.startAgent();
    host.agent().close();

    assertThat(savedTable()).as("a killed agent's table").exists();
    assertThat(LostTable.read(savedTable()).ofGrant(REVOKED)).isOne();
  }

  private void revokeAndLoseTheLog() throws IOException {
    // A new connection brings the key before any revoke.
    host.agent().halt();
    log.sendTicketKey();
    host.startAgent();
    long position = log.revoke(REVOKED);
    await().until(host.agent()::status, status -> status.position() == position);
    host.setCutOff(true);
    await().until(host.agent()::status, status -> status.nodesInTouch() == 0 && !status.serving());
  }

  private Path savedTable() {
    return host.directory.resolve("lost-table-%016x".formatted(FakeLog.CLUSTER));
  }
}
