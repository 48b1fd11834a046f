package io.fenceline.fhir;

import ca.uhn.fhir.rest.server.exceptions.ResourceVersionConflictException;
import ca.uhn.fhir.rest.server.exceptions.UnclassifiedServerFailureException;
import ca.uhn.fhir.rest.server.exceptions.UnprocessableEntityException;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.ConsentReader.Envelope;
import io.fenceline.fhir.Outcome.Unmet;
import io.fenceline.fhir.Reconciler.Mode;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes of Consents that a server stores together, and the answers that its caller gets. */
final class WriteSet {
  private static final String REPLACED = "(the stored version)";

  private record Asked(String id, @Nullable Target grant) {}

  private final FencelineClient client;
  private final ConsentReader reader;
  private final List<Given> versions = new ArrayList<>();
  private final Map<String, Write> byId = new HashMap<>();

  /** The withdrawals that are stored though they cannot be read, and why they cannot. */
  private final Map<Write, String> unreadable = new LinkedHashMap<>();

  private final Map<RefusedDenial, String> mayWithdraw = new LinkedHashMap<>();

  /** Null unless the log has been told that the writes are open. */
  private OpenWrite.@Nullable Name entry;

  /** What {@link #check} has found. */
  private final List<Outcome.Unmet> found = new ArrayList<>();

  private final boolean numbered;

  /** By id, the latest date of a permit that each new denial wins over. */
  private final Map<String, Instant> deniesUpTo = new HashMap<>();

  private boolean takesAway;

  /** Only a write that asks for more of a grant may move the end that someone else has set. */
  private final Set<Asked> askedForLonger = new HashSet<>();

  /** An update that changes what a Consent says is a decision of this moment, whatever its date. */
  private final Set<String> changed = new HashSet<>();

  /** An old record that is only saved again, or deleted, need not be ordered against a grant. */
  private final Set<String> notRedated = new HashSet<>();

  /** A grant that was revoked by other means does not stand in the way of other changes. */
  private final Set<Asked> askedBefore = new HashSet<>();

  /**
   * Reads the writes.
   *
   * @param numbered whether the server's version numbers can be relied on
   * @throws UnprocessableEntityException if one is active, and cannot be represented
   */
  WriteSet(
      FencelineClient client, ConsentReader reader, Collection<Write> writes, boolean numbered) {
    this.reader = reader;
    this.client = client;
    this.numbered = numbered;
    Instant now = reader.now();
    Map<Write, String> refused = new LinkedHashMap<>();
    for (Write write : writes) {
      if (numbered && write.onlyChangesTags()) {
        continue;
      }
      Envelope envelope = write.envelope(numbered, now);
      Given next;
      try {
        next =
            write.deletes
                ? new Given(write.id(), reader.deletion(envelope))
                : incoming(write, envelope);
      } catch (UnsupportedConsentException unsupported) {
        refused.put(write, String.valueOf(unsupported.getMessage()));
        continue;
      }
      // The record may lack the stored version, if that was written before it was kept.
      Consent earlier = replaced(write).orElse(null);
      if (earlier != null) {
        compare(earlier, next, now);
      }
      versions.add(next.with(timed(next.consent(), earlier, write, now)));
      byId.put(write.id(), write);
    }
    if (!refused.isEmpty()) {
      throw refusalOf(refused);
    }
  }

  /** Makes them later than all that the log has by now, whatever this server's clock says. */
  void followTheLog() {
    LogOrder order = new LogOrder(client);
    versions.replaceAll(one -> {
      Instant latest = deniesUpTo.get(one.place());
      Given timed = latest == null ? one : asking(() -> order.denying(one, latest));
      return numbered ? timed : asking(() -> order.written(timed));
    });
  }

