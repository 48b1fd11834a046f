package io.fenceline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.TicketTags;
import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.LostTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
  void soDoesOneThatIsKilled() throws IOException {
    revokeAndLoseTheLog();

    host.agent().halt();
    host.startAgent();
    host.agent().close();

    assertThat(savedTable()).as("a killed agent's table").exists();
    assertThat(LostTable.read(savedTable()).ofGrant(REVOKED)).isOne();
  }

  @Test
  void byDefaultTheTableIsKeptOutsideTheDirectoryThatARebootEmpties() {
    assertThat(host.options().evidence())
        .as("where the table is kept")
        .isNotNull()
        .isNotEqualTo(host.directory);
  }

  @Test
  void anAgentWithNoHomeDoesNotStartUntilItIsGivenADisk() throws IOException {
    host.agent().halt();
    String home = System.getProperty("user.home");
    System.setProperty("user.home", Files.createFile(scratch.resolve("no-home")).toString());
    try {
      var options =
          AgentOptions.of(host.directory, host.options().logs(), host.options().credential());

      assertThatThrownBy(() -> Agent.start(options).close()).hasMessageContaining("--evidence-dir");
      Agent.start(options.withEvidence(scratch)).close();
    } finally {
      System.setProperty("user.home", home);
    }
  }

  @Test
  void hostsThatShareAHomeKeepTheirTablesApart() {
    AgentOptions other =
        AgentOptions.of(host.directory, host.options().logs(), Authority.create().issueHost("h2"));

    assertThat(other.evidence()).isNotEqualTo(host.options().evidence());
  }

  /** A kill leaves the file as it is. One look may come just after a write, so it takes many. */
  @Test
  @KnownBug(name = "killed-agent-saves-no-table", failsWith = "what a kill would leave")
  void aRevokeIsSavedByTheTimeItIsReported() throws IOException {
    try (Agent _ = restartWithEvidenceIn(host.directory)) {
      awaitSaved(log.revoke(REVOKED));
      for (int grant = 0; grant < 500; grant++) {
        long position = log.revoke(grant);
        await().until(() -> log.report().getThrough() == position);

        assertThat(LostTable.read(savedTable()).position())
            .as("what a kill would leave")
            .isEqualTo(position);
      }
    }
  }

  @Test
  void bothCopiesOfAKilledAgentShowTheRevoke() throws IOException {
    revokeAndLoseTheLog();
    Path onDisk = requireNonNull(host.options().evidence()).resolve(savedTable().getFileName());
    await().until(() -> Files.exists(onDisk) && Files.exists(savedTable()));

    host.agent().halt();

    assertThat(LostTable.read(savedTable()).ofGrant(REVOKED)).isOne();
    Files.delete(savedTable());
    assertThat(LostTable.read(onDisk).ofGrant(REVOKED)).isOne();
  }

  @Test
  void soDoesAKilledOneThatHasADisk() throws IOException {
    Path disk = Files.createDirectory(scratch.resolve("disk"));
    Path file = disk.resolve(savedTable().getFileName());
    host.agent().halt();
    log.sendTicketKey();
    Agent agent = Agent.start(host.options().withEvidence(disk));
    try {
      log.revoke(REVOKED);
      await().until(() -> Files.exists(file));
      log.addGrants(1);
      log.revoke(GRANTS, -1);
      long last = log.revoke(REVOKED);
      await().until(() -> LostTable.read(file).position() == last);
      host.setCutOff(true);
    } finally {
      agent.halt();
    }
    Agent.start(host.options().withEvidence(disk)).close();

    LostTable saved = LostTable.read(file);
    assertThat(new int[] {saved.ofGrant(REVOKED), saved.ofGrant(GRANTS), saved.ofApp(0)})
        .containsExactly(2, 1, 1);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    LostTable torn = LostTable.read(file);
    assertThat(torn.isCutShort()).isTrue();
    assertThat(new int[] {torn.ofGrant(REVOKED), torn.ofGrant(GRANTS)}).containsOnly(1);
  }

  @Test
  void anAgentThatIsStoppedBeforeItsLeaseIsOutSavesItsTable() throws IOException {
    try (Agent agent = restartWithEvidenceIn(null)) {
      long position = log.revoke(REVOKED);
      await().until(agent::status, status -> status.position() == position && status.serving());
      host.setCutOff(true);
    }

    assertThat(LostTable.read(savedTable()).ofGrant(REVOKED)).isOne();
  }

  @Test
  void aFailedWriteIsMadeUpForAtOnce() throws IOException {
    try (Agent _ = restartWithEvidenceIn(host.directory)) {
      awaitSaved(log.revoke(REVOKED));
      Files.delete(savedTable());

      awaitSaved(log.revoke(REVOKED));
    }
    assertThat(LostTable.read(savedTable()).ofGrant(REVOKED)).isEqualTo(2);
  }

  @Test
  void aFileThatShowsMoreThanTheLogIsKeptUntilTheLogShowsAsMuch() throws IOException {
    host.agent().halt();
    TicketTags tags = new TicketTags(FakeLog.CLUSTER, 1, 2, 0, 0);
    LostTable.write(savedTable(), tags, 1_000, GRANTS, 1, cell -> cell == REVOKED ? 1 : 0);

    try (Agent _ = restartWithEvidenceIn(host.directory)) {
      awaitSaved(log.revoke(REVOKED + 1));
    }
    assertThat(revokesInEachFile()).containsExactlyInAnyOrder(0, 1);

    long position = log.revoke(REVOKED);
    try (Agent _ = restartWithEvidenceIn(host.directory)) {
      awaitSaved(position);
      host.setCutOff(true);
    }
    assertThat(revokesInEachFile()).containsExactly(1);
  }

  private Agent restartWithEvidenceIn(@Nullable Path evidence) throws IOException {
    host.agent().halt();
    log.sendTicketKey();
    return Agent.start(host.options().withEvidence(evidence));
  }

  private void awaitSaved(long position) {
    await()
        .atMost(Duration.ofSeconds(20))
        .until(() ->
            Files.exists(savedTable()) && LostTable.read(savedTable()).position() == position);
  }

  private List<Integer> revokesInEachFile() throws IOException {
    List<Integer> counts = new ArrayList<>();
    try (var files = Files.newDirectoryStream(host.directory, "lost-table-*")) {
      for (Path file : files) {
        counts.add(LostTable.read(file).ofGrant(REVOKED));
      }
    }
    return counts;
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
