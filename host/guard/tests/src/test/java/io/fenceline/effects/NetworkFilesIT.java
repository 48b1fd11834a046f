package io.fenceline.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.harness.Child;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What is written to an open file of a network file system is on its server before the receipt. */
@Tag("java17")
class NetworkFilesIT extends OnCluster {
  private static final List<String> WAYS = List.of("stream", "buffer", "channel", "random", "sink");

  private static final String MOUNT =
      "exec 3<>/dev/fuse; : >\"$0\"; mount -i -t %s"
          + " -o fd=3,rootmode=100000,user_id=0,group_id=0 lazy \"$0\";";

  @Test
  void nothingReachesTheServerAfterTheReceipt() throws Exception {
    Path server = directory.resolve("server");
    var each = new SoftAssertions();
    try (Child writer = start(server)) {
      for (String way : WAYS) {
        for (String work : List.of("effect", "unit")) {
          assertThat(writer.ask(work + " " + way)).isEqualTo("written");
          each.assertThat(server).content().endsWith(work + " " + way);
        }
      }
      assertThat(writer.ask("exempt stream")).isEqualTo("written");
      revoke();
      String atReceipt = Files.readString(server);
      writer.endInput();
      each.assertThat(server).hasContent(atReceipt + "exempt stream");
    }
    each.assertAll();
  }

  @Test
  void writeThatTheServerDoesNotTakeFails() throws Exception {
    Path server = directory.resolve("server");
    try (Child writer = start(server)) {
      assertThat(writer.ask("effect stream")).isEqualTo("written");
      Files.delete(server);
      Files.createDirectory(server);
      for (String way : WAYS) {
        assertThat(writer.ask("effect " + way)).as(way).isEqualTo("failed");
        assertThat(writer.ask("unit " + way)).as(way).isEqualTo("failed");
      }
      assertThat(revoke().openWork()).isEmpty();
      writer.endInput();
    }
  }

  @Test
  void mountOfAnObjectStoreTakesNothingUnderATicketUntilItIsDeclared() throws Exception {
    Path server = directory.resolve("server");
    try (Child writer = start(server, "fuse.s3fs")) {
      for (String way : List.of("stream", "buffer", "channel", "random", "sink", "copy")) {
        assertThat(writer.ask("effect " + way)).as(way).isEqualTo("told to declare");
        assertThat(writer.ask("unit " + way)).as(way).isEqualTo("told to declare");
      }
      assertThat(writer.ask("declared stream")).isEqualTo("written");
      writer.endInput();
    }
    assertThat(server).hasContent("declared stream");
  }

  private Child start(Path server) throws Exception {
    return start(server, "fuse.glusterfs");
  }

  private Child start(Path server, String type) throws Exception {
    String mount = MOUNT.formatted(type);
    String file = directory.resolve("file").toString();
    try (Child trial = Child.interactive(List.of("unshare", "--mount", "sh", "-ec", mount, file))) {
      assumeTrue(trial.process().waitFor() == 0, "this user can mount no FUSE file system");
    }
    fixture(server, new byte[0]);
    String script = mount + " \"$@\" serves <&3 & exec 3<&-; \"$@\" writes \"$0\" || :; kill $!";
    var command = new ArrayList<>(List.of("unshare", "--mount", "sh", "-ec", script, file));
    command.addAll(Child.javaCommand(Program.class.getName(), host.directory(), ticket, server));
    return Child.interactive(command);
  }

  /** Writes each line of its input, in the work and the way that the line names. */
  static final class Program {
    private interface Way {
      void write(byte[] bytes) throws IOException;
    }

    private Program() {}

    public static void main(String[] args) throws Exception {
      if (args[3].equals("serves")) {
        LazyFileServer.main(new String[] {args[2]});
        return;
      }
      Guard own = Guard.open(GuardOptions.of(Path.of(args[0]), "writer", "test", "tests"));
      Ticket ticket = Ticket.parse(args[1]);
      Path path = Path.of(args[4]);
      Map<String, Way> ways =
          Map.of(
              "stream", new FileOutputStream(path.toFile(), true)::write,
              "buffer", new BufferedOutputStream(new FileOutputStream(path.toFile(), true))::write,
              "channel", Files.newOutputStream(path, StandardOpenOption.APPEND)::write,
              "random", new RandomAccessFile(path.toFile(), "rw")::write,
              "sink", GuardedFile.append(path)::write,
              "copy", bytes -> Files.copy(Path.of(args[2]), path));
      var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(" ", -1);
        own.awaitLease(PATIENCE);
        if (words[0].equals("declared")) {
          Gate.declare("file:" + path);
          words[0] = "effect";
        }
        try {
          write(own, ticket, words[0], ways.get(words[1]), line.getBytes(UTF_8));
          System.out.println("written");
        } catch (IOException | UncheckedIOException failure) {
          failure.printStackTrace();
          System.out.println(
              failure.toString().contains("or declare") ? "told to declare" : "failed");
        }
      }
      own.close();
    }

    private static void write(Guard own, Ticket ticket, String work, Way way, byte[] bytes)
        throws Exception {
      if (work.equals("effect")) {
        own.<IOException>run(ticket, permit -> way.write(bytes));
        return;
      }
      var unit = new UnitOfWork(own);
      unit.add(List.of(ticket));
      try (Permit.Scope scope = work.equals("unit") ? unit.makeCurrent() : Gate.exempt()) {
        way.write(bytes);
      }
    }
  }
}
