package io.fenceline.agent;

import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Drives a {@link WorkerMain} process, one line each way. */
public final class Worker implements AutoCloseable {
  public final Process process;

  private final Child child;

  Worker(Path directory, String name, List<String> prefix) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        JavaCommand.COMPONENT
            .with("-Xmx32m", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1")
            .forMain(WorkerMain.class.getName(), directory, name));
    child = Child.start(new ProcessBuilder(command).redirectErrorStream(true));
    process = child.process();
  }

  public void tell(String command) {
    child.tell(command);
  }

  /** Null once the process has ended. */
  public String reply() throws IOException {
    return child.reply();
  }

  public String ask(String command) throws IOException {
    return child.ask(command);
  }

  public Worker leased() throws IOException {
    String reply = ask("lease");
    if (!"true".equals(reply)) {
      throw new AssertionError("no lease: " + reply);
    }
    return this;
  }

  public void signal(String name) throws IOException, InterruptedException {
    if (!child.signal(name)) {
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
    child.kill();
  }
}
