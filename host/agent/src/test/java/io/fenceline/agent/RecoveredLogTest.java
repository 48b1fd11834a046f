package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.RecoveryStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveredLogTest {
  private static final long LOST = 7;
  private static final long RECOVERED = LOST | 1L << 40;

  @TempDir Path directory;

  @Test
  void aHostGivesUpItsTableOnlyForARecoveryThatItsAuthorityHasSigned() throws IOException {
    TableWriter writer =
        TableWriter.create(Memory.allocate(TableLayout.bytesFor(1)), (_, _) -> {}, 1);
    writer.setCluster(LOST);
    Authority authority = Authority.create();
    Credential host = authority.issueHost("h1");
    NodeState.Builder altered = signed(authority, RECOVERED).toBuilder();
    altered.getRecoveryBuilder().setUntilMicros(3);

    for (NodeState state :
        List.of(
            NodeState.newBuilder().setCluster(RECOVERED).build(),
            signed(Authority.create(), RECOVERED),
            signed(authority, RECOVERED + 2),
            signed(authority, LOST),
            altered.build())) {
      RecoveredLog.follow(state, writer.table(), host, directory);
    }

    assertThatThrownBy(() ->
            RecoveredLog.follow(signed(authority, RECOVERED), writer.table(), host, directory))
        .isInstanceOf(DamagedFileException.class);
  }

  private static NodeState signed(Authority authority, long cluster) {
    RecoveryStatement statement =
        RecoveryStatement.newBuilder().setFromMicros(1).setUntilMicros(2).build();
    return NodeState.newBuilder()
        .setCluster(cluster)
        .setRecovery(statement.toBuilder().setSignature(authority.signRecovery(statement, cluster)))
        .build();
  }
}
