package io.fenceline.cli.cluster;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.Restore;
import io.fenceline.base.Reachable;
import io.fenceline.cli.common.BaseCommand;
import io.fenceline.cli.common.DirectoryOption;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Address;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.client.Profile;
import io.fenceline.receipt.Printable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Founds the cluster again from a backup, in the cluster's directory.",
      "Receipts are kept. Every grant, ticket, token and credential ends, since the backup cannot"
          + " know which were revoked or withdrawn later. To keep stored data, see 'recover'."
    })
public final class RestoreCommand extends BaseCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final int DIAL_MILLIS = 2_000;

  private record Result(List<String> nodes, Path replaced, @Nullable String lost) {}

  @Parameters(
      paramLabel = "BACKUP",
      description =
          "A directory from 'fenceline backup', or a surviving node's 'data', which is newer.")
  Path backup = Path.of("");

  @Option(
      names = "--old-log-is-off",
      description = "Your word that the old log is off, although something answers in its place.")
  boolean oldLogIsOff;

  @Mixin final ArchiveOption archive = new ArchiveOption();
  @Mixin final DirectoryOption directory = new DirectoryOption();

  @Override
  protected Exit run() throws IOException {
    ClusterFiles files = directory.open();
    if (!oldLogIsOff) {
      refuseWhileTheLogAnswers(files);
    }
    Restore restore = Restore.run(files, backup);
    print(
        new Result(restore.nodes(), restore.replaced(), restore.lost()),
        () ->
            """
            Restored %s, with new keys. The former keys and hosts are in %s.
            1. On each node's machine, move the old data away. Copy each %s/nodes/NAME whole to
               its machine, and start them all.
            2. Issue a new credential for each host, and a new token for each caller. Trust each
               issuer of sign-ins again. Repeat what was set or declared after the backup: stores,
               components, the archive, hosts set aside and the bars of pools.
            3. On each host, stop the agent, remove its table and start it. Restart each caller.
            4. Give 'revoke --evidence' any later receipts, which also places their bars again.
            5. Grant again from your record of consent.
            6. Give auditors and witnesses the new receipt.pub, which lists the nodes' new keys.
            """
                .formatted(String.join(", ", restore.nodes()), restore.replaced(), directory.path));
    if (restore.lost() != null) {
      note(
          "The backup was taken from a damaged disk, which had lost "
              + restore.lost()
              + ". The rest is restored.");
    }
    nameDropped(restore, this::note);
    return archive.finds(restore.archive(), backup, this::note)
            && restore.lost() == null
            && restore.dropped().isEmpty()
        ? Exit.DONE
        : Exit.LOOK_AGAIN;
  }

  static void nameDropped(Restore restore, Consumer<Object> notes) {
    for (String request : restore.dropped()) {
      notes.accept(
          Printable.of(
              "NOT RESTORED, since the node did not know whether it was accepted: "
                  + request
                  + ". Send it again."));
    }
  }

  /** The directory would lose the keys with which it administers that log. */
  private void refuseWhileTheLogAnswers(ClusterFiles files) throws IOException {
    Profile profile;
    try {
      profile = files.profile();
    } catch (IOException | IllegalArgumentException lockedOutAlready) {
      return;
    }
    if (profile.nodes().parallelStream().noneMatch(RestoreCommand::listens)) {
      return;
    }
    try (FencelineClient client = FencelineClient.open(profile.withPatience(PATIENCE))) {
      FencelineClient.await(client.restores());
    } catch (FencelineException e) {
      if (e.problem().is(Problem.Kind.UNAVAILABLE)) {
        return;
      }
    }
    throw new IllegalArgumentException(
        "nothing was changed, since the log in %s still answers, and a restore would lock this directory out of it. Stop its nodes first, or give --old-log-is-off if what answers is not the log that you replace"
            .formatted(files.profileFile()));
  }

  /** The client would spend all its patience on nodes that are down, as they usually are. */
  private static boolean listens(String node) {
    Address address = Address.parse(node);
    try (Socket socket = new Socket()) {
      socket.connect(
          Reachable.among(InetAddress.getAllByName(address.host()), address.port()), DIAL_MILLIS);
      return true;
    } catch (IOException down) {
      return false;
    }
  }
}
