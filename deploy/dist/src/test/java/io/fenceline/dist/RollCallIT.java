package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollCallIT {
  private static final String CALLED = "All 1 stopped; 1 confirmed; 0 silent";

  @Test
  void itIsShownExportedAndVerifiedWithItsReceipt(@TempDir Path directory) throws Exception {
    Shell shell = Shell.in(directory);
    shell.ok("up --port 0");
    var options = GuardOptions.of(shell.file(".fenceline/run/local"), "cache-1", "cache", "ops");
    try (Guard guard = Guard.open(options)) {
      guard.awaitLease(Duration.ofSeconds(30));
      shell.ok("grant --patient ada --app sleep --scope labs");

      assertThat(shell.ok("revoke --patient ada").out()).contains("All 1 stopped.");
      assertThat(shell.ok("receipt wait 1").out()).contains(CALLED);
      assertThat(shell.ok("receipt show 1").out())
          .contains(CALLED)
          .doesNotContainIgnoringCase("fenced");
      shell.ok("receipt export 1 --html");
      assertThat(shell.ok("receipt export 1").out()).contains("receipt-1.roll-call");
    } finally {
      shell.ok("down");
      Files.copy(shell.file(".fenceline/receipt.pub"), shell.file("key"));
      shell.ok("down --delete");
    }

    assertThat(shell.file("receipt-1.html")).content().contains(CALLED);
    String verify = "verify --key key receipt-1.json";
    List<String> second =
        List.of(
            "node",
            Shell.HOME + "/receipt/verifier/verify.mjs",
            "key",
            "receipt-1.json",
            "receipt-1.roll-call");
    assertThat(shell.ok(verify + " receipt-1.roll-call").out())
        .contains(CALLED, "So is its roll call");
    assertThat(shell.run(second).expect(0).out()).contains("1 confirmed; 0 silent");

    Path call = shell.file("receipt-1.roll-call");
    Files.writeString(call, Files.readString(call).replace("\"confirmed\":1", "\"confirmed\":0"));
    assertThat(shell.fenceline(verify).expect(1).out())
        .contains("NOT VERIFIED receipt-1.roll-call");
    shell.run(second).expect(1);
    Files.delete(call);
    assertThat(shell.ok(verify).out()).contains("All 1 stopped.").doesNotContain("So is its");
  }
}
