package io.fenceline.cli.demo;

import java.io.IOException;
import java.nio.file.Path;

/** The demo's handle on one {@link WorkerMain} process. */
record Worker(String name, String host, Process process) {
  static Worker start(String kind, String host, int number, Path sharedDirectory)
      throws IOException {
    String name = kind + "-" + number;
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+EnableDynamicAgentLoading",
            "-cp",
            System.getProperty("java.class.path"),
            WorkerMain.class.getName(),
            sharedDirectory.toString(),
            name,
            kind);
    return new Worker(name, host, builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
  }

  void send(String line) throws IOException {
    process.outputWriter().write(line + "\n");
    process.outputWriter().flush();
  }

  String answer() throws IOException {
    String line = process.inputReader().readLine();
    return line == null ? "has ended" : line;
  }

  void awaitLease() throws IOException {
    send(WorkerMain.AWAIT_LEASE);
    String answer = answer();
    if (!answer.equals(WorkerMain.READY)) {
      throw new IllegalStateException(name + " " + answer);
    }
  }

  void signal(String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + process.pid();
    if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
      throw new IllegalStateException(command + " failed");
    }
  }
}
