package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.LostTable;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.RecoveryStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveredLogTest {
  private static final long LOST = 7;
  private static final long RECOVERED = 9;

  @TempDir Path directory;

  @Test
  void aHostGivesUpItsTableOnlyForARecoveryThatItsAuthorityHasSigned() throws IOException {
    TableWriter writer =
        TableWriter.create(Memory.allocate(TableLayout.bytesFor(1)), (_, _) -> {}, 1);
    writer.setCluster(LOST);
    Authority authority = Authority.create();
    Credential host = authority.issueHost("h1");
    NodeState.Builder altered = signed(authority, LOST).toBuilder();
    altered.getRecoveryBuilder().setUntilMicros(3);

    for (NodeState state :
        List.of(
            NodeState.newBuilder().setCluster(RECOVERED).build(),
            signed(Authority.create(), LOST),
            signed(authority, LOST + 4),
            signed(authority, LOST).toBuilder().setCluster(LOST).build(),
            altered.build())) {
      RecoveredLog.follow(state, writer.table(), host, directory);
    }

    assertThatThrownBy(
            () -> RecoveredLog.follow(signed(authority, LOST), writer.table(), host, directory))
        .isInstanceOf(DamagedFileException.class);
  }

  @Test
  void aSavedTableShowsItsRevokesAndADamagedFileIsRefused() throws IOException {
    TableWriter writer =
        TableWriter.create(Memory.allocate(TableLayout.bytesFor(2)), (_, _) -> {}, 1);
    writer.setCluster(LOST);
    writer.setTags(new TicketTags(LOST, 1, 2, 0, 0));
    writer.grow(2, 1);
    writer.raise(1, 3);
    writer.advance(5, 0);

    RecoveredLog.saveInCase(writer.table(), directory);

    Path file = directory.resolve("lost-table-0000000000000007");
    LostTable saved = LostTable.read(file);
    assertThat(List.of(saved.ofGrant(0), saved.ofGrant(1), saved.ofApp(0)))
        .containsExactly(0, 3, 0);
    assertThat(List.of(saved.follows(LOST, 5), saved.follows(LOST, 6)))
        .containsExactly(true, false);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    assertThatThrownBy(() -> LostTable.read(file)).hasMessageContaining("damaged");
  }

  private static NodeState signed(Authority authority, long cluster) {
    RecoveryStatement statement =
        RecoveryStatement.newBuilder().setFromMicros(1).setUntilMicros(2).build();
    return NodeState.newBuilder()
        .setCluster(RECOVERED)
        .setRecovery(statement.toBuilder().setSignature(authority.signRecovery(statement, cluster)))
        .build();
  }
}
