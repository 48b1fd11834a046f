package io.fenceline.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A child process, which is killed when this JVM exits. It either writes to a log file, or is
 * driven line by line over its input and output.
 */
public final class Child implements AutoCloseable {
  private static final Set<Child> OPEN = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> OPEN.forEach(Child::close)));
  }

  private final Process process;
  private final @Nullable File log;
  private final PrintStream input;

  private Child(ProcessBuilder builder) throws IOException {
    process = builder.start();
    log = builder.redirectOutput().file();
    input = new PrintStream(process.getOutputStream(), true, UTF_8);
    OPEN.add(this);
  }

  /** Starts a process with the builder's own redirections. */
  public static Child start(ProcessBuilder builder) throws IOException {
    return new Child(builder);
  }

  /** Starts a command in the log's directory. The log is started afresh. */
  public static Child start(Path log, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(log.resolveSibling(".").toFile());
    return start(builder.redirectErrorStream(true).redirectOutput(log.toFile()));
  }

  /** Starts a command for {@link #ask}. Its errors go where this JVM's do. */
  public static Child interactive(List<String> command) throws IOException {
    return start(new ProcessBuilder(command).redirectError(Redirect.INHERIT));
  }

  /** Starts a main class from this JVM's class path. */
  public static Child java(Path log, String mainClass, Object... arguments) throws IOException {
    return start(log, javaCommand(mainClass, arguments));
  }

  /** The command that {@link #java} starts. */
  public static List<String> javaCommand(String mainClass, Object... arguments) {
    JavaCommand java = JavaCommand.COMPONENT.with("-Xmx1g");
    if (Runtime.version().feature() >= 23) {
      java = java.with("--sun-misc-unsafe-memory-access=allow");
    }
    return java.forMain(mainClass, arguments);
  }

  /** Writes a line to its input. If it has ended, the next {@link #reply} shows that. */
  public void tell(String line) {
    input.println(line);
  }

  /** The next line of its output, or null once it has ended. */
  public @Nullable String reply() throws IOException {
    return process.inputReader(UTF_8).readLine();
  }

  public @Nullable String ask(String line) throws IOException {
    tell(line);
    return reply();
  }

  /** Closes its input, and waits for it to exit by itself. */
  public void endInput() {
    input.close();
    process.onExit().join();
  }

  /** Waits for the process to exit, and fails with its log unless it succeeded. */
  public void finish() throws IOException, InterruptedException {
    if (process.waitFor() != 0) {
      throw new IOException("exit status " + process.exitValue() + ":\n" + output());
    }
  }

  /** Waits for a condition, and fails with the log if the process exits first. */
  public void await(String what, Callable<Boolean> condition) throws Exception {
    Wait.until(
        what + " (see " + log + ")",
        Duration.ofMinutes(2),
        () -> {
          boolean alive = process.isAlive();
          boolean met = condition.call();
          if (!met && !alive) {
            throw new IOException(
                "exit status %d while waiting for %s:\n%s"
                    .formatted(process.exitValue(), what, output()));
          }
          return met;
        });
  }

  /** Waits until the process has printed the text. */
  public void awaitOutput(String text) throws Exception {
    await('"' + text + '"', () -> output().contains(text));
  }

  /** All that the process has printed. */
  public String output() throws IOException {
    return Files.readString(Objects.requireNonNull(log, "it has no log file").toPath());
  }

  public Process process() {
    return process;
  }

  /**
   * Sends a signal by its name. After STOP it waits until every thread has stopped, which takes a
   * while on a busy machine.
   *
   * @return false if the process has gone
   */
  public boolean signal(String name) throws IOException, InterruptedException {
    return signal(process.toHandle(), name);
  }

  /** The same for any process. */
  public static boolean signal(ProcessHandle process, String name)
      throws IOException, InterruptedException {
    String script =
        "kill -$0 $1 && while [ $0 = STOP ] && grep -qs '^State:.[RSD]' /proc/$1/task/*/status; do :; done";
    return process.isAlive()
        && new ProcessBuilder("sh", "-c", script, name, "" + process.pid()).start().waitFor() == 0;
  }

  /** Sends SIGKILL to this process alone, as in a crash, and waits for it to be gone. */
  public void kill() {
    process.destroyForcibly().onExit().join();
    OPEN.remove(this);
  }

  /** Kills it with all its descendants. */
  @Override
  public void close() {
    List<ProcessHandle> descendants =
        // The id of a process that has ended may be a stranger's by now.
        process.isAlive() ? process.descendants().toList() : List.of();
    kill();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }
}
