package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one version of an R4 Consent says, in grants and denials. It is stored as it stands here, so
 * a change to its parts is a new format of {@link RecordStore}.
 *
 * @param id empty if it has none
 * @param patient empty for a version that says nothing, such as a deletion
 * @param provisional it is a draft, was refused, or is not yet committed. So it can take away what
 *     an earlier version gave, but gives nothing and lifts no denial.
 * @param decided when the patient decided it. Its permits count from the start, and its denials
 *     from the end.
 * @param permits those of an active Consent, including any that have run out
 * @param withdrawn the grants that it, or an earlier version, once gave or would have given
 */
record Consent(
    String id,
    String patient,
    Version version,
    boolean provisional,
    Span decided,
    List<Permit> permits,
    List<Target> withdrawn,
    List<Denial> denials) {

  /**
   * A grant, and its end if it has one.
   *
   * @param alias the app's reference, if it is granted under its identifier; or else empty
   */
  record Permit(Target target, @Nullable Instant ends, String alias) {
    boolean isInForce(Instant now) {
      return ends == null || ends.isAfter(now);
    }

    boolean endsAs(Permit other) {
      return Objects.equals(ends, other.ends);
    }

    /** Null stands for never. */
    boolean endsBefore(@Nullable Instant other) {
      return ends != null && (other == null || ends.isBefore(other));
    }
  }

  /** A version that gives and denies nothing. */
  static Consent empty(String id, String patient, Version version, boolean provisional) {
    return new Consent(
        id, patient, version, provisional, Span.ALWAYS, List.of(), List.of(), List.of());
  }

  Consent asProvisional() {
    return new Consent(id, patient, version, true, decided, permits, withdrawn, denials);
  }

  Consent withoutPermits() {
    return new Consent(id, patient, version, provisional, decided, List.of(), withdrawn, denials);
  }

  Consent withoutPermitsOf(Set<Target> grants) {
    List<Permit> rest = permits.stream().filter(one -> !grants.contains(one.target)).toList();
    return new Consent(id, patient, version, provisional, decided, rest, withdrawn, denials);
  }

  boolean hasExceptions() {
    return denials.stream().anyMatch(denial -> !denial.except().isEmpty());
  }

  /** As it would be read at that time, which is without the exceptions that have ended by then. */
  Consent at(Instant time) {
    if (!hasExceptions()) {
      return this;
    }
    Set<Target> over =
        permits.stream()
            .filter(one -> !one.isInForce(time))
            .map(Permit::target)
            .collect(Collectors.toSet());
    List<Denial> wider = denials.stream().map(one -> one.notExcepting(over)).distinct().toList();
    return new Consent(id, patient, version, provisional, decided, permits, withdrawn, wider);
  }

  /** The exception at whose end it begins to deny the grant, if it spares it only until then. */
  Optional<Permit> exceptionFor(Target named) {
    String app =
        permits.stream()
            .filter(permit -> permit.alias.equals(References.versionless(named.app())))
            .map(permit -> permit.target.app())
            .findFirst()
            .orElse(References.versionless(named.app()));
    Target grant = new Target(named.patient(), app, named.scope());
    Map<Instant, Permit> byEnd = new TreeMap<>();
    for (Permit permit : permits) {
      if (permit.ends != null && permit.target.app().equals(app)) {
        byEnd.putIfAbsent(permit.ends, permit);
      }
    }
    return byEnd.entrySet().stream()
        .filter(end -> !denies(grant) && at(end.getKey()).denies(grant))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /**
   * Its denials also cover the apps that these permits show to be the same under another name. Its
   * exceptions spare both names that it gives an app itself.
   */
  Consent denyingAliases(List<Permit> known) {
    Set<Denial> all = new LinkedHashSet<>();
    denials.forEach(denial -> all.add(exceptingAliases(denial)));
    for (Denial denial : denials) {
      for (Permit permit : known) {
        List<String> names = List.of(permit.target.app(), permit.alias);
        if (names.contains(denial.app())) {
          names.forEach(name -> all.add(new Denial(name, denial.type(), List.of())));
        }
      }
    }
    return new Consent(
        id, patient, version, provisional, decided, permits, withdrawn, List.copyOf(all));
  }

  private Denial exceptingAliases(Denial denial) {
    Stream<Target> others =
        permits.stream()
            .filter(one -> !one.alias.isEmpty() && denial.except().contains(one.target))
            .map(one -> new Target(patient, one.alias, one.target.scope()));
    return new Denial(
        denial.app(), denial.type(), Stream.concat(denial.except().stream(), others).toList());
  }

  Consent as(Version other) {
    return new Consent(id, patient, other, provisional, decided, permits, withdrawn, denials);
  }

  Consent denyingAsOf(Instant time) {
    Span span = new Span(decided.first(), time);
    return new Consent(id, patient, version, provisional, span, permits, withdrawn, denials);
  }

  /** The same, if these permits that it has as withdrawn have only come to their ends. */
  Consent merelyRunOut(List<Permit> over) {
    List<Target> taken = new ArrayList<>(withdrawn);
    List<Permit> all = new ArrayList<>(permits);
    over.stream().filter(one -> taken.remove(one.target)).forEach(all::add);
    return new Consent(
        id, patient, version, provisional, decided, List.copyOf(all), List.copyOf(taken), denials);
  }

  boolean implies(Denial denial) {
    return denials.stream().anyMatch(one -> one.implies(denial));
  }

  /** Whether it denies something, and nothing that the other had not under the same date. */
  boolean deniesOnlyAs(Consent other) {
    return !denials.isEmpty()
        && version.dated().equals(other.version.dated())
        && denials.stream().allMatch(other::implies);
  }

  boolean denies(Target grant) {
    return denials.stream().anyMatch(denial -> denial.touches(grant));
  }

  boolean gives(Target target, Instant now) {
    return permit(target).filter(permit -> permit.isInForce(now)).isPresent();
  }

  Optional<Permit> permit(Target target) {
    return permits.stream().filter(permit -> permit.target.equals(target)).findFirst();
  }

  /**
   * One without an id cannot be matched with its other versions. Each thing that it says is then a
   * version of whatever else was said of that grant without an id.
   */
  List<Consent> identified() {
    if (!id.isEmpty()) {
      return List.of(this);
    }
    List<Consent> parts = new ArrayList<>();
    permits.forEach(one -> parts.add(part(one.target, List.of(one), List.of(), List.of())));
    withdrawn.forEach(one -> parts.add(part(one, List.of(), List.of(one), List.of())));
    for (Denial one : denials) {
      Target denied = new Target(patient, one.app(), "deny " + one.type());
      parts.add(part(denied, List.of(), List.of(), List.of(one)));
    }
    return parts;
  }

  private Consent part(Target of, List<Permit> given, List<Target> taken, List<Denial> denied) {
    String name = "(" + of.app() + " " + of.scope() + ")";
    Version byDate = new Version(0, version.updated(), version.dated());
    return new Consent(name, patient, byDate, provisional, decided, given, taken, denied);
  }

  /**
   * The later of two versions. If neither is, it gives only what both give, and denies what either
   * does. So the result does not depend on which came first, or how often.
   *
   * @param mayExtend if neither is the later, the other's ends count, and not the earlier ones
   */
  Consent merge(Consent other, Predicate<Target> mayExtend, Instant now) {
    if (version.follows(other.version)) {
      return replacing(other, now);
    }
    if (other.version.follows(version)) {
      return other.replacing(this, now);
    }
    return new Consent(
            id,
            patient,
            version.latest(other.version),
            provisional,
            decided.hull(other.decided),
            sharedPermits(other, mayExtend),
            List.of(),
            Stream.concat(denials.stream(), other.denials.stream()).distinct().toList())
        .replacing(this, now)
        .replacing(other, now);
  }

  /** What is left of this under a later version that is provisional. */
  Consent limitedBy(Consent later, Instant now) {
    List<Permit> shared = sharedPermits(later, grant -> false);
    return new Consent(id, patient, version, provisional, decided, shared, List.of(), denials)
        .replacing(this, now);
  }

  /** A digest of what it says, whatever its dates. A collision only has a version refused. */
  int fingerprint() {
    return RecordStore.digest(List.of(id, permits, withdrawn, denials));
  }

  private List<Permit> sharedPermits(Consent other, Predicate<Target> mayExtend) {
    return permits.stream()
        .flatMap(mine ->
            other.permit(mine.target).stream()
                .map(theirs ->
                    mayExtend.test(mine.target) || theirs.endsBefore(mine.ends) ? theirs : mine))
        .toList();
  }

  private Consent replacing(Consent earlier, Instant now) {
    Set<Target> taken = new LinkedHashSet<>(withdrawn);
    taken.addAll(earlier.withdrawn);
    earlier.permits.stream()
        .filter(one -> one.isInForce(now))
        .forEach(one -> taken.add(one.target));
    permits.stream().filter(one -> one.isInForce(now)).forEach(one -> taken.remove(one.target));
    return new Consent(
        id, patient, version, provisional, decided, permits, List.copyOf(taken), denials);
  }
}
