package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.joining;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.Change;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.client.UsersFiles;
import io.fenceline.receipt.Printable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description = "Prints revokes, ends, holds and lifts in order, a line each.")
public final class WatchCommand extends ClientCommand {
  @Option(names = "--app", paramLabel = "APP", description = "Only what touches this app's grants.")
  @Nullable String app;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description =
          "Where to start, or 'now', unless the cursor's file exists. Default: the beginning.")
  @Nullable String after;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Go on from the cursor in this file, and save it there after each page.")
  @Nullable Path cursorFile;

  @Option(
      names = "--follow",
      description = "Wait for more, through any outage, until it is stopped.")
  boolean follow;

  @Override
  protected Exit run() throws IOException {
    String cursor =
        cursorFile != null && Files.exists(cursorFile)
            ? Files.readString(cursorFile).strip()
            : after;
    long completeThrough = 0;
    while (true) {
      Change.Page page = next(cursor);
      page.events().forEach(event -> print(event, () -> line(event)));
      // A script that acts on this line must have had every event up to it.
      long id = Math.min(page.completeThrough(), Long.parseLong(page.cursor().split("-", 3)[1]));
      if (id > completeThrough) {
        print(Map.of("kind", "complete", "through", id), () -> "complete through " + id);
        completeThrough = id;
      }
      // This flushes, so no saved cursor is past a line that was not written.
      if (spec.commandLine().getOut().checkError()) {
        throw new IOException("the output cannot be written");
      }
      if (cursorFile != null && !page.cursor().equals(cursor)) {
        UsersFiles.write(cursorFile, page.cursor() + "\n");
      }
      cursor = page.cursor();
      if (!follow && !page.more()) {
        note("Go on with --after " + cursor);
        return Exit.DONE;
      }
    }
  }

  private Change.Page next(@Nullable String cursor) throws IOException {
    while (true) {
      try {
        return await(client().changes(app, cursor, follow));
      } catch (FencelineException e) {
        if (!follow
            || Stream.of(Problem.Kind.UNAVAILABLE, Problem.Kind.OVERLOADED)
                .noneMatch(e.problem()::is)) {
          throw e;
        }
        note("Still trying: " + e.getMessage());
      }
    }
  }

  private static String line(Change event) {
    if (event.kind() == Change.Kind.GAP) {
      return event.recovery() == null
          ? "gap: the cluster was restored from a backup, and every grant has ended"
          : "gap: the cluster was recovered, and every grant is held until it is confirmed";
    }
    return Stream.of(
            event.receipt() + " " + event.kind().name().toLowerCase(Locale.ROOT),
            part("patient", event.patient()),
            part("app", event.app()),
            part("scope", event.scope()),
            part("case", event.caseReference()),
            event.closes() == null ? null : "closes " + event.closes(),
            event.bar() ? "and bar" : null)
        .filter(Objects::nonNull)
        .collect(joining(" "));
  }

  private static @Nullable String part(String name, @Nullable String text) {
    return text == null ? null : name + " '" + Printable.of(text) + "'";
  }
}
