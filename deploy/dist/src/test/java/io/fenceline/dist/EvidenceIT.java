package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The commands that show evidence say only what it shows. */
class EvidenceIT extends OnLocalCluster {
  private static final String KEY = " --key .fenceline/receipt.pub";

  @Test
  void anObservingComponentIsNamedWhereverAccessIsSaidToHaveStopped() throws Exception {
    var options = GuardOptions.of(shell.file(".fenceline/run/local"), "portal-1", "web", "ops");
    try (Guard guard = Guard.open(options.observing())) {
      assertThat(guard.awaitLease(Duration.ofSeconds(30))).isTrue();
      shell.ok("grant --patient ada --app sleep --scope labs");
      String revoked = shell.ok("revoke --patient ada --case watched").out();
      String id = revoked.replaceFirst("(?s).*?receipt (\\d+).*", "$1");
      shell.ok("receipt export " + id + " --out ada.json");

      assertThat(
              List.of(
                  revoked,
                  shell.ok("receipt show " + id).out(),
                  shell.ok("verify ada.json" + KEY).out(),
                  shell.ok("verify ada.json ada.json" + KEY).out(),
                  shell.ok("bundle watched.bundle --case watched").out(),
                  shell.ok("status").out()))
          .allSatisfy(text -> assertThat(text).contains("guarded work", "portal-1", "observing"));
    }
  }

  @Test
  void aWiderRevokeCoversTheRowsBeneathItAndNoOthers() throws Exception {
    String rows = "patient,app,scope\nann,diary,labs\nbob,coach,labs\ncy,steps,labs\n";
    Files.writeString(shell.file("rows.csv"), rows);
    Files.writeString(shell.file("more.csv"), rows + "cy,coach,labs\n");
    shell.ok("grant --file more.csv");
    for (String target : List.of("--app diary", "--patient bob", "--patient cy --app steps")) {
      shell.ok("revoke --case wide " + target);
    }
    shell.ok("bundle wide.bundle --case wide");

    assertThat(shell.ok("verify wide.bundle --rows rows.csv" + KEY).out())
        .contains("each of your 3 rows", "3 of them by a wider revoke", "in no row: 0");
    assertThat(shell.fenceline("verify wide.bundle --rows more.csv" + KEY).expect(1).out())
        .contains("line 5: NOT REVOKED", "Rows that were not revoked: 1. ");
  }

  @Test
  void aWiderRevokeCoversRowsThatWereAlsoRevokedOneByOne() throws Exception {
    Files.writeString(shell.file("twice.csv"), "patient,app,scope\nflo,sleep,labs\n");
    shell.ok("grant --patient flo --app sleep --scope labs");
    shell.ok("grant --patient gus --app sleep --scope labs");
    shell.ok("revoke --file twice.csv --case twice");
    shell.ok("revoke --app sleep --case twice");
    shell.ok("bundle twice.bundle --case twice");

    assertThat(shell.ok("verify twice.bundle --rows twice.csv" + KEY).out())
        .contains("in no row: 0");
  }

  @Test
  void aKeptCheckpointOutlivesTheWithdrawalOfItsKeys() throws Exception {
    shell.ok("grant --patient eve --app old --scope labs");
    shell.ok("revoke --patient eve");
    shell.ok("checkpoint kept.json");
    shell.ok("bundle old.bundle --from 2020-01-01T00:00:00Z");
    var toWithdraw = shell.ok("key rotate --json").json().get("to_withdraw");
    List<String> trusted =
        new ArrayList<>(Files.readAllLines(shell.file(".fenceline/receipt.pub")));
    toWithdraw.forEach(line -> trusted.add(line.asText()));
    Files.write(shell.file("trusted.txt"), trusted);
    shell.ok("down");
    shell.ok("up");
    shell.ok("bundle new.bundle --from 2020-01-01T00:00:00Z --checkpoint kept.json");
    String second = Shell.HOME + "/receipt/verifier/verify.mjs";

    shell.ok("verify new.bundle --key trusted.txt --checkpoint kept.json");
    shell
        .run(List.of("node", second, "trusted.txt", "new.bundle", "--checkpoint", "kept.json"))
        .expect(0);
    assertThat(shell.ok("checkpoint kept.json --key trusted.txt").out())
        .contains("none was rewritten");
    assertThat(shell.fenceline("verify old.bundle --key trusted.txt").expect(1).out())
        .contains("withdrawn");
  }

