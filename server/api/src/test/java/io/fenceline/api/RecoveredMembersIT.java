package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.protocol.Credential;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which nodes a recovery makes the members of its log. */
@Timeout(180)
class RecoveredMembersIT extends OnOwnNodes {
  @Test
  void aWithdrawnNodeGetsNeitherKeysNorData() throws Exception {
    ServerConfig stolen = config("n3");
    String id = Credential.load(stolen.keys()).id();
    cluster.log.stop("n3");
    await(client.withdraw(id));
    Path backup = backUp(leader());
    String authority = Files.readString(cluster.files.authorityFile());
    Path home = cluster.files.directory().resolve("nodes/n3");

    assertThatThrownBy(() -> recover(backup))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("n3", "withdrawn", "Move " + home + " away");

    assertThat(cluster.files.authorityFile()).hasContent(authority);
    assertThat(Credential.load(stolen.keys()).id()).isEqualTo(id);
    assertThat(stolen.data()).doesNotExist();
    Files.delete(stolen.keys().resolve(Credential.KEY_FILE));
    assertThatThrownBy(() -> Recover.run(cluster.files, backup, Instant.now()))
        .hasMessageContaining("withdrawn");
    Files.move(home, directory.resolve("away"));
    assertThat(Recover.run(cluster.files, backup, Instant.now()).restore().nodes())
        .containsExactly("n1", "n2");
  }
}
