package io.fenceline.cli.service;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.ShutdownHook;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Leftovers;
import io.fenceline.client.StatedSweep;
import io.fenceline.data.Erasure;
import io.fenceline.data.Purger;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.jdbc.DatabaseErasure;
import io.fenceline.jdbc.GuardedDataSource;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description =
        "Deletes the revoked rows of a PostgreSQL database's protected tables. Runs until SIGTERM.")
public final class PurgeCommand extends ClientCommand {
  private static final Duration REMINDER = Duration.ofSeconds(30);

  @Option(
      names = "--host-dir",
      required = true,
      paramLabel = "DIR",
      description = "The agent's host directory.")
  Path hostDirectory = Path.of("");

  @Option(
      names = "--database",
      required = true,
      paramLabel = "URL",
      description =
          "A JDBC URL with a role that may select and delete. The password comes from ~/.pgpass.")
  String url = "";

  @Option(
      names = "--owner",
      required = true,
      paramLabel = "TEAM",
      description = "The team that answers for it in receipts.")
  String owner = "";

  @Option(
      names = "--store",
      paramLabel = "NAME",
      description =
          "State this declared store's erasure, with its owner's token from --dir or --profile.")
  @Nullable String store;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    if (!url.startsWith("jdbc:postgresql:")) {
      throw new IllegalArgumentException(
          "--database takes a URL such as jdbc:postgresql://HOST/NAME?user=ROLE");
    }
    var database = new PGSimpleDataSource();
    database.setUrl(url);
    var options = GuardOptions.of(hostDirectory, "purge", "purger", owner);
    try (Guard guard = Guard.open(options.withEnforcement(Enforcement.RECEIVER))) {
      var source = new GuardedDataSource(guard, database);
      List<String> tables = startPurging(source);
      if (store != null) {
        startStating(guard, source, store);
      }
      ShutdownHook.stopAtExit(guard::close);
      while (!guard.awaitLease(REMINDER)) {
        note("Still no lease from the agent in " + hostDirectory + ", so no revoke may be known.");
      }
      print(Map.of("tables", tables), () -> "Purging " + String.join(", ", tables));
      new CountDownLatch(1).await();
      return Exit.DONE;
    } catch (SQLException failure) {
      throw new IllegalStateException(failure.getMessage(), failure);
    } finally {
      // The purger ends once nothing else refers to its pool.
      Reference.reachabilityFence(database);
    }
  }

  /** A wrong name or token is refused at once, but an outage of the log must not stop the purge. */
  private void startStating(Guard guard, GuardedDataSource source, String name)
      throws IOException, SQLException {
    try {
      var _ = FencelineClient.await(client().stores().beginSweep(name));
    } catch (FencelineException e) {
      if (e.problem().status() < 408) {
        throw e;
      }
      note("The erasure will be stated once the log answers: " + e.getMessage());
    }
    var database = new DatabaseErasure(guard, source);
    var sweep = new StatedSweep(client(), name, guard::position, new Eraser(database));
    var _ = Purger.start(guard, sweep::runIfDue);
  }

  private record Eraser(DatabaseErasure database) implements StatedSweep.Eraser {
    @Override
    public Leftovers erase(long through) throws SQLException {
      Erasure.Left left = database.erase(through);
      return new Leftovers(left.kept(), left.exceptions());
    }

    @Override
    public String mark() throws SQLException {
      return database.mark();
    }

    @Override
    public boolean wasRestoredSince(String mark) throws SQLException {
      return database.wasRestoredSince(mark);
    }
  }

  private static List<String> startPurging(GuardedDataSource source) throws SQLException {
    source.verify();
    List<String> tables = source.purgedTables();
    if (tables.isEmpty()) {
      throw new IllegalStateException(
          "this role has no table to purge. It needs SELECT and DELETE on both names of a protected table that is purged by default, and the setting fenceline.purge on");
    }
    return tables;
  }
}
