package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One command starts three sites, with which a newcomer can rehearse the loss of one. */
class LocalSitesIT {
  private static final String GRANT = "--timeout 60 --app sleep --scope labs --json --patient ";

  @Test
  void theSitesAreApartAndSurviveTheLossOfTheLeadingOne(@TempDir Path directory) throws Exception {
    Shell shell = Shell.in(directory);
    assertThat(shell.fenceline("up --sites --round-trips 25,45").expect(2).err())
        .contains("three times");
    assertThat(shell.file(".fenceline")).doesNotExist();

    shell.ok("up --sites --nodes 3 --port 0");
    try {
      assertThat(shell.ok("status --json").json().get("nodes").findValuesAsText("site"))
          .containsExactlyInAnyOrder("east", "central", "west");
      shell.ok("grant " + GRANT + "ada");
      shell.ok("grant " + GRANT + "bob");
      JsonNode receipt = shell.ok("revoke " + GRANT + "ada").json();
      // Wherever the leader is, a commit and the farthest host take this long.
      assertThat(
              Duration.between(
                  time(receipt, "/requested/earliest"), time(receipt, "/completed/latest")))
          .isGreaterThan(Duration.ofMillis(25 + 45));

      for (String home : List.of("nodes/n1", "hosts/local")) {
        String pid = Files.readString(shell.file(".fenceline/" + home + "/pid")).strip();
        ProcessHandle process = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
        process.destroyForcibly();
        await().atMost(Duration.ofMinutes(1)).until(() -> process.info().arguments().isEmpty());
      }
      assertThat(shell.ok("revoke " + GRANT + "bob").json().hasNonNull("completed")).isTrue();

      shell.ok("up");
      assertThat(shell.ok("down --json").json().get("stopped"))
          .extracting(JsonNode::asText)
          .containsExactly("central", "local", "west", "n1", "n2", "n3", "delays");
    } finally {
      shell.ok("down --delete");
    }
  }

  private static Instant time(JsonNode receipt, String field) {
    return Instant.parse(receipt.at(field).asText());
  }
}
