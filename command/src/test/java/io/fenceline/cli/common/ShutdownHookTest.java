package io.fenceline.cli.common;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** A service ends although nobody reads its output. */
@Timeout(90)
class ShutdownHookTest {
  /** Logs more than a pipe holds, and then blocks in a write of its own. */
  public static final class Service {
    private Service() {}

    public static void main(String[] args) throws Exception {
      ShutdownHook.stopAtExit(() -> System.out.println("stopped"));
      LoggerFactory.getLogger(Service.class).warn("x".repeat(4 << 20));
      System.in.read();
      if (args[0].equals("fails")) {
        ShutdownHook.exitSoon(Exit.REFUSED);
      }
      System.out.println("blocking");
      System.err.println("its last words");
    }
  }

  @ParameterizedTest
  @CsvSource({"fails, 1", "is terminated, 143"})
  void itEndsInOrder(String how, int status) throws Exception {
    Process service = new ProcessBuilder(Child.javaCommand(Service.class.getName(), how)).start();
    try {
      assertThat(service.getErrorStream().read()).as("the start of the long line").isPositive();
      service.getOutputStream().close();
      var said = service.inputReader();
      assertThat(said.readLine()).isEqualTo("blocking");
      if (!how.equals("fails")) {
        // The process's own destroy would close the pipes.
        service.toHandle().destroy();
      }

      assertThat(service.waitFor(30, SECONDS)).as("it has ended").isTrue();
      assertThat(service.exitValue()).isEqualTo(status);
      assertThat(said.readLine()).isEqualTo("stopped");
    } finally {
      service.destroyForcibly();
    }
  }
}
