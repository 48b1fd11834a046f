package io.fenceline.cli.demo;

import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The demo's handle on one {@link WorkerMain} process. */
record Worker(String name, String host, Child process) {
  static Worker start(String kind, String host, int number, Path sharedDirectory)
      throws IOException {
    String name = kind + "-" + number;
    List<String> command =
        JavaCommand.COMPONENT
            .with("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData")
            .forMain(WorkerMain.class.getName(), sharedDirectory, name, kind);
    return new Worker(name, host, Child.interactive(command));
  }

  String answer() throws IOException {
    return Objects.requireNonNullElse(process.reply(), "has ended");
  }

  void awaitLease() throws IOException {
    process.tell(WorkerMain.AWAIT_LEASE);
    String answer = answer();
    if (!answer.equals(WorkerMain.READY)) {
      throw new IllegalStateException(name + " " + answer);
    }
  }
}
