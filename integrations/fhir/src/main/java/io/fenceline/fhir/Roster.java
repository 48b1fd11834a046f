package io.fenceline.fhir;

import static java.util.function.Predicate.not;

import io.fenceline.client.FencelineClient;
import io.fenceline.fhir.RecordStore.Stored;
import io.fenceline.fhir.RecordStore.Update;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the permits that an earlier whole export had and this one lacks, even if nothing else in it
 * leads to their patients.
 *
 * <p>The log cannot list its records. So the permits of a whole export are linked in a ring, in
 * which each id has a record that names the next. An export that has one of them finds the others,
 * and another tenant's export, which has none, finds nothing.
 */
final class Roster {
  static final String LACKS_MOST =
      "it lacks most of the patients whom an earlier whole export had beside its own, so THEIR GRANTS"
          + " STAY LIVE; if their Consents were deleted, load the server's history";

  record Link(String next) {}

  private final RecordStore<Link> links;
  private final Executor threads;
  private final Map<String, Stored<Link>> read = new ConcurrentHashMap<>();
  private final NavigableSet<String> members = new TreeSet<>();

  /** By id, the permits that the export lacks although they were written before it began. */
  private final Map<String, IdRecord> vanished = new ConcurrentHashMap<>();

  private final boolean lacksMost;

  Roster(FencelineClient client, List<Given> versions, @Nullable Instant began, Executor threads) {
    links = new RecordStore<>(client, "Next/", Link.class, new Link(""));
    this.threads = threads;
    List<Consent> all =
        versions.stream().map(Given::consent).filter(one -> !one.id().isEmpty()).toList();
    all.stream().filter(one -> !one.permits().isEmpty()).map(Consent::id).forEach(members::add);
    Set<String> shown = all.stream().map(Consent::patient).collect(Collectors.toSet());
    Set<String> unshown = ConcurrentHashMap.newKeySet();
    Map<String, IdRecord> lacking = new ConcurrentHashMap<>();
    RecordStore<IdRecord> ids = IdRecord.store(client);
    Set<String> next = follow(all.stream().map(Consent::id).collect(Collectors.toSet()));
    for (; !next.isEmpty() && unshown.size() <= shown.size(); next = follow(next)) {
      inBatches(
          next,
          some -> {
            for (Stored<IdRecord> one : ids.read(some)) {
              lacking.put(one.name(), one.value());
              one.value().standingPatients().filter(not(shown::contains)).forEach(unshown::add);
            }
          });
    }
    lacksMost = unshown.size() > shown.size();
    lacking.forEach((id, known) -> {
      if (began == null || !began.isAfter(known.lastWritten().plus(Version.STAMP_SLACK))) {
        members.add(id);
      } else if (!lacksMost) {
        vanished.put(id, known);
      }
    });
  }

  /** Such an export is more likely a part that was called whole, so nothing counts as vanished. */
  boolean lacksMost() {
    return lacksMost;
  }

  Set<String> vanished() {
    return vanished.keySet();
  }

  Set<String> patientsOfVanished() {
    return vanished.values().stream()
        .flatMap(IdRecord::standingPatients)
        .collect(Collectors.toSet());
  }

  /** Call once the patients' records have the absences, since the vanished leave the ring. */
  void save() {
    if (lacksMost) {
      return;
    }
    inBatches(
        members,
        some -> {
          List<Update> updates = new ArrayList<>();
          for (String id : some) {
            Stored<Link> stored = Objects.requireNonNull(read.get(id));
            Link link = new Link(Objects.requireNonNullElse(members.higher(id), members.first()));
            if (!link.equals(stored.value())) {
              updates.add(RecordStore.update(stored, link));
            }
          }
          // A link that another export has changed meanwhile is as good as this one's.
          var unused = links.write(updates);
        });
  }

  /** Reads these links, and returns the ids that they name and whose own are not read yet. */
  private Set<String> follow(Set<String> ids) {
    inBatches(ids, some -> links.read(some).forEach(one -> read.put(one.name(), one)));
    return ids.stream()
        .map(id -> Objects.requireNonNull(read.get(id)).value().next())
        .filter(next -> !next.isEmpty() && !read.containsKey(next))
        .collect(Collectors.toSet());
  }

  private void inBatches(Collection<String> ids, Consumer<List<String>> work) {
    Batches.untilDone(
        ids,
        threads,
        some -> {
          work.accept(some);
          return Set.of();
        });
  }
}
