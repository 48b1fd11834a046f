package io.fenceline.cli.grants;

import io.fenceline.cli.bulk.BatchSplitter;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.common.TargetOptions;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.jdbc.Backfill;
import io.fenceline.log.Limits;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backfill",
    description = {
      "Puts tickets on the rows that a PostgreSQL table already holds.",
      "It grants nothing. After any failure, run it again: it resumes."
    })
public final class BackfillCommand extends ClientCommand {
  private static final long PROGRESS_EVERY_NANOS = 1_000_000_000;

  record Result(long ticketed, long left, long foreign, boolean finished) {}

  @Option(
      names = "--database",
      paramLabel = "URL",
      required = true,
      order = 1,
      description =
          "A JDBC URL with the table's owner as its user. The password comes from ~/.pgpass.")
  String url = "";

  @Option(
      names = "--table",
      paramLabel = "NAME",
      required = true,
      order = 2,
      description = "As in SQL.")
  String table = "";

  @Option(
      names = "--patient-from",
      paramLabel = "SQL",
      required = true,
      order = 3,
      description = "The column, or an expression, that gives a row's patient.")
  String patientFrom = "";

  @Option(
      names = "--app",
      paramLabel = "ID",
      order = 4,
      description = "The app that every row came under.")
  @Nullable String app;

  @Option(
      names = "--app-from",
      paramLabel = "SQL",
      order = 5,
      description = "Or what gives each row's app.")
  @Nullable String appFrom;

  @Option(
      names = "--scope",
      paramLabel = "ID",
      order = 6,
      description = "The scope that every row came under.")
  @Nullable String scope;

  @Option(
      names = "--scope-from",
      paramLabel = "SQL",
      order = 7,
      description = "Or what gives each row's scope.")
  @Nullable String scopeFrom;

  /**
   * Gives tickets to rows that would otherwise be left without. It is off because a row does not
   * say which epoch it came under, so revoked data could become readable. Turn it on if such rows
   * were deleted at the revoke. See journal/fhir-consent.md.
   */
  @Option(
      names = "--granted-again",
      order = 8,
      description =
          "Also use grants that were revoked and given again. Only if no row is from before such a revoke.")
  boolean grantedAgain;

  @Option(
      names = "--finish",
      order = 9,
      description =
          "Once every row has tickets, require them and protect the table. Unguarded programs then fail.")
  boolean finish;

  private long shownNanos = System.nanoTime();
  private boolean passedOverRegrants;

  @Override
  protected Exit run() throws IOException {
    var columns =
        new Backfill.Key(patientFrom, sql("--app", app, appFrom), sql("--scope", scope, scopeFrom));
    if (!url.startsWith("jdbc:postgresql:")) {
      throw new IllegalArgumentException(
          "--database takes a URL such as jdbc:postgresql://HOST/NAME?user=OWNER");
    }
    FencelineClient client = client();
    try (Connection connection = DriverManager.getConnection(url)) {
      Backfill backfill = new Backfill(connection, table);
      Backfill.Progress done = backfill.fill(columns, keys -> tickets(client, keys), this::show);
      long foreign = backfill.countForeign(ownClusters(client));
      boolean isComplete = done.left() == 0 && foreign == 0;
      Result result = new Result(done.ticketed(), done.left(), foreign, finish && isComplete);
      if (result.finished) {
        backfill.finish();
      }
      print(result, () -> summary(result));
      return isComplete ? Exit.DONE : Exit.LOOK_AGAIN;
    } catch (SQLException failure) {
      throw new IllegalStateException(failure.getMessage(), failure);
    }
  }

  private static String sql(String option, @Nullable String value, @Nullable String expression) {
    if (value != null && expression == null) {
      return "E'"
          + TargetOptions.part(option, value).replace("\\", "\\\\").replace("'", "''")
          + "'";
    }
    if (value != null || expression == null) {
      throw new IllegalArgumentException("give one of %s and %<s-from".formatted(option));
    }
    return expression;
  }

  /** A grant's later epoch must not bring back rows that an earlier one's revoke has ended. */
  private Map<Backfill.Key, String> tickets(FencelineClient client, List<Backfill.Key> all) {
    List<Backfill.Key> keys = all.stream().filter(BackfillCommand::couldBeGranted).toList();
    List<Target> targets =
        keys.stream().map(key -> new Target(key.patient(), key.app(), key.scope())).toList();
    List<GrantState> states =
        keys.isEmpty()
            ? List.of()
            : FencelineClient.await(BatchSplitter.call(targets, client::lookUpBatch));
    Map<Backfill.Key, String> tickets = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      GrantState state = states.get(i);
      boolean wasRevoked = state.epoch() % Ledger.EPOCHS_SKIPPED_BY_RESTORE != 0;
      if (state.ticket() != null && (!wasRevoked || grantedAgain)) {
        tickets.put(keys.get(i), state.ticket());
      } else {
        passedOverRegrants |= state.ticket() != null;
      }
    }
    return tickets;
  }

  private static boolean couldBeGranted(Backfill.Key key) {
    var target = io.fenceline.protocol.pb.Target.newBuilder();
    try {
      Limits.check(
          target.setPatient(key.patient()).setApp(key.app()).setScope(key.scope()).build(), false);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private void show(Backfill.Progress progress) {
    if (System.nanoTime() - shownNanos >= PROGRESS_EVERY_NANOS) {
      shownNanos = System.nanoTime();
      note(
          "%d%% of the table: %,d rows got tickets, and %,d have none"
              .formatted(
                  100 * progress.pagesDone() / progress.pages(),
                  progress.ticketed(),
                  progress.left()));
    }
  }

  private String summary(Result result) {
    String done = "Put tickets on %,d rows. ".formatted(result.ticketed);
    if (result.foreign > 0) {
      done +=
          "%,d have another cluster's tickets, as after a restore. They get no new ones, since a revoke may have been lost: delete them, and import them again. "
              .formatted(result.foreign);
    }
    if (result.left > 0) {
      return done
          + "%,d have no live grant: find them by their null or empty 'tickets', grant or delete, and run this again."
              .formatted(result.left)
          + (passedOverRegrants
              ? " Some were granted again after a revoke; see --granted-again."
              : "");
    }
    return result.foreign > 0
        ? done.strip()
        : done
            + (result.finished
                ? "The table is protected."
                : "Stop the programs that are not guarded, and run this again with --finish.");
  }

  private static long[] ownClusters(FencelineClient client) {
    List<String> ids = new ArrayList<>(List.of(FencelineClient.await(client.status()).cluster()));
    FencelineClient.await(client.recovery()).ifPresent(last -> ids.addAll(last.lostClusters()));
    return ids.stream().mapToLong(HexFormat::fromHexDigitsToLong).toArray();
  }
}
