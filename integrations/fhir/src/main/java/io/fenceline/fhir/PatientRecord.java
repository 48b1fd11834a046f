package io.fenceline.fhir;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.client.FencelineClient;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log remembers of one patient's Consents.
 *
 * @param consents the newest version of each, by id, and perhaps the {@link AppNames}
 * @param provisional for some, a still newer version that can only take away, and the {@link
 *     SavedEnds}
 * @param claims one for each grant that any version has named or denied
 * @param said the {@linkplain Consent#fingerprint fingerprint} of every version so far, and a mark
 *     for each id that is {@linkplain #isUnfinished unfinished} or {@linkplain #isFromAPart from a
 *     part}, and each version that is {@linkplain #isNewByNumber new by its number} or {@linkplain
 *     #notReadAgain not read again}
 * @param inDoubt null if there are no {@link #doubts}, so that release 0.4.0 can read the record
 */
record PatientRecord(
    Map<String, Consent> consents,
    Map<String, Consent> provisional,
    List<Claim> claims,
    SortedSet<Integer> said,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Doubts inDoubt) {
  static final PatientRecord EMPTY =
      new PatientRecord(Map.of(), Map.of(), List.of(), new TreeSet<>(), null);

  PatientRecord {
    inDoubt = Doubts.NONE.equals(inDoubt) ? null : inDoubt;
  }

  static RecordStore<PatientRecord> store(FencelineClient client) {
    return new RecordStore<>(client, "Patient/", PatientRecord.class, EMPTY);
  }

  enum Hold {
    /** It is to be revoked unless a Consent gives it. */
    OWN,
    /** It was made by other means, and a Consent gives it too. */
    SHARED,
    /** It was made by other means, and a Consent that may be the older takes it away. */
    DISPUTED
  }

  /**
   * The Consents' hold on a grant. It is stored before the grant or revoke that it leads to, so
   * that the next run finishes whatever was interrupted.
   *
   * @param epoch the one that the hold is on. A later one was begun by someone else's decision, and
   *     is left alone.
   * @param ends every end that a Consent has named for it, to tell them from ends set by others
   */
  record Claim(Target target, int epoch, Hold hold, SortedSet<Instant> ends) {
    static Claim none(Target target) {
      return new Claim(target, -1, Hold.OWN, new TreeSet<>());
    }

    Claim in(int claimed, Hold how) {
      return new Claim(target, claimed, how, ends);
    }

    Claim with(Consent.Permit permit) {
      SortedSet<Instant> all = new TreeSet<>(ends);
      if (permit.ends() != null) {
        all.add(permit.ends());
      }
      return new Claim(target, epoch, hold, all);
    }
  }

  /**
   * The versions that say what an earlier one said, and are new only by their {@code dateTime}.
   * Each may be a new decision, or an old copy that an export has stamped.
   *
   * @param versions oldest first
   */
  Set<Consent> restamped(List<Consent> versions, SourceFacts facts) {
    Set<Integer> before = new HashSet<>(said);
    Map<String, Version> newest = new HashMap<>();
    consents.forEach((id, known) -> newest.put(id, known.version()));
    Set<Consent> copies = new HashSet<>();
    for (Consent version : versions.stream().filter(one -> !one.provisional()).toList()) {
      Version known = newest.get(version.id());
      if (!before.add(version.fingerprint())
          && known != null
          && version.version().followsOnlyByDate(known)
          && !facts.overrules().test(version.id())) {
        copies.add(version);
      } else {
        newest.merge(version.id(), version.version(), Version::latest);
      }
    }
    return copies;
  }

  /** The record once it has seen these versions, each of which has an id. */
  PatientRecord with(List<Consent> versions, SourceFacts facts, Instant now) {
    Map<Target, Claim> claimed = claimsByTarget();
    SortedSet<Integer> allSaid = new TreeSet<>(said);
    for (Consent version : versions) {
      if (!version.provisional()) {
        allSaid.add(version.fingerprint());
      }
      version.withdrawn().forEach(target -> claimed.computeIfAbsent(target, Claim::none));
      for (Consent.Permit permit : version.permits()) {
        Target target = permit.target();
        claimed.put(target, claimed.getOrDefault(target, Claim.none(target)).with(permit));
      }
    }
    Map<String, Consent> firm = merged(consents, newest(versions, false, now), facts, now);
    Map<String, Consent> limits = merged(provisional, newest(versions, true, now), facts, now);
    // A version that comes after a recovery withdraws what the remembered one gave, too.
    notReadAgain()
        .forEach(old ->
            firm.computeIfPresent(
                old.id(),
                (id, next) ->
                    next.version().follows(old.version())
                        ? old.merge(next, grant -> false, now)
                        : next));
    for (Consent consent : firm.values()) {
      limits.computeIfPresent(
          consent.id(), (id, limit) -> limit.version().follows(consent.version()) ? limit : null);
    }
    for (Consent known : consents.values()) {
      Consent next = firm.getOrDefault(known.id(), known);
      if (next.version().updated() == null && next.version().followsByMeta(known.version())) {
        allSaid.add(newByNumber(next));
      }
    }
    notReadAgain()
        .filter(one -> !limits.containsKey(one.id()))
        .forEach(one -> allSaid.remove(restored(one)));
    return AppNames.noting(
        new PatientRecord(firm, limits, List.copyOf(claimed.values()), allSaid, inDoubt),
        Stream.concat(versions(), versions.stream()).map(one -> new Given("", one)));
  }

  /** With its versions as they would be read now, so that one which is read again is not new. */
  PatientRecord at(Instant now) {
    Map<String, Consent> firm = new TreeMap<>(consents);
    Map<String, Consent> limits = new TreeMap<>(provisional);
    firm.replaceAll((id, one) -> one.at(now));
    limits.replaceAll((id, one) -> one.at(now));
    SortedSet<Integer> allSaid = new TreeSet<>(said);
    firm.values().stream()
        .filter(one -> !one.equals(consents.get(one.id())))
        .forEach(one -> allSaid.add(one.fingerprint()));
    return new PatientRecord(firm, limits, claims, allSaid, inDoubt);
  }

  Stream<Consent> versions() {
    return Stream.concat(consents.values().stream(), provisional.values().stream());
  }

  PatientRecord with(Doubts doubts) {
    return new PatientRecord(consents, provisional, claims, said, doubts);
  }

  Doubts doubts() {
    return inDoubt == null ? Doubts.NONE : inDoubt;
  }

  /**
   * Without an open write that has committed. It keeps the claims that the write had won, since it
   * may be applied so late that it is no longer the newest word.
   */
  PatientRecord committing(String id) {
    OpenWrite write = doubts().writes().get(id);
    if (write == null) {
      return this;
    }
    Map<Target, Claim> all = claimsByTarget();
    for (Claim take : write.takes()) {
      Claim known = all.getOrDefault(take.target, Claim.none(take.target));
      if (take.hold != Hold.SHARED
          && (known.epoch < take.epoch || (known.epoch == take.epoch && known.hold != Hold.OWN))) {
        all.put(take.target, known.in(take.epoch, take.hold));
      }
    }
    return new PatientRecord(
        consents, provisional, List.copyOf(all.values()), said, doubts().withWrite(id, null));
  }

  /** Disputes each of these grants that no Consent has met in that epoch. */
  PatientRecord disputing(Map<Target, Integer> epochs) {
    Map<Target, Claim> all = claimsByTarget();
    epochs.forEach((grant, epoch) -> {
      Claim known = all.getOrDefault(grant, Claim.none(grant));
      if (known.epoch < epoch) {
        all.put(grant, known.in(epoch, Hold.DISPUTED));
      }
    });
    return new PatientRecord(consents, provisional, List.copyOf(all.values()), said, inDoubt);
  }

  /**
   * Whether a run stored a version of that id, and may have failed before it had said or done what
   * only a version's first loading shows.
   */
  boolean isUnfinished(String id) {
    return said.contains(mark(id));
  }

  PatientRecord marking(Set<String> ids, boolean unfinished) {
    TreeSet<Integer> marked = new TreeSet<>(said);
    ids.stream().map(PatientRecord::mark).forEach(unfinished ? marked::add : marked::remove);
    return new PatientRecord(consents, provisional, claims, marked, inDoubt);
  }

  private static int mark(String id) {
    return RecordStore.digest(List.of("unfinished", id));
  }

  /**
   * Whether files that were no whole export have changed that Consent, and no whole export has
   * shown since what else was written by then.
   */
  boolean isFromAPart(String id) {
    return said.contains(partMark(id));
  }

  PatientRecord fromAPart(Set<String> ids, boolean isFromOne) {
    TreeSet<Integer> marked = new TreeSet<>(said);
    ids.stream().map(PatientRecord::partMark).forEach(isFromOne ? marked::add : marked::remove);
    return new PatientRecord(consents, provisional, claims, marked, inDoubt);
  }

  private static int partMark(String id) {
    return RecordStore.digest(List.of("from a part", id));
  }

  boolean agreesOn(String id, PatientRecord other) {
    return Objects.equals(consents.get(id), other.consents.get(id))
        && Objects.equals(provisional.get(id), other.provisional.get(id));
  }

  PatientRecord puttingOffLifts(Set<String> ids) {
    SortedSet<Integer> marked = new TreeSet<>(said);
    ids.stream()
        .flatMap(id -> Stream.ofNullable(consents.get(id)))
        .forEach(one -> marked.add(liftPutOff(one)));
    return new PatientRecord(consents, provisional, claims, marked, inDoubt);
  }

  /** Whether a later version lifts that Consent's denials, in an export that lacked a page. */
  boolean isLiftPutOff(String id) {
    Consent known = consents.get(id);
    return known != null && said.contains(liftPutOff(known));
  }

  private static int liftPutOff(Consent consent) {
    return RecordStore.digest(List.of("lift put off", consent.id(), consent.version()));
  }

  /** Whether this version, with this date, came with a higher number than one that was known. */
  boolean isNewByNumber(Consent consent) {
    return said.contains(newByNumber(consent));
  }

  /**
   * Whether nothing but its {@code dateTime}, which an export may stamp anew, says when it came.
   */
  boolean isDatedOnly(Consent consent) {
    return consent.version().updated() == null && !isNewByNumber(consent);
  }

  private static int newByNumber(Consent consent) {
    return RecordStore.digest(List.of("new by number", consent.id(), consent.version()));
  }

  /** A backup may lack a withdrawal, so nothing in it gives access until it is read again. */
  PatientRecord afterRestore(Instant now) {
    List<Consent> all = consents.values().stream().map(Consent::asProvisional).toList();
    SortedSet<Integer> marked = new TreeSet<>(said);
    all.forEach(consent -> marked.add(restored(consent)));
    return new PatientRecord(Map.of(), provisional, claims, marked, inDoubt)
        .with(all, SourceFacts.NONE, now);
  }

  /**
   * The versions that were the newest before a restore or a recovery, and have not been read since.
   */
  Stream<Consent> notReadAgain() {
    return provisional.values().stream().filter(one -> said.contains(restored(one)));
  }

  private static int restored(Consent consent) {
    return RecordStore.digest(List.of("restored", consent.id(), consent.version()));
  }

  /** What counts now. A Consent with a provisional version appears twice. */
  List<Consent> inEffect(Instant now) {
    return inEffect(now, AppNames.of(this));
  }

  List<Consent> inEffect(Instant now, List<Consent.Permit> twiceNamed) {
    List<Consent> all = new ArrayList<>();
    for (Consent consent : consents.values()) {
      Consent limit = provisional.get(consent.id());
      all.add(limit == null ? consent : consent.limitedBy(limit, now));
    }
    provisional.values().forEach(limit -> all.add(limit.withoutPermits()));
    return all.stream().map(consent -> consent.denyingAliases(twiceNamed)).toList();
  }

  /**
   * The provisional versions of other Consents from the transaction that wrote the next version of
   * this one. A server's writes in one transaction share their time. There are none if a draft may
   * have come between, since this version is then over whether that transaction commits or not.
   */
  List<Consent> writtenWithSuccessorOf(Consent firm) {
    Consent successor = provisional.get(firm.id());
    if (successor == null
        || (firm.version().number() > 0 && !successor.version().isNextAfter(firm.version()))) {
      return List.of();
    }
    Instant written = successor.version().updated();
    return provisional.values().stream()
        .filter(other -> !other.id().equals(firm.id()))
        .filter(other -> written != null && written.equals(other.version().updated()))
        .toList();
  }

  Map<Target, Claim> claimsByTarget() {
    Map<Target, Claim> byTarget = new LinkedHashMap<>();
    claims.forEach(claim -> byTarget.put(claim.target, claim));
    return byTarget;
  }

  private static Map<String, Consent> newest(
      List<Consent> versions, boolean provisional, Instant now) {
    Map<String, Consent> byId = new TreeMap<>();
    versions.stream()
        .filter(version -> version.provisional() == provisional)
        .forEach(version ->
            byId.merge(version.id(), version, (a, b) -> a.merge(b, grant -> false, now)));
    return byId;
  }

  private static Map<String, Consent> merged(
      Map<String, Consent> known, Map<String, Consent> given, SourceFacts facts, Instant now) {
    Map<String, Consent> all = new TreeMap<>(known);
    given.forEach((id, version) ->
        all.merge(
            id,
            version,
            (old, next) -> old.merge(next, grant -> facts.mayExtend().test(id, grant), now)));
    return all;
  }
}
