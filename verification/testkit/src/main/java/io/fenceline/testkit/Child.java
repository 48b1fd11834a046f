package io.fenceline.testkit;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** A child process that writes to a log file, and is killed when this JVM exits. */
public final class Child implements AutoCloseable {
  private final Process process;
  private final Path log;
  private final Thread killAtExit;

  private Child(Process process, Path log) {
    this.process = process;
    this.log = log;
    killAtExit = new Thread(this::kill);
    Runtime.getRuntime().addShutdownHook(killAtExit);
  }

  /** Starts a command. The log is started afresh. */
  public static Child start(Path log, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(log.resolveSibling(".").toFile());
    builder.redirectErrorStream(true).redirectOutput(Redirect.to(log.toFile()));
    return new Child(builder.start(), log);
  }

  /** Starts a main class from this JVM's class path. */
  public static Child java(Path log, String mainClass, Object... arguments) throws IOException {
    return start(log, javaCommand(mainClass, arguments));
  }

  /** The command that {@link #java} starts. */
  public static List<String> javaCommand(String mainClass, Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-Xmx1g", "--enable-native-access=ALL-UNNAMED", "-XX:+EnableDynamicAgentLoading"));
    if (Runtime.version().feature() >= 23) {
      command.add("--sun-misc-unsafe-memory-access=allow");
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return command;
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
            throw new IOException("exited while waiting for " + what + ":\n" + output());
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
    return Files.readString(log);
  }

  public Process process() {
    return process;
  }

  /** Sends a signal by its name. After STOP it waits until every thread has stopped. */
  public void signal(String name) throws IOException, InterruptedException {
    String script =
        "kill -$0 $1; while [ $0 = STOP ] && grep -qs '^State:.[RSD]' /proc/$1/task/*/status; do :; done";
    new ProcessBuilder("sh", "-c", script, name, "" + process.pid()).start().waitFor();
  }

  @Override
  public void close() {
    kill();
    Runtime.getRuntime().removeShutdownHook(killAtExit);
  }

  private void kill() {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }
}
