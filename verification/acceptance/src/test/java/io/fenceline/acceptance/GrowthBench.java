package io.fenceline.acceptance;

import static io.fenceline.acceptance.Edges.targets;
import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.Accepted;
import io.fenceline.client.Grant;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Prints the median time of each path at two sizes, ten times apart. A ratio over 10 is a fault.
 */
class GrowthBench extends OnSite {
  private static final int SMALL = 1_000;
  private static final int WARM_UPS = 2;
  private static final int ROUNDS = 7;

  private final Map<String, List<Double>> small = new LinkedHashMap<>();
  private final Map<String, List<Double>> large = new LinkedHashMap<>();

  @Override
  String jvmOptions() {
    return "-Xmx1g";
  }

  void main() throws Exception {
    runOutsideJunit(this::measure);
  }

  private void measure() throws Exception {
    site.addHost("h1");
    site.guard("h1");
    for (int round = -WARM_UPS; round < ROUNDS; round++) {
      run("small" + round, SMALL, round < 0 ? new LinkedHashMap<>() : small);
      run("large" + round, 10 * SMALL, round < 0 ? new LinkedHashMap<>() : large);
    }
    small.forEach((path, times) -> {
      double few = median(times);
      double many = median(large.getOrDefault(path, List.of()));
      IO.println("| %s | %.0f | %.0f | %.1f |".formatted(path, few, many, many / few));
    });
  }

  private void run(String name, int size, Map<String, List<Double>> times) {
    List<Target> spread = targets(size, i -> Targets.grant(name + "-" + i, name, "s"));
    time(times, "grant a batch", () -> grantAll(spread));
    time(times, "look a batch up", () -> await(client.lookUpBatch(spread)));
    time(times, "preview a batch", () -> await(client.preview(spread)));
    Accepted revoked = time(times, "revoke a batch", () -> client.revokeBatch(spread).await());
    time(times, "sum it up", () -> await(client.summary(revoked.first(), revoked.last())));
    Search page = Search.of(Targets.app(name)).withLimit(size / 10);
    time(times, "search, a page of a tenth", () -> await(client.search(page)));
    time(times, "revoke singly, all at once", () -> revokeEach(spread));

    List<Target> oneApp = targets(size, i -> Targets.grant(name + "-" + i, name + "-app", "s"));
    grantAll(oneApp);
    time(times, "revoke their app", () -> client.revoke(Targets.app(name + "-app")).await());
    List<Target> apps = targets(size, i -> Targets.grant(name + "-" + i, name + "-" + i, "s"));
    time(times, "grant, each to a new app", () -> grantAll(apps));

    List<Target> onePatient = targets(size, i -> Targets.grant(name, "app", "s" + i));
    time(times, "grant to one patient", () -> grantAll(onePatient));
    time(times, "list the patient", () -> await(client.grantsOf(Targets.patient(name))));
    time(times, "look the patient's up", () -> await(client.lookUpBatch(onePatient)));
    time(times, "revoke them in a batch", () -> client.revokeBatch(onePatient).await());
    time(times, "revoke the patient", () -> client.revoke(Targets.patient(name)).await());
  }

  private int grantAll(List<Target> targets) {
    List<Grant> grants = targets.stream().map(target -> new Grant(target, 0)).toList();
    return await(client.grantBatch(grants, true)).granted();
  }

  private long revokeEach(List<Target> targets) {
    List<CompletableFuture<?>> open = new ArrayList<>();
    targets.forEach(target -> open.add(client.revoke(target).complete()));
    open.forEach(CompletableFuture::join);
    return open.size();
  }

  private static <T> T time(Map<String, List<Double>> times, String path, Supplier<T> job) {
    long start = System.nanoTime();
    T result = job.get();
    times.computeIfAbsent(path, _ -> new ArrayList<>()).add((System.nanoTime() - start) / 1e6);
    return result;
  }

  private static double median(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}
