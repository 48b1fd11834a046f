package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a component that runs as another user can do to the host's files. */
class AccessIT extends OnLiveHost {
  private static final int OTHER = 54_321;

  @BeforeEach
  void needsRoot() throws IOException {
    assumeTrue((int) Files.getAttribute(scratch, "unix:uid") == 0, "needs root to change user");
    Files.setAttribute(scratch, "unix:mode", 0755);
  }

  private boolean otherUserCan(String command) throws IOException, InterruptedException {
    String script = "cd " + host.directory + " && " + command;
    return new ProcessBuilder(
                "setpriv",
                "--reuid=" + OTHER,
                "--regid=" + OTHER,
                "--clear-groups",
                "sh",
                "-c",
                script)
            .start()
            .waitFor()
        == 0;
  }

  @Test
  void userInTheDirectorysGroupCanRegisterAndTouchNothingElse() throws Exception {
    host.guard("g");
    assertThat(otherUserCan("true")).isFalse();
    Files.setAttribute(host.directory, "unix:gid", OTHER);
    Files.setAttribute(host.directory, "unix:mode", 0750);
    Path slot;
    try (var slots = Files.list(host.directory.resolve("slots"))) {
      slot = slots.findFirst().orElseThrow();
    }

    assertThat(otherUserCan("head -c 1 table && touch slots/own.new")).isTrue();
    assertThat(otherUserCan("true >> table")).isFalse();
    assertThat(otherUserCan("rm -f table")).isFalse();
    assertThat(otherUserCan("cat agent.lock")).isFalse();
    assertThat(otherUserCan("true >> " + slot)).isFalse();
    assertThat(otherUserCan("rm -f " + slot)).isFalse();
  }

  @Test
  void directoryThatIsOpenToAllAdmitsNoOtherUsersComponents() throws Exception {
    host.agent().close();
    Files.setAttribute(host.directory, "unix:mode", 0755);
    host.startAgent();
    assertThat(otherUserCan("true")).isTrue();
    assertThat(otherUserCan("touch slots/own.new")).isFalse();
  }
}
