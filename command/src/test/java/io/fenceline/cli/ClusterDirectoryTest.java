package io.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import io.fenceline.base.LeaseTerms;
import io.fenceline.cli.local.FleetCredentials;
import io.fenceline.harness.KnownBug;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.SigningKey;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the administrator's directory issues, with no node running. */
class ClusterDirectoryTest {
  @TempDir Path directory;
  private ClusterFiles files;

  @BeforeEach
  void create() throws IOException {
    files = ClusterFiles.create(directory, List.of(node(1), node(2), node(3)), LeaseTerms.DEFAULT);
  }

  @Test
  void aNodeWhoseIssueBrokeOffCountsForNothingUntilItIsIssuedAgain() throws IOException {
    Path key = directory.resolve("secrets/token.key");
    Path away = Files.move(key, directory.resolve("away"));
    assertThatThrownBy(() -> files.issueJoiningNode(node(4))).isInstanceOf(IOException.class);
    assertThat(directory.resolve("nodes/n4/keys/certificate.pem")).exists();
    Files.move(away, key);

    assertThat(files.configs()).hasSize(3);
    files.issueJoiningNode(node(4));
    assertThat(files.configs()).map(ServerConfig::name).containsExactly("n1", "n2", "n3", "n4");
  }

  @Test
  void aConfigurationIsNeverRewrittenInPlaceAndKeepsItsLinkAndPermissions() throws IOException {
    Path real = Files.move(files.profileFile(), directory.resolve("real.json"));
    Files.createSymbolicLink(files.profileFile(), real);
    var permissions = PosixFilePermissions.fromString("rw-r-----");
    Files.setPosixFilePermissions(real, permissions);
    Path sameInode = Files.createLink(directory.resolve("old.json"), real);
    String before = Files.readString(real);

    files.issueJoiningNode(node(4));

    assertThat(sameInode).hasContent(before);
    assertThat(real).content().contains(node(4).api());
    assertThat(Files.getPosixFilePermissions(real)).isEqualTo(permissions);
  }

  /** That release's restore gives its nodes this file, and they refuse any other kind of line. */
  @Test
  @KnownBug(name = "going-back-starts-no-node", failsWith = "the lines that release 0.5.1 knows")
  void release051CanReadTheKeyFile() throws IOException {
    assertThat(Files.readAllLines(files.publicKeyFile()).stream().skip(1))
        .as("the lines that release 0.5.1 knows")
        .allMatch(line -> line.matches("(withdrawn|witness) .*"));
  }

  @Test
  void aRecoveryWritesNoConfigurationForAHostThatEnrolledByItself() throws IOException {
    var issued = FleetCredentials.issueAgain(files, List.of("enrolled"), List.of(), Set.of());

    assertThat(issued.unconfigured()).containsExactly("enrolled");
    assertThat(files.hostDirectory("enrolled").resolve("certificate.pem")).exists();
    assertThat(files.hostDirectory("enrolled").resolve("agent.json")).doesNotExist();
  }

  @Test
  void theClustersKeyAloneCannotSignACheckpoint() throws IOException {
    SigningKey key = SigningKey.parse(Files.readString(directory.resolve("secrets/receipt.key")));
    Verifier verifier = Verifier.parse(Files.readString(files.publicKeyFile()));
    var signer = key.newSigner("n1", 1);
    var checkpoint = new Checkpoint("fenceline/0123456789abcdef", 1, "A".repeat(43) + "=");
    var forged = new Checkpoint.Signed(signer.sign(checkpoint), signer.endorsement());

    assertThat(catchThrowable(() -> verifier.verify(forged)))
        .as("the refusal of a forged checkpoint")
        .isNotNull();
  }

  private static ClusterFiles.Node node(int number) {
    String host = "127.0.0." + number;
    return new ClusterFiles.Node("n" + number, host + ":7001", host + ":7002", host + ":7003");
  }
}