  /**
   * Refuses the writes if they would not get their grants.
   *
   * @param sendIfCommitted applies another transaction's entry. A withdrawal that is stored must
   *     have ended its tickets before these writes are weighed, or a new permit would keep them.
   */
  void check(Predicate<String> sendIfCommitted) {
    Set<String> tried = new HashSet<>();
    for (boolean sentAny = true; sentAny; ) {
      found.clear();
      sentAny = false;
      for (String other : run(Mode.DRY_RUN, found::add).openWrites) {
        sentAny |= tried.add(other) && asking(() -> sendIfCommitted.test(other));
      }
    }
    found.removeIf(unmet -> unmet.place().equals(REPLACED));
    for (Outcome.Unmet unmet : found) {
      Write denying = byId.get(unmet.place());
      if (denying != null && unmet.why().startsWith(Plan.PART_DENIED)) {
        throw refusalOf(Map.of(denying, unmet.why()));
      }
    }
    found.forEach(this::refuse);
  }

  /** Has the log hold all that the checked writes take away. */
  void withdrawAs(OpenWrite.Name name) {
    entry = name;
    Set<String> held = hold(mayWithdraw);
    unreadable.forEach((write, why) -> {
      write.warn(why + ", so it ends only the grants that its earlier versions gave");
      held.forEach(write::warn);
    });
    // The log was away at the start. Only a patient's No must not wait for the operator.
    if (run(Mode.HOLD, unmet -> {}).foundHoldsOff() && onlyGives()) {
      throw unavailable(HoldsRequired.REMEDY);
    }
    for (Outcome.Unmet unmet : found) {
      Write write = byId.get(unmet.place());
      if (write != null && unmet.kind().leavesAccessLive()) {
        write.warn(unmet.why());
      }
    }
  }

  private boolean onlyGives() {
    return !takesAway
        && versions.stream()
            .filter(one -> !one.place().equals(REPLACED))
            .map(Given::consent)
            .allMatch(one -> one.denials().isEmpty() && !one.permits().isEmpty());
  }

  /** Turns a failure of the log into the answer that a server's caller gets. */
  static <T> T asking(Supplier<T> calls) {
    try {
      return calls.get();
    } catch (FencelineException failure) {
      throw unavailable(failure.getMessage());
    }
  }

  /** As {@link #apply}, if an earlier reading of the same writes has withdrawn under that name. */
  void applyAs(OpenWrite.Name name) {
    entry = name;
    apply();
  }

  /** Records the writes, which have been stored. A grant that fails stops none of their revokes. */
  void apply() {
    List<Outcome.Unmet> left = new ArrayList<>();
    run(Mode.APPLY, left::add);
    for (Outcome.Unmet unmet : left) {
      if (unmet.kind() == Outcome.Kind.FAILED
          && !askedBefore.contains(new Asked(unmet.place(), unmet.grant()))) {
        throw unavailable(unmet.why());
      }
    }
  }

  List<Given> versions() {
    return versions;
  }

  List<String> patients() {
    return new LateWrites(versions, null).patients();
  }

  /**
   * For when the request is gone, with the ends that they may move later as long as those stand.
   */
  LateWrites lateWithEnds() {
    return asking(() -> late(grant -> FencelineClient.await(client.lookUp(grant))));
  }

  /** The same, by the states that grants had before the commit, as far as those are known. */
  LateWrites late(Function<Target, @Nullable GrantState> before) {
    List<LateWrites.Extension> extensions = new ArrayList<>();
    for (Asked asked : askedForLonger) {
      Target grant = Objects.requireNonNull(asked.grant);
      GrantState state = before.apply(grant);
      if (state != null && state.ends() != null) {
        extensions.add(new LateWrites.Extension(asked.id, grant, state.epoch(), state.ends()));
      }
    }
    return new LateWrites(versions, extensions);
  }

