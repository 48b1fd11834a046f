package io.fenceline.cli.grants;

import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import io.fenceline.client.Revocation;
import io.fenceline.fhir.Consent;
import io.fenceline.fhir.ConsentReader;
import io.fenceline.fhir.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "consent",
    description = {
      "Grants and revokes as FHIR R4 Consent resources say.",
      "Each one that cannot be represented is named, and the others are applied."
    })
public final class ConsentCommand extends ClientCommand {
  /** Half of the searches that a node serves at once. */
  private static final int PATIENTS_AT_ONCE = 32;

  private static final int PROGRESS_EVERY = 10_000;

  record Result(boolean dryRun, long grants, long revokes, long notApplied) {}

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "NDJSON, one resource, or a Bundle.")
  List<Path> files = List.of();

  @Option(
      names = "--dry-run",
      order = 1,
      description = "Count what would change, and change nothing.")
  boolean dryRun;

  @Option(
      names = "--extend",
      order = 2,
      description =
          "Let live grants' ends move later. Only for files newer than every change so far.")
  boolean extend;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      order = 3,
      description = "The time zone of dates without a time. Default: this machine's.")
  ZoneId zone = ZoneId.systemDefault();

  private final IdentityHashMap<Consent, String> places = new IdentityHashMap<>();
  private final AtomicLong patientsDone = new AtomicLong();
  private final AtomicLong grants = new AtomicLong();
  private final AtomicLong revokes = new AtomicLong();
  private final AtomicLong notApplied = new AtomicLong();

  @Override
  protected Exit run() throws IOException {
    Collection<List<Consent>> patients = read();
    FencelineClient client = client();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Queue<List<Consent>> queue = new ConcurrentLinkedQueue<>(patients);
      Runnable work = () -> applyAll(client, queue, patients.size());
      Stream.generate(() -> CompletableFuture.runAsync(work, threads))
          .limit(PATIENTS_AT_ONCE)
          .toList()
          .forEach(FencelineClient::await);
    }
    Result result = new Result(dryRun, grants.get(), revokes.get(), notApplied.get());
    print(
        result,
        () ->
            "%s %,d grants and %,d revokes.%s"
                .formatted(
                    dryRun ? "It would make" : "Made",
                    result.grants,
                    result.revokes,
                    result.notApplied == 0
                        ? ""
                        : " NOT APPLIED: %,d, as named above.".formatted(result.notApplied)));
    return result.notApplied == 0 ? Exit.DONE : Exit.LOOK_AGAIN;
  }

  /** Each patient's Consents, which are weighed together wherever they stand in the files. */
  private Collection<List<Consent>> read() throws IOException {
    Map<String, List<Consent>> byPatient = new LinkedHashMap<>();
    BiConsumer<String, Consent> found =
        (place, consent) -> {
          places.put(consent, place);
          byPatient.computeIfAbsent(consent.patient(), _ -> new ArrayList<>()).add(consent);
        };
    for (Path file : files) {
      new ConsentFile(file, new ConsentReader(Clock.system(zone)), found, this::refuse).read();
    }
    if (byPatient.isEmpty() && notApplied.get() == 0) {
      throw new IllegalArgumentException("the files hold no resource");
    }
    return byPatient.values();
  }

  private void applyAll(FencelineClient client, Queue<List<Consent>> queue, int patients) {
    try {
      for (List<Consent> consents; (consents = queue.poll()) != null; ) {
        apply(client, consents);
        long done = patientsDone.incrementAndGet();
        if (done % PROGRESS_EVERY == 0) {
          note("%,d of %,d patients".formatted(done, patients));
        }
      }
    } finally {
      queue.clear();
    }
  }

  private void apply(FencelineClient client, List<Consent> consents) {
    Plan plan = new Plan(client, consents, extend);
    plan.unmet().forEach(unmet -> refuse(placeOf(unmet.consent()), unmet.why()));
    try {
      if (!dryRun) {
        plan.withdraw().forEach(Revocation::await);
      }
      revokes.addAndGet(plan.revokes().size());
      if (!dryRun) {
        plan.grant();
      }
      grants.addAndGet(plan.grants().size());
    } catch (FencelineException failure) {
      Problem problem = failure.problem();
      if (!problem.is(Problem.Kind.EPOCH_MISMATCH) && !problem.is(Problem.Kind.INVALID)) {
        throw failure;
      }
      refuse(
          placeOf(consents.getFirst()), "a grant of this patient failed: " + failure.getMessage());
    }
  }

  private String placeOf(Consent consent) {
    return places.getOrDefault(consent, "");
  }

  private void refuse(String place, String why) {
    notApplied.incrementAndGet();
    note(place + ": " + why);
  }
}
