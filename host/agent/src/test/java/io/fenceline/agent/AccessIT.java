package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceline.guard.internal.shm.FdBundle;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    return otherUserCan(command, Redirect.PIPE);
  }

  private boolean otherUserCan(String command, Redirect input)
      throws IOException, InterruptedException {
    String script = "cd " + host.directory + " && " + command;
    return new ProcessBuilder(
                "setpriv",
                "--reuid=" + OTHER,
                "--regid=" + OTHER,
                "--clear-groups",
                "sh",
                "-c",
                script)
            .redirectInput(input)
            .start()
            .waitFor()
        == 0;
  }

  @Test
  void userInTheDirectorysGroupCanRegisterAndTouchNothingElse() throws Exception {
    Worker worker = host.worker("w").leased();
    String table = FdBundle.label(FdBundle.TABLE_LABEL, host.agent().status().generation());
    List<Path> memories =
        List.of(
            Worker.memory(ProcessHandle.current(), table).getFirst(),
            Worker.memory(worker.process.toHandle(), FdBundle.SLOT_LABEL).getFirst());
    assertThat(otherUserCan("true")).isFalse();
    Files.setAttribute(host.directory, "unix:gid", OTHER);
    Files.setAttribute(host.directory, "unix:mode", 0750);

    assertThat(otherUserCan("head -c 1 table && test -w agent.sock")).isTrue();
    assertThat(otherUserCan("true >> table")).isFalse();
    assertThat(otherUserCan("rm -f table")).isFalse();
    assertThat(otherUserCan("cat agent.lock")).isFalse();
    assertThat(otherUserCan("rm -f agent.sock")).isFalse();
    // Even with a descriptor of the table or of another's slot, as the fd store would give
    // it.
    for (Path memory : memories) {
      assertThat(otherUserCan("true >> /proc/self/fd/0", Redirect.from(memory.toFile()))).isFalse();
    }
  }

  @Test
  void directoryThatIsOpenToAllAdmitsNoOtherUsersComponents() throws Exception {
    host.agent().close();
    Files.setAttribute(host.directory, "unix:mode", 0755);
    host.startAgent();
    assertThat(otherUserCan("true")).isTrue();
    assertThat(otherUserCan("test -w agent.sock")).isFalse();
  }
}
