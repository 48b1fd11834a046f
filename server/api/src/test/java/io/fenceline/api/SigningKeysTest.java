package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.harness.FreePorts;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.KeyFile;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The keys that the cluster's directory gives its nodes as they come and go. */
class SigningKeysTest {
  @TempDir Path directory;

  @Test
  void replacingTwoOfFiveDoesNotLowerHowManyMustSign() throws IOException {
    ClusterFiles files = found(5);
    moveAway(files, "n1");
    moveAway(files, "n2");

    assertThat(quorumOf(files.issueJoiningNode(Cluster.node("n6")))).isEqualTo(3);
  }

  @Test
  void movingThreeDoesNotRaiseIt() throws IOException {
    ClusterFiles files = found(3);

    for (String node : List.of("n4", "n5", "n6")) {
      assertThat(quorumOf(files.issueJoiningNode(Cluster.node(node)))).as(node).isEqualTo(2);
    }
  }

  @Test
  void theKeysOfRemovedNodesAndOfLostDisksCanBeWithdrawn() throws IOException {
    ClusterFiles files = found(3);
    List<String> first = files.signingKeys().values().stream().map(String::valueOf).toList();
    moveAway(files, "n3");
    files.refound();

    files.rotateSigners();

    assertThat(files.formerSigningKeys()).containsAll(first).hasSize(5);
  }

  @Test
  void soCanThoseThatAnEarlierReleaseDidNotRecord() throws IOException {
    ClusterFiles files = found(3);
    String replaced = String.valueOf(files.signingKeys().get("n1"));
    Files.writeString(
        files.publicKeyFile(), KeyFile.read(files.publicKeyFile()).clusterKey() + "\n");
    files.issueJoiningNode(Cluster.node("n4"));
    moveAway(files, "n1");

    files.rotateSigners();

    assertThat(files.formerSigningKeys()).contains(replaced);
  }

  @Test
  void auditorsBelieveEveryGenerationOfKeysAndNodesAreGivenNoList() throws Exception {
    ClusterFiles files = found(3);
    List<Checkpoint.Signed> proofs = new ArrayList<>(List.of(signedBy(files, "n1", "n2")));
    files.issueJoiningNode(Cluster.node("n4"));
    proofs.add(signedBy(files, "n3", "n4"));
    moveAway(files, "n3");
    files.rotateSigners();
    proofs.add(signedBy(files, "n1", "n4"));
    files.refound();
    proofs.add(signedBy(files, "n2", "n4"));

    KeyFile published = KeyFile.read(files.publicKeyFile());
    assertThat(published.signers()).hasSize(10);
    for (Checkpoint.Signed proof : proofs) {
      assertThat(new Verifier(published).verify(proof)).isEqualTo(proof.unverified());
    }
    assertThat(files.config("n1").keys().resolve(NodeKeys.PUBLIC_KEY_FILE))
        .as("what a node of 0.5.0 can read too")
        .hasContent(published.clusterKey() + "\n");
  }

  private static Checkpoint.Signed signedBy(ClusterFiles files, String... nodes)
      throws IOException {
    var log = new Checkpoint("fenceline/0123456789abcdef", 1, "A".repeat(43) + "=");
    List<Checkpoint.Signed> each = new ArrayList<>();
    for (String node : nodes) {
      Signer signer = NodeKeys.read(files.config(node).keys()).signer();
      each.add(new Checkpoint.Signed(signer.sign(log), signer.endorsement()));
    }
    return each.stream().reduce(Checkpoint.Signed::with).orElseThrow();
  }

  @Test
  void aClusterGrowsOnlyUnderKeysThatNeedItsNewMajority() throws Exception {
    try (Cluster cluster = Cluster.start(directory, 3)) {
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      ServerConfig fourth = cluster.files.issueJoiningNode(Cluster.node("n4"));
      ServerConfig fifth = cluster.files.issueJoiningNode(Cluster.node("n5"));
      for (Path mark : List.of(fourth.restartMark(), fifth.restartMark())) {
        cluster.closing(() -> Files.deleteIfExists(mark));
      }
      cluster.start(fourth);
      cluster.start(fifth);
      client.addNode("n4", fourth.peerAddress()).join();

      assertThatThrownBy(() -> client.addNode("n5", fifth.peerAddress()).join())
          .hasMessageContainingAll("2 of the 5 nodes could sign", "key rotate");

      cluster.files.rotateSigners();
      cluster.log.stopAll();
      for (ServerConfig node : cluster.files.configs()) {
        cluster.start(node);
      }
      client.addNode("n5", fifth.peerAddress()).join();
      assertThat(quorumOf(cluster.files.config("n1")))
          .as("how many of five must sign")
          .isEqualTo(3);
    }
  }

  private ClusterFiles found(int size) throws IOException {
    return new EmbeddedLog(directory.resolve("cluster"), size, FreePorts::one).files();
  }

  private void moveAway(ClusterFiles files, String node) throws IOException {
    Files.move(files.configFile(node).getParent(), directory.resolve(node));
  }

  private static int quorumOf(ServerConfig node) throws IOException {
    return NodeKeys.read(node.keys()).signer().quorum();
  }
}
