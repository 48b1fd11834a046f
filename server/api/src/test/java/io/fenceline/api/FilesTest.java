package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.fenceline.base.LeaseTerms;
import io.fenceline.client.FencelineException;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster's keys, tokens and configuration files. */
class FilesTest {
  private static final List<ClusterFiles.Node> NODES =
      List.of(
          new ClusterFiles.Node("n1", "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"),
          new ClusterFiles.Node("n2", "[::1]:4", "[::1]:5", "[::1]:6"));

  @TempDir Path directory;
  private ClusterFiles files;

  @BeforeEach
  void create() throws IOException {
    files = ClusterFiles.create(directory.resolve("cluster"), NODES, LeaseTerms.DEFAULT);
  }

  @Test
  void restoredKeysOfEitherVersionAreReadAndAnyOtherIsNamed() throws IOException {
    ServerConfig config = files.config("n1");
    Path mark = Files.createDirectories(config.data()).resolve("restored-keys");
    byte[] keys =
        Bytes.concat(
            Files.readAllBytes(config.keys().resolve(Credential.AUTHORITY_FILE)),
            Files.readAllBytes(config.keys().resolve(NodeKeys.TOKEN_KEY_FILE)));
    String fingerprint = Hashing.sha256().hashBytes(keys).toString();

    for (String header : List.of("", "fenceline restored-keys 2\n")) {
      Files.writeString(mark, header + fingerprint);
      Restore.checkKeys(config);
      Files.writeString(mark, header + "0".repeat(64));
      assertThatThrownBy(() -> Restore.checkKeys(config)).hasMessageContaining("other keys");
    }
    Files.writeString(mark, "fenceline restored-keys 3\n" + fingerprint);
    assertThatThrownBy(() -> Restore.checkKeys(config)).hasMessageContaining("later version");
  }

  /** Release 0.4.0 replaces the keys at a restore, and leaves the files that it does not know. */
  @Test
  void theMarkOfARestoresKeysCountsForThoseKeysAlone() throws IOException {
    ServerConfig config = files.config("n1");
    Restore.markKeys(config);
    Files.createDirectories(config.raft());
    assertThatThrownBy(() -> Restore.checkKeys(config)).hasMessageContaining("before the restore");

    files.refound();

    assertThatCode(() -> Restore.checkKeys(config)).doesNotThrowAnyException();
  }

  @Test
  void aNodesDirectoryWorksWhereverItIsMoved() throws IOException {
    files.config("n1").withRoutes(Map.of("[::1]:4", "127.0.0.1:9")).write(files.configFile("n1"));
    Path moved = Files.move(files.configFile("n1").getParent(), directory.resolve("elsewhere"));

    ServerConfig config = ServerConfig.read(moved.resolve("node.json"));

    assertThat(config.data()).isEqualTo(moved.resolve("data"));
    assertThat(config.routes()).containsEntry("[::1]:4", "127.0.0.1:9");
    assertThat(NodeKeys.read(config.keys()).credential().name()).isEqualTo("n1");
  }

  @Test
  void secretsAreTheOwnersAloneAndNeverOverwritten() throws IOException {
    files.issueHost("h1");
    String token = files.profile().token();

    try (Stream<Path> all = Files.walk(files.directory())) {
      assertThat(all.filter(file -> file.toString().matches(".*(key\\.pem|\\.key|\\.token)")))
          .hasSize(11)
          .allSatisfy(file ->
              assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                  .isEqualTo("rw-------"));
    }
    assertThatThrownBy(() -> ClusterFiles.create(files.directory(), NODES, LeaseTerms.DEFAULT))
        .hasMessageContaining("holds a cluster already");
    assertThatThrownBy(() -> files.issueHost("h1")).hasMessageContaining("has a credential");
    assertThatThrownBy(() -> files.issueHost("../secrets")).hasMessageContaining("not a name");
    assertThat(files.profile().token()).isEqualTo(token);
    assertThat(files.profile().toString()).doesNotContain(token);
  }

  @Test
  void rotationChangesTheSignerAndKeepsThePublicKey() throws IOException {
    NodeKeys before = NodeKeys.read(files.config("n1").keys());

    files.rotateSigners();

    NodeKeys after = NodeKeys.read(files.config("n1").keys());
    assertThat(after.signer().publicKey().toString())
        .isNotEqualTo(before.signer().publicKey().toString());
    assertThat(after.publicKey()).isEqualTo(before.publicKey());
  }

  @Test
  void aTokenFailsIfAnyCharacterChangesOrItIsAnotherClusters() throws IOException {
    Tokens tokens = NodeKeys.read(files.config("n2").keys()).tokens();
    Token token = files.issueToken("portal", Set.of(Role.GRANT, Role.AUDIT));
    ClusterFiles other = ClusterFiles.create(directory.resolve("other"), NODES, LeaseTerms.DEFAULT);

    assertThat(tokens.check(token.text())).isEqualTo(token);
    assertThatThrownBy(() -> tokens.check(other.profile().token()))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(() -> tokens.check("flt3" + token.text().substring(4)))
        .hasMessageContaining("damaged");
    assertThatThrownBy(() -> tokens.check("flt4" + token.text().substring(4)))
        .hasMessageContaining("damaged");
    assertThatThrownBy(() -> tokens.check("flt5" + token.text().substring(4)))
        .hasMessageContaining("version 1");
    assertThatThrownBy(() -> files.issueToken("a~admin", Set.of(Role.GRANT)))
        .hasMessageContaining("name");
    for (int i = 0; i < token.text().length(); i++) {
      StringBuilder changed = new StringBuilder(token.text());
      changed.setCharAt(i, (char) (changed.charAt(i) ^ 1));
      String cut = token.text().substring(0, i);
      assertThatThrownBy(() -> tokens.check(changed.toString()))
          .isInstanceOf(FencelineException.class);
      assertThatThrownBy(() -> tokens.check(cut)).isInstanceOf(FencelineException.class);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          api_listen    | api_lisen      | unknown key 'api_lisen'
          : 1,          | : 2,           | format version 2
          3500          | 9000           | breaks the 5 s promise
          3500          | 3.5            | must be a whole number
          false         | 0              | must be true or false
          127.0.0.1:3   | 127.0.0.1      | in 'api_listen'
          127.0.0.1:3   | 127.0.0.1:2    | must all differ
          [::1]:4       | 127.0.0.1:1    | have the same address
          "n1",         | "n7",          | must include this node
          "keys" :      | "data" :       | Duplicate field 'data'
          "name" :      | // "name" :    | the key 'name' is missing
          "joining" :   | "joining"      | line 14
          """)
  void aFaultInTheConfigurationIsNamed(String good, String bad, String cause) throws IOException {
    Path file = files.configFile("n1");
    Files.writeString(file, Files.readString(file).replace(good, bad));

    assertThatThrownBy(() -> ServerConfig.read(file))
        .hasMessageContainingAll(file.toString(), cause);
  }
}
