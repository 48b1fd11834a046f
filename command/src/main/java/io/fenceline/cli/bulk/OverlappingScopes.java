package io.fenceline.cli.bulk;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.fenceline.base.Texts;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Preview;
import io.fenceline.client.StillLive;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Points out live grants whose scopes share a word with one that a revoke names. */
public final class OverlappingScopes {
  /**
   * The log reads about 1,000 ordinary patients for one request, and then stops looking. A row may
   * take two, and each request takes a round trip.
   */
  private static final int ROWS_AT_ONCE = 480;

  private static final Splitter WORDS = Splitter.on(' ');

  private OverlappingScopes() {}

  public static String warning(Target live) {
    return ("patient '%s' has a LIVE grant to this app with the scope '%s', which this does not"
            + " cover; name that scope, or revoke the app in every scope")
        .formatted(Printable.of(live.patient()), Printable.of(live.scope()));
  }

  /** Each such grant, on the line of the row that it resembles. */
  static CompletableFuture<List<Row>> beside(FencelineClient client, List<Row> rows) {
    return beside(client, rows, ROWS_AT_ONCE);
  }

  private static CompletableFuture<List<Row>> beside(
      FencelineClient client, List<Row> rows, int atOnce) {
    List<Row> found = new ArrayList<>();
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    List<Row> scoped = rows.stream().filter(row -> !row.target().scope().isEmpty()).toList();
    for (List<Row> part : Lists.partition(scoped, atOnce)) {
      done =
          done.thenCompose(_ -> BatchSplitter.call(part, some -> look(client, some)))
              .thenAccept(found::addAll);
    }
    return done.thenApply(_ -> found);
  }

  private static CompletableFuture<List<Row>> look(FencelineClient client, List<Row> rows) {
    return client
        .preview(Lists.transform(rows, Row::target))
        .thenCompose(preview ->
            preview.stillLiveIncomplete() && rows.size() > 1
                ? beside(client, rows, rows.size() / 2)
                : CompletableFuture.completedFuture(found(preview, rows)));
  }

  private static List<Row> found(Preview preview, List<Row> rows) {
    return preview.stillLive().stream()
        .filter(live -> overlaps(live, rows.get(live.index())))
        .map(live -> new Row(rows.get(live.index()).line(), live.target(), 0, null))
        .toList();
  }

  private static boolean overlaps(StillLive live, Row row) {
    String asked = Texts.canonicalScope(row.target().scope());
    String other = live.target().scope();
    return !other.equals(asked)
        && !Collections.disjoint(WORDS.splitToList(asked), WORDS.splitToList(other));
  }
}
