package io.fenceline.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Drives a {@link WorkerMain} process, one line each way. */
public final class Worker implements AutoCloseable {
  public final Process process;

  private final PrintStream commands;
  private final BufferedReader replies;

  Worker(Path directory, String name, List<String> prefix) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-Xmx32m", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1"));
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+EnableDynamicAgentLoading",
            "-cp",
            System.getProperty("java.class.path")));
    command.addAll(List.of(WorkerMain.class.getName(), directory.toString(), name));
    process = new ProcessBuilder(command).redirectErrorStream(true).start();
    commands = new PrintStream(process.getOutputStream(), true, UTF_8);
    replies = process.inputReader(UTF_8);
  }

  public void tell(String command) {
    commands.println(command);
  }

  /** Null once the process has ended. */
  public String reply() throws IOException {
    return replies.readLine();
  }

  public String ask(String command) throws IOException {
    tell(command);
    return reply();
  }

  public Worker leased() throws IOException {
    String reply = ask("lease");
    if (!"true".equals(reply)) {
      throw new AssertionError("no lease: " + reply);
    }
    return this;
  }

  /** After STOP it waits until every thread has stopped, which takes a while on a busy machine. */
  public void signal(String name) throws IOException, InterruptedException {
    String script =
        "kill -$0 $1 && while [ $0 = STOP ] && grep -qs '^State:.[RSD]' /proc/$1/task/*/status; do :; done";
    if (new ProcessBuilder("sh", "-c", script, name, "" + process.pid()).start().waitFor() != 0) {
      throw new AssertionError("cannot send " + name);
    }
  }

  /** The tables or slots that a process has open, by names that only a debugger would use. */
  static List<Path> memory(ProcessHandle owner, String label) throws IOException {
    List<Path> found = new ArrayList<>();
    try (var descriptors = Files.list(Path.of("/proc/" + owner.pid() + "/fd"))) {
      for (Path each : descriptors.toList()) {
        try {
          if (Files.readSymbolicLink(each).toString().startsWith("/memfd:" + label)) {
            found.add(each);
          }
        } catch (NoSuchFileException closedMeanwhile) {
          // It was some other file.
        }
      }
    }
    return found;
  }

  @Override
  public void close() {
    commands.close();
    process.destroyForcibly().onExit().join();
  }
}
