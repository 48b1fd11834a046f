package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log node on a volume that is mounted noexec, in a mount namespace of its own. */
class NoexecIT {
  /** The node is stopped once it has said that it serves. */
  private static final String SCRIPT =
      """
      mount -t tmpfs -o noexec none volume
      "$0" init --dir volume/c --node "n1=127.0.0.1:$1" \\
        --node "n2=127.0.0.1:$(($1 + 3))" --node "n3=127.0.0.1:$(($1 + 6))" >/dev/null
      mkfifo said
      FENCELINE_JAVA_OPTS=-Djava.io.tmpdir=$PWD/$2 "$0" log --config volume/c/nodes/n1/node.json >said &
      if grep -m 1 serves said; then kill -9 $!; else wait $!; fi
      """;

  @TempDir Path directory;

  @Test
  void aNodeServesWithItsDataThereAndLeavesNoLibraryBehind() throws Exception {
    Path temporary = Files.createDirectory(directory.resolve("temporary"));

    assertThat(startWithTemporaryFilesIn("temporary").expect(0).out()).contains("n1 serves");
    assertThat(temporary).isDirectoryNotContaining("glob:**rocksdb*");
  }

  @Test
  void aNodeWhoseTemporaryDirectoryIsThereNamesTheCauseAndTheRemedy() throws Exception {
    assertThat(startWithTemporaryFilesIn("volume").expect(2).err())
        .contains("volume, which must be writable, and not mounted noexec", "-Djava.io.tmpdir=")
        .doesNotContain("\tat ");
  }

  private Shell.Result startWithTemporaryFilesIn(String name) throws Exception {
    Shell shell = Shell.in(directory);
    Files.createDirectory(shell.file("volume"));
    String launcher = shell.launcher().toString();
    String port = Integer.toString(FreePorts.inARow(9));
    return shell.run(
        List.of(
            "unshare", "--map-root-user", "--mount", "sh", "-ec", SCRIPT, launcher, port, name));
  }
}
