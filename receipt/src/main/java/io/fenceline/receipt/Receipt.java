package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of one revoke, hold or lift: see {@link #action}. The compact form has no {@code
 * components} and no {@code proof}. The full form of a complete receipt has both, and a {@link
 * Verifier} can check it offline.
 *
 * @param format from 1 to {@link #FORMAT}. A receipt keeps the format that it was made in.
 * @param cluster the cluster's number, as 16 hexadecimal digits
 * @param id the revoke's position in the log
 * @param epoch a grant's new epoch; for a wider target, how often that was revoked as a whole
 * @param known false if the log had never granted anything that the target covers
 * @param ended how many live grants it ended; null for a revoke from before they were counted
 * @param caseReference the case that the requester filed it under, if any
 * @param hold what it did to a hold; null for a plain revoke
 * @param recovery the one that its cluster began with, if any
 * @param boundMillis the published bound
 * @param lastStale the latest moment at which stale work could have run
 * @param completed absent while the receipt is pending
 * @param restored true if it was pending in a backup and was closed after the restore, and
 *     otherwise absent
 * @param fenced the components fenced one by one, and not blocked at their hosts, up to {@link
 *     #LIST_LIMIT}
 * @param expiredHosts the hosts fenced as a whole, up to {@link #HOST_LIMIT}
 * @param openWork the components whose work the receipt waited for, up to {@link #LIST_LIMIT}. The
 *     JSON leaves it out if it is empty. Receipts from before release 0.3.0 never have any.
 * @param absent the declared components that were not registered, if there were any
 * @param fullyGuarded false if there are {@link WeakGuards}, and otherwise absent. The full form
 *     never has it, since its signed components show them.
 * @param components every component of the registry version, in order of number
 */
@Json
public record Receipt(
    int format,
    String cluster,
    long id,
    State state,
    Target target,
    int epoch,
    boolean known,
    @Nullable Integer ended,
    @JsonProperty("case") @Nullable String caseReference,
    @Nullable HoldStep hold,
    @Nullable Recovery recovery,
    String requester,
    Moment requested,
    Moment accepted,
    int boundMillis,
    @Time Instant lastStale,
    @Nullable Moment completed,
    @Nullable Boolean restored,
    long registryVersion,
    Counts counts,
    List<Component> fenced,
    List<ExpiredHost> expiredHosts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<OpenWork> openWork,
    @Nullable Absent absent,
    @Nullable Boolean fullyGuarded,
    @Nullable List<Component> components,
    @Nullable Proof proof) {
  public static final int FORMAT = 5;

  /** A restore skips at least this many ids, and no cluster counts so far without one. */
  public static final long IDS_SKIPPED_BY_RESTORE = 1_000_000_000_000L;

  /** Keeps the compact form small when thousands are fenced. The counts are always whole. */
  public static final int LIST_LIMIT = 256;

  /** Lower, since a cut-off completes thousands of receipts at once that all name every host. */
  public static final int HOST_LIMIT = 32;

  private static final String WITHHELD = "(withheld)";

  /** A receipt is complete once a seal has accounted for every component. */
  public enum State {
    @JsonProperty("pending")
    PENDING,
    @JsonProperty("complete")
    COMPLETE
  }

  public Receipt {
    requireFormat(format);
    requireNonNull(cluster, "cluster is missing");
    requireNonNull(state, "state is missing");
    requireNonNull(target, "target is missing");
    requireNonNull(requester, "requester is missing");
    requireNonNull(requested, "requested is missing");
    requireNonNull(accepted, "accepted is missing");
    requireNonNull(lastStale, "last_stale is missing");
    requireNonNull(counts, "counts is missing");
    fenced = List.copyOf(requireNonNull(fenced, "fenced is missing"));
    expiredHosts = List.copyOf(requireNonNull(expiredHosts, "expired_hosts is missing"));
    openWork = List.copyOf(requireNonNullElse(openWork, List.of()));
    components = components == null ? null : List.copyOf(components);
  }

  static void requireFormat(int format) {
    if (format < 1 || format > FORMAT) {
      throw new IllegalArgumentException(
          "this is receipt format " + format + ", and only formats 1 to " + FORMAT + " are known");
    }
  }

  /** The compact receipt of a revoke, which is pending if it has no completion time. */
  public static Receipt of(Revoke revoke, @Nullable Moment completed, Outcomes.Summary summary) {
    return of(revoke, completed, null, summary);
  }

  /** The compact receipt of a revoke that has this seal. */
  public static Receipt sealed(Revoke revoke, Seal seal, Outcomes.Summary summary) {
    return of(revoke, seal.at(), seal.restored(), summary);
  }

  /** The same from the parts of a seal, which may be large. */
  public static Receipt of(
      Revoke revoke,
      @Nullable Moment completed,
      @Nullable Boolean restored,
      Outcomes.Summary summary) {
    int format = Math.max(Math.max(revoke.format(), restored == null ? 1 : 2), summary.format());
    return new Receipt(
        format,
        revoke.cluster(),
        revoke.id(),
        completed == null ? State.PENDING : State.COMPLETE,
        revoke.target(),
        revoke.epoch(),
        revoke.known(),
        revoke.ended(),
        revoke.caseReference(),
        revoke.hold(),
        revoke.recovery(),
        revoke.requester(),
        revoke.requested(),
        revoke.accepted(),
        revoke.boundMillis(),
        revoke.lastStale(completed),
        completed,
        restored,
        revoke.registryVersion(),
        summary.counts(),
        summary.fenced(),
        summary.expiredHosts(),
        summary.openWork(),
        summary.roster().absentIn(format),
        onlyIfFalse(summary.roster().isFullyGuarded()),
        null,
        null);
  }

  public Receipt with(@Nullable List<Component> components, @Nullable Proof proof) {
    return copy(id, target, epoch, known, ended, components, proof);
  }

  /** The compact receipt of a revoke that shares this one's log entry and seal. */
  public Receipt alike(long id, Target target, int epoch, boolean known, @Nullable Integer ended) {
    return copy(id, target, epoch, known, ended, null, null);
  }

  /** Whether {@link #alike} can make the other from this one. */
  public boolean isAlike(Receipt other) {
    return other.equals(alike(other.id, other.target, other.epoch, other.known, other.ended));
  }

  private Receipt copy(
      long id,
      Target target,
      int epoch,
      boolean known,
      @Nullable Integer ended,
      @Nullable List<Component> components,
      @Nullable Proof proof) {
    return new Receipt(
        format,
        cluster,
        id,
        state,
        target,
        epoch,
        known,
        ended,
        caseReference,
        hold,
        recovery,
        requester,
        requested,
        accepted,
        boundMillis,
        lastStale,
        completed,
        restored,
        registryVersion,
        counts,
        fenced,
        expiredHosts,
        openWork,
        absent,
        components == null ? fullyGuardedIfCompact() : null,
        components,
        proof);
  }

  private @Nullable Boolean fullyGuardedIfCompact() {
    return components == null
        ? fullyGuarded
        : onlyIfFalse(WeakGuards.among(components.stream().map(Component::member)).isEmpty());
  }

  private static @Nullable Boolean onlyIfFalse(boolean value) {
    return value ? null : false;
  }

  public boolean isComplete() {
    return state == State.COMPLETE;
  }

  public HoldStep.Action action() {
    return revoke().action();
  }

  /** Whether the revoke is known to have ended no live grant. */
  public boolean endedNothing() {
    return revoke().endedNothing();
  }

  /** Whether its components were not asked, so that their own answers are in a {@link RollCall}. */
  public boolean hasRollCall() {
    boolean noneLeftToBlock =
        format > 1 && restored == null && counts.total() > 0 && counts.fenced() == counts.total();
    return counts.blocked() > 0 || noneLeftToBlock;
  }

  /** Whether the limit cut {@code fenced} or {@code expiredHosts} short. */
  public boolean isAbridged() {
    return counts.exceptions()
        > fenced.size() + expiredHosts.stream().mapToInt(ExpiredHost::components).sum();
  }

  public Revoke revoke() {
    return new Revoke(
        cluster,
        id,
        target,
        epoch,
        known,
        ended,
        caseReference,
        requester,
        requested,
        accepted,
        boundMillis,
        registryVersion,
        hold,
        recovery);
  }

  /** Whether this came from {@link #withoutNames}, so that its target stands for no grant. */
  public boolean withholdsNames() {
    return target.equals(withoutNames().target());
  }

  /** The compact form for a reader who may know that it was done, but not to whom or why. */
  public Receipt withoutNames() {
    return withheld(new Target(WITHHELD, WITHHELD, WITHHELD), known, ended, hold);
  }

  /** The compact form of one that covers all apps, for a reader who may know only of some. */
  public Receipt withoutOtherApps() {
    return withheld(
        target,
        true,
        null,
        hold == null ? null : new HoldStep(hold.action(), 0, hold.closes(), ""));
  }

  private Receipt withheld(
      Target target, boolean known, @Nullable Integer ended, @Nullable HoldStep hold) {
    return new Receipt(
        format,
        cluster,
        id,
        state,
        target,
        epoch,
        known,
        ended,
        WITHHELD,
        hold,
        recovery,
        requester,
        requested,
        accepted,
        boundMillis,
        lastStale,
        completed,
        restored,
        registryVersion,
        counts,
        fenced,
        expiredHosts,
        // A component's name can tell which app, and so what about the patient, it concerned.
        List.of(),
        absent,
        fullyGuardedIfCompact(),
        null,
        null);
  }
}
