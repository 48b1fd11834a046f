package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.client.Hold.WITHDRAWN;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.HeldBy;
import io.fenceline.client.ListedGrant;
import io.fenceline.fhir.PatientRecord.Claim;
import io.fenceline.fhir.PatientRecord.Hold;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One patient's grants as the log has them, and the Consents' claims on them. */
final class Holdings {
  final Map<Target, Claim> claims;
  final RevokeHistory history;

  private final FencelineClient client;
  private final String patient;
  private final Map<Target, GrantState> lookedUp;
  private final Map<Target, GrantState> states = new HashMap<>();
  private @Nullable List<ListedGrant> listed;

  /** Takes the state of every grant in {@link Change#grants}. */
  Holdings(FencelineClient client, Change change, Map<Target, GrantState> lookedUp) {
    this.client = client;
    this.lookedUp = lookedUp;
    history = new RevokeHistory(client);
    patient = change.patient();
    claims = change.after().claimsByTarget();
    claims.keySet().forEach(target -> states.put(target, lookedUp.get(target)));
  }

  void hold(Target grant, Hold how) {
    claims.put(grant, claim(grant).in(state(grant).epoch(), how));
  }

  void disclaim(Target grant) {
    claims.put(grant, claim(grant).in(Claim.none(grant).epoch(), Hold.OWN));
  }

  /** Has that end count as one that the Consents set. */
  void noteEnd(Target grant, Consent.Permit permit) {
    claims.put(grant, claim(grant).with(permit));
  }

  Claim claim(Target grant) {
    return claims.getOrDefault(grant, Claim.none(grant));
  }

  boolean isClaimed(Target grant) {
    return claim(grant).epoch() == state(grant).epoch() && claim(grant).hold() == Hold.OWN;
  }

  /** Whether the Consents have met the grant, and it is not theirs. */
  boolean isOpen(Target grant) {
    return claim(grant).epoch() == state(grant).epoch() && claim(grant).hold() != Hold.OWN;
  }

  boolean hasOpenClaims() {
    return claims.keySet().stream().anyMatch(this::isOpen);
  }

  boolean isLive(Target grant) {
    return state(grant).ticket() != null;
  }

  /** Whether it is live, or would be if the hold of its withdrawal were lifted. */
  boolean hasTickets(Target grant) {
    return isLive(grant) || isHeldAs(grant, WITHDRAWN);
  }

  boolean isHeldAs(Target grant, String caseReference) {
    HeldBy hold = state(grant).hold();
    return hold != null && hold.caseReference().equals(caseReference);
  }

  /** For any grant, even one that no Consent names. */
  boolean isLiveIn(Target grant, int epoch) {
    return liveGrants().contains(grant) && state(grant).epoch() == epoch;
  }

  /** When its hold was placed, or else the latest time that there is. */
  Instant placed(Pause pause) {
    return await(client.holdsOf(patient)).stream()
        .filter(hold -> Pause.keyOf(hold).filter(pause.key()::equals).isPresent())
        .map(hold -> hold.placed())
        .findAny()
        .orElse(Instant.MAX);
  }

  boolean showsAHold() {
    return states.values().stream().anyMatch(state -> state.hold() != null);
  }

  /** For a withdrawn grant. */
  boolean isLiveUnderOtherSpelling(Target grant) {
    GrantState other = lookedUp.get(References.withType(grant));
    return other != null && other.ticket() != null;
  }

  List<Target> liveUnderOtherSpelling() {
    return live(await(client.grantsOf(References.withType(new Target(patient, "", "")))));
  }

  GrantState state(Target grant) {
    return Objects.requireNonNull(states.get(grant));
  }

  /** A live grant that has been revoked since some version was written is the newer of the two. */
  boolean isMadeAgainSince(Target live, @Nullable Instant written) {
    return written != null
        && state(live).epoch() > 0
        && history.wasRevokedSince(live, written, made(live));
  }

  /**
   * Whether a decision is known to be newer than a grant that was made by other means. One that was
   * made later may still rest on an older consent, so the opposite is never known from the times.
   */
  boolean isOlderThan(Target live, Instant decided) {
    return isBefore(
        live, decided, one -> Objects.requireNonNullElse(one.grantedBefore(), one.granted()));
  }

  /** The same by the grant's own date, which a slow host could make early up to release 0.6.0. */
  boolean isDatedBefore(Target live, Instant decided) {
    return isBefore(live, decided, ListedGrant::granted);
  }

  private boolean isBefore(Target live, Instant decided, Function<ListedGrant, Instant> date) {
    // FHIR's times often leave out the fraction of a second.
    boolean whole = decided.equals(decided.truncatedTo(ChronoUnit.SECONDS));
    Instant until = decided.plusMillis(whole ? 1_000 : 1);
    boolean shared = isOpen(live) && claim(live).hold() == Hold.SHARED;
    return listed().stream()
        .filter(one -> one.target().equals(live) && one.live())
        .anyMatch(one ->
            one.granted() != null
                ? date.apply(one).isBefore(until)
                // Release 0.2.0 granted from Consents too, and kept no record of it.
                : shared || (one.grantedBefore() != null && one.grantedBefore().isBefore(until)));
  }

  /** It goes for a grant whose ticket a hold hides, too. */
  boolean wasMadeAfter(Target grant, Instant time) {
    return made(grant).isAfter(time);
  }

  /**
   * Whether it was made while the log doubted the time, so that no outside time is surely older.
   */
  boolean isDatedInDoubt(Target grant) {
    return listed().stream().anyMatch(one -> one.target().equals(grant) && isDatedInDoubt(one));
  }

  private static boolean isDatedInDoubt(ListedGrant grant) {
    return grant.granted() != null && grant.granted().equals(grant.grantedBefore());
  }

  /** A time that had come when the grant was made, which is the first of all if none is known. */
  private Instant made(Target grant) {
    return listed().stream()
        .filter(one -> one.target().equals(grant) && !isDatedInDoubt(one))
        .map(ListedGrant::granted)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(Instant.MIN);
  }

  List<Target> liveGrants() {
    return live(listed());
  }

  /**
   * The epochs of the grants under a target that have become live since they were listed, with no
   * revoke in between. Their requests may be older than the listing.
   */
  Map<Target, Integer> slippedIn(Target wide) {
    Map<Target, Integer> epochs = new HashMap<>();
    for (ListedGrant now : await(client.grantsOf(wide))) {
      GrantState seen = states.get(now.target());
      if (now.live() && (seen == null || seen.epoch() == now.epoch())) {
        epochs.put(now.target(), now.epoch());
      }
    }
    return epochs;
  }

  List<ListedGrant> listed() {
    if (listed == null) {
      listed = await(client.grantsOf(new Target(patient, "", "")));
      for (ListedGrant one : listed) {
        states.putIfAbsent(
            one.target(),
            new GrantState(
                one.epoch(), one.live() ? "" : null, one.live() ? one.ends() : null, one.hold()));
      }
    }
    return listed;
  }

  private static List<Target> live(List<ListedGrant> grants) {
    return grants.stream().filter(ListedGrant::live).map(ListedGrant::target).toList();
  }
}
