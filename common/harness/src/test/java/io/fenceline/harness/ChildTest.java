package io.fenceline.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildTest {
  @Test
  void itHasStoppedWhenTheSignalReturnsAndAnswersOnceResumed() throws Exception {
    try (Child child = Child.interactive(List.of("cat"))) {
      assertThat(child.signal("STOP")).isTrue();
      assertThat(Files.readString(Path.of("/proc/" + child.process().pid() + "/status")))
          .contains("(stopped)");
      child.tell("é");
      assertThat(child.signal("CONT")).isTrue();
      assertThat(child.reply()).isEqualTo("é");
      child.endInput();
      assertThat(child.signal("CONT")).isFalse();
      assertThat(child.ask("anyone?")).isNull();
    }
  }

  @Test
  void closingEndsItsDescendantsAndKillingDoesNot() throws Exception {
    List<String> command = List.of("sh", "-c", "sleep 60 & echo $!; wait");
    Child killed = Child.interactive(command);
    Child closed = Child.interactive(command);
    ProcessHandle orphan = ProcessHandle.of(Long.parseLong(killed.reply())).orElseThrow();
    ProcessHandle ended = ProcessHandle.of(Long.parseLong(closed.reply())).orElseThrow();
    try {
      killed.kill();
      closed.close();
      // A process that has ended has no command, whether or not it has been reaped.
      Wait.until("its end", Duration.ofSeconds(30), () -> ended.info().command().isEmpty());
      assertThat(orphan.info().command()).isPresent();
    } finally {
      orphan.destroyForcibly();
    }
  }

  @Test
  void aWaitFailsWithTheLogOfAProcessThatHasExited(@TempDir Path directory) throws Exception {
    try (Child child = Child.start(directory.resolve("log"), List.of("echo", "no such port"))) {
      assertThatIOException()
          .isThrownBy(() -> child.awaitOutput("ready"))
          .withMessageContaining("no such port");
    }
  }
}