  /** A denial that an update brings is decided now, and one that it keeps is not decided again. */
  private Consent timed(Consent next, @Nullable Consent earlier, Write write, Instant now) {
    if (next.denials().isEmpty()) {
      return next;
    }
    if (write.stored == null) {
      deniesUpTo.put(next.id(), next.version().dated().last());
      return next;
    }
    if (earlier != null && next.denials().stream().allMatch(earlier::implies)) {
      return write.storedAt != null && next.deniesOnlyAs(earlier)
          ? next.denyingAsOf(next.decided().noLaterThan(write.storedAt).last())
          : next;
    }
    if (write.isTheStoredVersion()) {
      return next;
    }
    changed.add(next.id());
    deniesUpTo.put(next.id(), Instant.MAX);
    return next.denyingAsOf(now);
  }

  private Given incoming(Write write, Envelope envelope) {
    Element json = new Element("Consent", write.written());
    try {
      return reader.read(write.id(), json, envelope);
    } catch (UnsupportedConsentException unsupported) {
      if (ConsentReader.isOver(json)) {
        unreadable.put(write, String.valueOf(unsupported.getMessage()));
        reader.mayWithdraw(json, envelope).ifPresent(one -> mayWithdraw.put(one, write.id()));
        return new Given(write.id(), reader.deletion(envelope));
      }
      throw unsupported;
    }
  }

  /** A denial is the patient's word even if it is not stored, so whatever it may cover is held. */
  private RuntimeException refusalOf(Map<Write, String> causes) {
    Map<RefusedDenial, String> denials = new LinkedHashMap<>();
    causes.keySet().forEach(write -> noteDenial(write, denials));
    if (!denials.isEmpty()) {
      // The answer speaks for the whole transaction, whose other denials are refused with these.
      versions.stream()
          .filter(one -> !one.consent().denials().isEmpty())
          .flatMap(one -> Stream.ofNullable(byId.get(one.place())))
          .filter(write -> write.stored == null || changed.contains(write.id()))
          .forEach(write -> noteDenial(write, denials));
    }
    return refusalHolding(denials, causes.values());
  }

  /** Refuses writes that it could read. What they may take away is held all the same. */
  RuntimeException refusal(List<Write> writes, String why) {
    Map<RefusedDenial, String> denials = new LinkedHashMap<>();
    for (Write write : writes) {
      if (!write.deletes) {
        noteDenial(write, denials);
        reader
            .mayWithdraw(
                new Element("Consent", write.written()), write.envelope(false, Instant.now()))
            .ifPresent(one -> denials.put(one, write.id()));
      }
    }
    return refusalHolding(denials, List.of(why));
  }

  private RuntimeException refusalHolding(
      Map<RefusedDenial, String> denials, Collection<String> causes) {
    Set<String> answer = new LinkedHashSet<>(causes);
    answer.addAll(hold(denials));
    return new UnprocessableEntityException(String.join("; ", answer));
  }

  private void noteDenial(Write write, Map<RefusedDenial, String> denials) {
    // It has no number, since the version that corrects it will get the same one.
    Envelope envelope = write.envelope(false, Instant.now());
    reader
        .mayDeny(new Element("Consent", write.written()), envelope)
        .ifPresent(denial -> denials.put(denial, write.id()));
  }

  /** Returns what the caller must be told. */
  private Set<String> hold(Map<RefusedDenial, String> denials) {
    Set<String> answer = new LinkedHashSet<>();
    if (!denials.isEmpty()) {
      Outcome noting =
          new Outcome() {
            @Override
            public void held(Held held) {
              answer.add("the grants that it may deny are HELD until someone decides");
            }

            @Override
            public void unmet(Unmet unmet) {
              if (unmet.kind().leavesAccessLive()) {
                answer.add(unmet.why());
              }
            }
          };
      SourceFacts facts =
          new SourceFacts((id, grant) -> false, id -> false, SourceFacts.Source.WRITES, false);
      Reconciler reconciler = new Reconciler(client, Mode.APPLY, facts, noting);
      denials.forEach(reconciler::doubt);
      run(reconciler, List.of());
    }
    return answer;
  }

  private Optional<Consent> replaced(Write write) {
    try {
      return Optional.ofNullable(write.stored)
          .map(json -> reader.read(new Element("Consent", json), write.storedEnvelope()));
    } catch (UnsupportedConsentException gaveNothing) {
      return Optional.empty();
    }
  }

