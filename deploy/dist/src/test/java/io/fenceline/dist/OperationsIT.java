package io.fenceline.dist;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.harness.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an administrator and an auditor do with the command, on a running cluster. */
class OperationsIT {
  private static final String GRANT = "--patient ada --app sleep --scope labs";

  private Shell shell;
  private JsonNode cluster;

  @BeforeEach
  void up(@TempDir Path directory) throws Exception {
    shell = Shell.in(directory);
    // Claimed here, so that no other test takes a port while its node is down or yet to join.
    cluster = shell.ok("up --json --port " + FreePorts.inARow(30)).json();
    shell.ok("grant " + GRANT);
  }

  @AfterEach
  void down() throws Exception {
    shell.ok("down --delete");
    assertThat(shell.file(".fenceline")).doesNotExist();
  }

  @Test
  void tokensHaveRolesAndCanBeWithdrawn() throws Exception {
    String id =
        shell.ok("token issue desk --role revoke --out desk --json").json().get("id").asText();
    shell.fenceline("grant --dir desk " + GRANT).expect(1);
    assertThat(shell.ok("revoke --dir desk --json " + GRANT).json().get("requester").asText())
        .isEqualTo("desk");
    assertThat(shell.ok("receipt search --patient ada").out()).contains("desk", "complete");

    shell.ok("token withdraw " + id);
    assertThat(shell.fenceline("revoke --dir desk " + GRANT).expect(1).err()).contains("withdrawn");
  }

  @Test
  void theAgentNeedsAtMost128MegabytesBesideItsTable() throws Exception {
    Stream<String> rows = IntStream.range(0, 100_000).mapToObj(i -> "p" + i + ",sleep,labs");
    Files.write(
        shell.file("many.csv"), Stream.concat(Stream.of("patient,app,scope"), rows).toList());
    shell.ok("grant --file many.csv");
    shell.ok("revoke --file many.csv");

    String pid = Files.readString(shell.file(".fenceline/hosts/local/pid")).split("\\s", -1)[0];
    String resident =
        Files.readAllLines(Path.of("/proc", pid, "status")).stream()
            .filter(line -> line.startsWith("VmHWM:"))
            .collect(joining());
    assertThat(Long.parseLong(resident.replaceAll("\\D", ""))).isBetween(30_000L, 128L * 1_024);
  }

  @Test
  void aNodeJoinsAndLeaves() throws Exception {
    // Nodes are ten ports apart and use three, so the fourth fits between the first two.
    String api = cluster.at("/api/0").asText();
    int port = Integer.parseInt(api.substring(api.indexOf(':') + 1)) + 3;
    shell.ok("node issue n4=127.0.0.1:" + port);
    Process joining = shell.start("log --config .fenceline/nodes/n4/node.json");
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(shell.file("background.log")).contains("n4 serves"));
      shell.ok("node add n4");
      assertThat(shell.ok("status --json").json().get("nodes")).hasSize(4);
      shell.ok("node remove n4");
      assertThat(shell.ok("status --json").json().get("nodes")).hasSize(3);
    } finally {
      joining.destroyForcibly().waitFor();
    }
  }

  @Test
  void receiptsOutliveNewKeysAndARestore() throws Exception {
    shell.ok("revoke " + GRANT);
    shell.ok("grant --epoch 1 " + GRANT);
    shell.ok("receipt export 1 --out old.json");
    shell.ok("checkpoint kept.json");
    Path backup = Path.of(shell.ok("backup n1 --json").json().get("directory").asText());
    shell.run(List.of("cp", "-r", backup.toString(), "backup")).expect(0);
    shell.ok("key rotate");
    shell.ok("down");
    shell.fenceline("status --timeout 1").expect(3);

    for (String node : List.of("n1", "n2", "n3")) {
      String home = ".fenceline/nodes/" + node;
      Files.move(shell.file(home + "/data"), shell.file("lost-" + node));
    }
    shell.ok("restore backup");
    // An agent refuses a log with another history, until its table is cleared as by a reboot.
    shell.run(List.of("rm", "-r", "" + shell.file(".fenceline/run/local").toRealPath())).expect(0);
    shell.ok("up");

    shell.ok("keyring create ring");
    shell.ok("keyring add ring");
    shell.fenceline("grant --epoch 1 " + GRANT).expect(1);
    assertThat(shell.ok("checkpoint kept.json").out()).contains("none was rewritten");
    shell.ok("receipt export 1 --out new.json");
    assertThat(shell.file("new.json"))
        .content()
        .isNotEqualTo(Files.readString(shell.file("old.json")));
    shell.ok("verify old.json new.json");
    Files.writeString(
        shell.file("forged.json"),
        Files.readString(shell.file("old.json")).replace("\"ada\"", "\"bob\""));
    assertThat(shell.fenceline("verify forged.json").expect(1).out()).contains("NOT VERIFIED");
    assertThatEveryAnswerAdmitsTheRestore();
  }

  private void assertThatEveryAnswerAdmitsTheRestore() throws Exception {
    for (String command :
        List.of(
            "grants --patient newcomer",
            "grants --patient ada",
            "receipt search --patient newcomer",
            "receipt search --case lost",
            "revoke --patient newcomer",
            "bundle all.bundle --from 2020-01-01T00:00:00Z")) {
      assertThat(shell.fenceline(command).out().replaceAll("\\s+", " "))
          .as(command)
          .contains("restored from a backup")
          .doesNotContain("never granted", "had ever been granted");
    }
  }
}
