package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Targets;
import io.fenceline.fhir.ConsentBatch.Option;
import io.fenceline.receipt.Target;
import java.time.Clock;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** One run, and what it reported. */
final class Load implements Outcome {
  final Map<Target, Integer> revokes = new ConcurrentHashMap<>();
  final List<String> notes = new CopyOnWriteArrayList<>();
  final List<Unmet> unmet = new CopyOnWriteArrayList<>();
  final List<Held> holds = new CopyOnWriteArrayList<>();
  final AtomicInteger grants = new AtomicInteger();

  static Load of(FencelineClient client, boolean dryRun, JsonNode... resources) {
    return with(
        client, dryRun ? Set.of(Option.WHOLE, Option.DRY_RUN) : Set.of(Option.WHOLE), resources);
  }

  static Load overruling(FencelineClient client, JsonNode... resources) {
    return with(client, Set.of(Option.OVERRULE), resources);
  }

  static Load with(FencelineClient client, Set<Option> options, JsonNode... resources) {
    return with(client, options, batch -> {}, resources);
  }

  static Load exportedAt(FencelineClient client, Instant began, JsonNode... resources) {
    return with(client, Set.of(Option.WHOLE), batch -> batch.exportedAt(began), resources);
  }

  private static Load with(
      FencelineClient client,
      Set<Option> options,
      Consumer<ConsentBatch> setUp,
      JsonNode[] resources) {
    Load load = new Load();
    ConsentBatch batch = new ConsentBatch(Clock.systemUTC(), load);
    setUp.accept(batch);
    for (JsonNode resource : resources) {
      batch.add("here", resource);
    }
    batch.apply(client, options, task -> new Thread(task).start());
    return load;
  }

  /** These patients' live grants, and their ends. */
  static Map<Target, Instant> live(FencelineClient client, Collection<String> patients) {
    Map<Target, Instant> live = new HashMap<>();
    for (String patient : patients) {
      await(client.grantsOf(Targets.patient(patient))).stream()
          .filter(ListedGrant::live)
          .forEach(
              one -> live.put(one.target(), Objects.requireNonNullElse(one.ends(), Instant.MAX)));
    }
    return live;
  }

  @Override
  public void held(Held held) {
    holds.add(held);
  }

  @Override
  public void granted() {
    grants.incrementAndGet();
  }

  @Override
  public void revoked(Target target, int liveGrants) {
    revokes.put(target, liveGrants);
  }

  @Override
  public void unmet(Unmet unmet) {
    if (!unmet.kind().isUsualInAHistory()) {
      notes.add(unmet.why());
      this.unmet.add(unmet);
    }
  }
}