  @Test
  void anEarlierReleasesDirectoryListsItsSignersAndLosesNoWithdrawal() throws Exception {
    Path file = shell.file(".fenceline/receipt.pub");
    List<String> generations = List.of("unrecorded", "stolen", "recorded", "present");
    Map<String, List<String>> keys = new HashMap<>();
    shell.ok("grant --patient gus --app old --scope labs");
    String id =
        shell.ok("revoke --patient gus").out().replaceFirst("(?s).*?receipt (\\d+).*", "$1");
    for (String generation : generations) {
      shell.ok("key rotate");
      shell.ok("down");
      shell.ok("up");
      shell.ok("receipt export %s --out %s.json".formatted(id, generation));
      keys.put(
          generation,
          shell.ok("key list --json").json().valueStream().map(key -> key.asText()).toList());
    }
    String oneLine = Files.readAllLines(file).getFirst() + "\n";
    Files.writeString(file, oneLine);
    Files.write(
        file.resolveSibling("signing-keys"),
        generations.stream().skip(1).flatMap(each -> keys.get(each).stream()).toList());
    Files.writeString(
        shell.file("theirs.pub"),
        keys.get("stolen").stream()
            .map(key -> "withdrawn " + key + "\r\n")
            .reduce("\ufeff" + oneLine, String::concat));
    assertThat(shell.ok("verify unrecorded.json").out()).contains("lists no signers");

    shell.ok("key publish --with theirs.pub");
    assertThat(shell.ok("verify recorded.json present.json").out()).doesNotContain("lists no");
    assertThat(shell.fenceline("verify unrecorded.json").expect(1).out()).contains("does not list");
    shell.ok("key publish --signers-of unrecorded.json --signers-of stolen.json");
    shell.ok("verify unrecorded.json");
    assertThat(shell.fenceline("verify stolen.json").expect(1).out()).contains("withdrawn");

    shell.fenceline("key withdraw " + keys.get("present").getFirst()).expect(2);
    shell.ok("key withdraw --former");
    shell.ok("key publish");
    shell.ok("verify present.json");
    assertThat(shell.fenceline("verify recorded.json").expect(1).out()).contains("withdrawn");
  }

  @Test
  void aPatientIsToldOnlyOfHerOwnHoldsAndSinceWhenAccessHasStopped() throws Exception {
    shell.ok("grant --patient first --app held --scope labs");
    long before = hold("--app held");
    shell.ok("hold lift " + before);
    shell.ok("grant --patient flo --app held --scope labs");
    long own = hold("--patient flo");
    long ofApp = hold("--app held");
    long lift = shell.ok("hold lift " + own + " --json").json().get("id").asLong();

    assertThat(shell.ok("receipt search --patient flo --holds").out())
        .contains("\n" + own + " ", "\n" + ofApp + " ", "lifted by " + lift)
        .doesNotContain("\n" + before + " ");
    assertThat(shell.ok("grants --patient flo").out())
        .contains("on hold, under hold " + ofApp)
        .contains("receipt " + own + " proves that it has had no access since");
    shell.ok("hold lift " + ofApp);
  }

  private long hold(String target) throws Exception {
    return shell.ok("hold place --case c --reason r --json " + target).json().get("id").asLong();
  }

  @Test
  void aSearchForAPatientAndAnAppDoesNotCountAnotherAppsGrant() throws Exception {
    shell.ok("grant --patient dee --app other --scope labs");
    shell.ok("revoke --patient dee");

    assertThat(shell.ok("receipt search --patient dee --app never").out())
        .contains("ENDED IN ALL", "never granted anything to 'never'");
  }
}
