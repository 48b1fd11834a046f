package io.fenceline.cli.bulk;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Missed;
import io.fenceline.client.Preview;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a revoke of one target would end now.
 *
 * @param known whether anything that it covers was ever granted
 */
record Coverage(int liveGrants, boolean known) {
  static CompletableFuture<List<Coverage>> of(FencelineClient client, List<Target> targets) {
    return targets.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : BatchSplitter.call(targets, part -> client.preview(part).thenApply(Coverage::each));
  }

  private static List<Coverage> each(Preview preview) {
    var unknown =
        preview.endedNothing().stream()
            .filter(missed -> !missed.known())
            .map(Missed::index)
            .collect(Collectors.toSet());
    return IntStream.range(0, preview.counts().size())
        .mapToObj(i -> new Coverage(preview.counts().get(i), !unknown.contains(i)))
        .toList();
  }
}