  private void compare(Consent earlier, Given given, Instant now) {
    versions.add(new Given(REPLACED, earlier));
    // The stored version is read as an old one, in which no permit counts as cut short.
    Consent next = given.consent().merelyRunOut(given.pastTheirEnds());
    boolean samePermits = Set.copyOf(earlier.permits()).equals(Set.copyOf(next.permits()));
    boolean onlyRanOut = inForce(earlier, now).isEmpty() && next.permits().isEmpty();
    if ((!samePermits && !onlyRanOut) || !earlier.denials().containsAll(next.denials())) {
      changed.add(next.id());
    }
    boolean redated = next.decided().first().isAfter(earlier.version().dated().last());
    for (Consent.Permit permit : next.permits()) {
      if ((redated && !samePermits)
          || earlier.permit(permit.target()).stream()
              .allMatch(stored -> stored.endsBefore(permit.ends()))) {
        askedForLonger.add(new Asked(next.id(), permit.target()));
      }
    }
    if (next.patient().isEmpty() || earlier.version().dated().equals(next.version().dated())) {
      notRedated.add(next.id());
    }
    if (earlier.version().dated().equals(next.version().dated())) {
      inForce(earlier, now)
          .forEach(permit -> askedBefore.add(new Asked(next.id(), permit.target())));
    }
  }

  private static List<Consent.Permit> inForce(Consent consent, Instant now) {
    return consent.permits().stream().filter(permit -> permit.isInForce(now)).toList();
  }

  private void refuse(Outcome.Unmet unmet) {
    // A hold on one app must not keep the patient's No from the others.
    if (unmet.kind() == Outcome.Kind.DOUBTFUL
        || (unmet.kind() == Outcome.Kind.FAILED && takesAway)) {
      return;
    }
    if (unmet.kind() == Outcome.Kind.DISPUTED) {
      if (notRedated.contains(unmet.place())) {
        return;
      }
      throw new UnprocessableEntityException(
          "Consent.dateTime must be after a grant that was made by other means, to end or shorten it; that grant stays live until you revoke it");
    }
    if (unmet.kind() == Outcome.Kind.SUPERSEDED) {
      Write write = byId.get(unmet.place());
      if (write != null && write.isTheStoredVersion()) {
        return;
      }
      throw new ResourceVersionConflictException(unmet.why());
    }

    if (!askedBefore.contains(new Asked(unmet.place(), unmet.grant()))) {
      throw new UnprocessableEntityException(unmet.why());
    }
  }

  private Reconciler run(Mode mode, Consumer<Outcome.Unmet> onUnmet) {
    Outcome outcome =
        new Outcome() {
          @Override
          public void unmet(Unmet unmet) {
            onUnmet.accept(unmet);
          }

          @Override
          public void revoked(Target target, int liveGrants) {
            takesAway |= liveGrants > 0;
          }

          @Override
          public void shortened(Target grant, @Nullable Instant ends) {
            takesAway = true;
          }

          @Override
          public void held(Held held) {
            String place =
                byId.containsKey(held.place()) ? held.place() : byId.keySet().iterator().next();
            unmet(new Unmet(place, Kind.DOUBTFUL, null, "a grant is held, since " + held.why()));
          }
        };
    SourceFacts facts =
        new SourceFacts(
            (id, grant) -> askedForLonger.contains(new Asked(id, grant)),
            changed::contains,
            SourceFacts.Source.WRITES,
            false);
    return run(new Reconciler(client, mode, facts, outcome, entry), versions);
  }

  private Reconciler run(Reconciler reconciler, List<Given> given) {
    try {
      reconciler.run(given, Runnable::run);
      return reconciler;
    } catch (FencelineException failure) {
      throw unavailable(failure.getMessage());
    }
  }

  static RuntimeException unavailable(@Nullable String why) {
    return new UnclassifiedServerFailureException(
        503, "Fenceline did not take the change; send the Consent again: " + why);
  }
}
