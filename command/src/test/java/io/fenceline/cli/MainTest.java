package io.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.ServerConfig;
import io.fenceline.base.KeyRingFile;
import io.fenceline.base.KeyStores;
import io.fenceline.base.Ticket;
import io.fenceline.cli.local.AgentConfig;
import io.fenceline.client.Profile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that need no running cluster. */
class MainTest {
  private static final String INIT =
      "init --dir DIR/c --node n1=127.0.0.1 --node n2=127.0.0.2 --node n3=[::1]:9000";

  @TempDir Path directory;
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "revoke | give --patient",
        "revoke --patient= --app=sleep | --patient is empty",
        "grant --app=sleep --dry-run | --dry-run needs --file",
        "revoke --app=sleep --whole=apps | --whole needs --file",
        "revoke --file=x --whole | say which",
        "revoke --file=x --column=MRN | as in --column",
        "receipt search --from=2027-02-01T00:00Z --until=2027-01-01T00:00Z | must be before",
        "revoke --app=sleep --file=x | --app does not go with --file",
        "revoke --file=DIR/none.csv | none.csv does not exist",
        "revok | fenceline revoke",
        "status --dir=DIR | fenceline up",
        "verify --dir=DIR x | --key",
        "receipt search --from=yesterday | 2027-01-31T09:00:00Z",
        "init --dir=DIR --node=n1=127.0.0.1 | five log nodes, or three",
        "init --dir=DIR --node=127.0.0.1 | n1=10.0.0.1",
        INIT + " --site=n1=east,n2=east,n3=west | east would hold 2 of the 3",
        INIT + " --site=n1=east,n2=west | must name each",
        INIT + " --site=n1=a,n2=b,n3=c --leading-site=d | no node is at the leading site",
      })
  void badInputIsNamedAndChangesNothing(String words, String message) {
    assertThat(run(words + " --json")).isEqualTo(2);
    assertThat(err.toString()).contains(message).doesNotContain("\tat ");
    assertThat(out.toString()).startsWith("{\"error\":");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aNodeThatJoinsAClusterWithSitesNeedsOneAndLearnsTheLeadingOne() throws IOException {
    assertThat(run(INIT + " --site=n1=a,n2=b,n3=c --leading-site=b")).isZero();
    assertThat(run("node issue n4=127.0.0.4 --dir DIR/c")).isEqualTo(2);
    assertThat(run("node issue n4=127.0.0.4 --dir DIR/c --site=c")).isZero();

    ServerConfig config = ServerConfig.read(directory.resolve("c/nodes/n4/node.json"));
    assertThat(config.site()).isEqualTo("c");
    assertThat(config.leadingSite()).isEqualTo("b");
  }

  @Test
  void issuedFilesWorkWhereverTheyAreCopied() throws IOException {
    assertThat(run(INIT)).isZero();
    assertThat(run("credential issue h1 --dir DIR/c")).isZero();
    assertThat(run("token issue desk --role revoke,audit --dir DIR/c --out DIR/t")).isZero();
    Path host = Files.move(directory.resolve("c/hosts/h1"), directory.resolve("h"));
    Path caller = Files.move(directory.resolve("t"), directory.resolve("caller"));

    AgentConfig agent = AgentConfig.read(host.resolve("agent.json"));
    assertThat(agent.logs()).containsExactly("127.0.0.1:7402", "127.0.0.2:7402", "[::1]:9001");
    assertThat(agent.options().credential().name()).isEqualTo("h1");
    assertThat(Profile.read(caller.resolve("client.json")).authority()).hasParent(caller);
    assertThat(ServerConfig.read(directory.resolve("c/nodes/n3/node.json")).apiListen())
        .isEqualTo("[::1]:9002");
  }

  @Test
  void neverReplacesStartsOrDeletesARealClustersFiles() throws IOException {
    run(INIT);
    String key = Files.readString(directory.resolve("c/receipt.pub"));
    assertThat(run(INIT)).isEqualTo(2);
    assertThat(run("up --dir DIR/c")).isEqualTo(2);
    assertThat(run("down --delete --dir DIR/c")).isEqualTo(2);
    assertThat(run("up --dir DIR")).isEqualTo(2);
    assertThat(directory.resolve("c/receipt.pub")).hasContent(key);
  }

  @Test
  void aKeyRingIsPrivateAndOnlyGrows() throws IOException {
    Path ring = directory.resolve("ring");
    assertThat(run("keyring add DIR/ring --permanent")).isEqualTo(2);
    assertThat(run("keyring create DIR/ring --dir DIR")).isEqualTo(2);
    assertThat(err.toString()).contains("found no cluster");
    assertThat(run("keyring create DIR/ring --permanent")).isZero();
    String first = Files.readString(ring);
    assertThat(run("keyring create DIR/ring --permanent")).isEqualTo(2);
    assertThat(run("keyring add DIR/ring --json --permanent")).isZero();
    assertThat(Files.readString(ring)).startsWith(first).hasLineCount(3);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(ring)))
        .isEqualTo("rw-------");
    assertThat(out.toString()).doesNotContainPattern("[0-9a-f]{64}");

    String torn = first + "0123";
    Files.writeString(ring, torn);
    assertThat(run("keyring add DIR/ring --permanent")).isEqualTo(2);
    assertThat(err.toString()).contains("line 3 of the key ring is damaged");
    assertThat(ring).hasContent(torn);
    assertThat(directory.resolve("ring.new")).doesNotExist();
  }

  @Test
  void aKeyIsDestroyedOnlyOnceEveryStoreHasShownThatItIsUnneeded() throws IOException {
    Path ring = directory.resolve("ring");
    KeyRingFile.create(ring, _ -> new Ticket(1, 2, 3, 0));
    KeyRingFile.addKey(ring);
    var keys = KeyRingFile.parse(Files.readString(ring));
    long old = keys.get(0).id();
    long newest = keys.get(1).id();
    String destroy = "keyring destroy DIR/ring " + keys.get(0);
    assertKeyIsKept("keyring destroy DIR/ring " + keys.get(1), "add another first");
    assertKeyIsKept("keyring destroy DIR/ring 0", "has no key 0");
    assertKeyIsKept(destroy, "no store is listed");
    assertKeyIsKept("keyring store DIR/ring ../ring", "a store's name has");
    assertThat(run("keyring store DIR/ring labs")).isZero();
    assertKeyIsKept(destroy, "labs has not been counted");

    Path census = directory.resolve("ring.stores/labs");
    Files.writeString(census, KeyStores.census(List.of(), Map.of()));
    assertKeyIsKept(destroy, "since 'fenceline keyring retire'");
    Files.writeString(census, KeyStores.census(List.of(old), Map.of(old, 7L)));
    assertKeyIsKept(destroy, "labs has values that need it: 7");
    Files.writeString(census, KeyStores.census(List.of(old), Map.of()).replace("end", ""));
    assertKeyIsKept(destroy, "damaged");
    Files.writeString(census, KeyStores.census(List.of(old), Map.of(newest, 7L)));
    assertThat(run("keyring store DIR/ring labs")).isZero();
    assertThat(run(destroy)).isZero();
    assertThat(out.toString()).contains("backups");
    assertThat(KeyRingFile.parse(Files.readString(ring)))
        .map(KeyRingFile.Key::id)
        .containsExactly(newest);

    KeyRingFile.addKey(ring);
    assertKeyIsKept("keyring destroy DIR/ring " + keys.get(1), "is permanent");
  }

  private void assertKeyIsKept(String words, String why) throws IOException {
    err.getBuffer().setLength(0);
    assertThat(run(words)).isEqualTo(2);
    assertThat(err.toString()).contains(why);
    assertThat(Files.readString(directory.resolve("ring"))).hasLineCount(3);
  }

  @ParameterizedTest
  @CsvSource({"bundle, 300", "status, 15"})
  void aBundleKeepsTryingForLongerThanOtherRequests(String command, int seconds) {
    assertThat(run(command + " --help")).isZero();
    assertThat(out.toString())
        .containsIgnoringWhitespaces("keeps trying. Default: " + seconds + ".");
  }

  private int run(String words) {
    String[] args = words.replace("DIR", directory.toString()).split(" ");
    return Main.run(new PrintWriter(out, true), new PrintWriter(err, true), args);
  }
}
