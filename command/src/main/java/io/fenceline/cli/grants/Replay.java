package io.fenceline.cli.grants;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.fenceline.api.ClusterFiles;
import io.fenceline.cli.bulk.BatchSplitter;
import io.fenceline.cli.common.EvidenceFiles;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Hold;
import io.fenceline.client.Preview;
import io.fenceline.client.Problem;
import io.fenceline.client.Recovered;
import io.fenceline.client.Revocation;
import io.fenceline.client.Search;
import io.fenceline.fhir.RestoreGap;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.BundleVerifier;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.KeyFile;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends again the revokes, holds and bars that exported receipts and bundles prove, and that a
 * restore or a recovery has dropped from the history. After a restore the revokes end no grant, as
 * it has ended all. They keep older Consents from giving those grants again.
 */
final class Replay {
  private static final int AT_ONCE = 500;

  /** For more targets, it is quicker to read every receipt since the gap. */
  private static final int MOST_SEARCHES = 200;

  /**
   * The summary.
   *
   * @param revokes all that the files prove
   * @param sent those that the history lacked, and that this run or an earlier one sent again
   * @param grantedSince those that it lacked, and that were left alone
   * @param held the holds and bars that it lacked, and that are open again
   * @param named those bars that are only holds, and the holds that it has open and a file closes
   */
  record Result(boolean dryRun, long revokes, long sent, long grantedSince, long held, long named) {
    boolean needsAttention() {
      return grantedSince + named > 0;
    }

    String describe() {
      return "The files prove %,d revokes. %s %,d that the restore had dropped.%s%s"
          .formatted(
              revokes,
              dryRun ? "Unless an earlier run has, this would send again" : "Sent again",
              sent,
              grantedSince == 0 ? "" : " LEFT ALONE: %,d, as named above.".formatted(grantedSince),
              held == 0
                  ? ""
                  : " Holds and bars %s: %,d."
                      .formatted(dryRun ? "to place again" : "placed again", held));
    }
  }

  /** A revoke, with the case under which it is to be sent again. */
  private record Proven(String cluster, long id, Target target, @Nullable String caseReference) {
    static Proven of(Revoke one) {
      String filed = RestoreGap.caseOfReplay(one.requester(), one.caseReference(), one.requested());
      return new Proven(one.cluster(), one.id(), one.target(), filed);
    }

    String reason() {
      return "receipt " + id + " was lost with its log";
    }

    String key() {
      return "again-" + cluster + "-" + id;
    }
  }

  private final FencelineClient client;
  private final Consumer<Object> notes;

  /** Each with the latest time at which it can have been accepted. */
  private final Map<Proven, Instant> proven = new LinkedHashMap<>();

  private final Map<Proven, Instant> holds = new LinkedHashMap<>();
  private final Set<Proven> bars = new HashSet<>();

  /** By the id of the hold that each closes. */
  private final Map<Long, Revoke> closings = new TreeMap<>();

  /**
   * Verifies every file before anything is sent.
   *
   * @param directory may have the public key of a directory that it replaced
   */
  Replay(FencelineClient client, ClusterFiles directory, List<Path> files, Consumer<Object> notes)
      throws IOException {
    this.client = client;
    this.notes = notes;
    List<Verifier> verifiers = Lists.newArrayList(new Verifier(keysOf(client, directory)));
    for (Path key : directory.formerPublicKeyFiles()) {
      verifiers.add(new Verifier(KeyFile.read(key)));
    }
    for (Path file : files) {
      try {
        // A wildcard brings these along with their receipts.
        if (!file.toString().endsWith(".roll-call")) {
          readByAny(verifiers, file);
        }
      } catch (VerificationException e) {
        throw new IllegalStateException(
            "nothing was sent: " + file + " is not verified: " + e.getMessage(), e);
      }
    }
  }

  /** The directory's file lists the signers, which a node's does not. A mere profile has none. */
  private static KeyFile keysOf(FencelineClient client, ClusterFiles directory) throws IOException {
    KeyFile served = KeyFile.parse(await(client.publicKey()));
    if (Files.notExists(directory.publicKeyFile())) {
      return served;
    }
    KeyFile own = KeyFile.read(directory.publicKeyFile());
    boolean sameCluster = own.clusterKey().toString().equals(served.clusterKey().toString());
    return sameCluster ? own.withKeysOf(served) : served;
  }

  /** Leaves alone a revoke that would end a grant which may have been given since. */
  Result run(boolean dryRun) {
    List<Proven> dropped = new ArrayList<>();
    Lists.partition(List.copyOf(proven.keySet()), AT_ONCE)
        .forEach(some -> dropped.addAll(dropped(some)));
    long lacking = dropped.size();
    List<Proven> droppedHolds = droppedHolds();
    EarlierRuns earlier =
        earlierRuns(Stream.concat(dropped.stream(), droppedHolds.stream()).toList());
    Predicate<Proven> isRepeated =
        one -> earlier.revokedAfter(requireNonNull(proven.get(one)), one.target, one.caseReference);
    long sent = dropped.stream().filter(isRepeated).count();
    Recovered recovery = await(client.recovery()).orElse(null);
    if (recovery != null) {
      RecoveredGrants grants = new RecoveredGrants(client, recovery);
      List<Range<Instant>> gaps = grants.gaps();
      int last = gaps.size() - 1;
      // An app's grants end one by one. Its own count would add to those that have ended already,
      // and so overtake the tickets that they got in the gap.
      Map<Target, Integer> byGrant = new HashMap<>();
      for (Proven one : dropped) {
        int gap = gapOf(one, gaps);
        if (gap >= 0 && (gap < last || recovery.open() || one.target.patient().isEmpty())) {
          byGrant.merge(one.target, gap, Math::max);
        }
      }
      if (!dryRun && !byGrant.isEmpty()) {
        var _ = grants.revokeUnder(byGrant, false);
      }
      Predicate<Proven> isOfGap = one -> gapOf(one, gaps) >= (dryRun ? 0 : last);
      List<Proven> ofGap = dropped.stream().filter(isOfGap).toList();
      if (dryRun || !recovery.open()) {
        List<Proven> left = ofGap.stream().filter(isRepeated.negate()).toList();
        sent += dryRun ? left.size() : sendWhole(left);
        dropped.removeIf(isOfGap);
      }
    }
    dropped.removeIf(isRepeated);
    for (List<Proven> some : Lists.partition(dropped, AT_ONCE)) {
      sent += dryRun ? endingNothing(some).size() : send(some);
    }
    List<Proven> held =
        droppedHolds.stream().filter(hold -> holdAgain(hold, earlier, dryRun)).toList();
    long named =
        dryRun ? 0 : held.stream().filter(bars::contains).filter(bar -> !barAgain(bar)).count();
    return new Result(
        dryRun, proven.size(), sent, lacking - sent, held.size(), named + nameReopened());
  }

  /** The last gap that had begun when it was accepted, or -1. */
  private int gapOf(Proven revoke, List<Range<Instant>> gaps) {
    Instant accepted = requireNonNull(proven.get(revoke));
    return (int) gaps.stream().filter(gap -> !accepted.isBefore(gap.lowerEndpoint())).count() - 1;
  }

  private EarlierRuns earlierRuns(List<Proven> dropped) {
    Set<Target> targets = dropped.stream().map(Proven::target).collect(Collectors.toSet());
    Instant firstAccepted =
        dropped.stream()
            .map(one -> requireNonNull(proven.getOrDefault(one, holds.get(one))))
            .min(Comparator.naturalOrder())
            .orElse(null);
    Set<Search> searches =
        (targets.size() > MOST_SEARCHES
                ? Stream.of(Search.ALL)
                : dropped.stream().map(one -> Search.of(one.target).withCase(one.caseReference)))
            .map(search ->
                new Search(search.target(), firstAccepted, null, 0, 1, search.caseReference()))
            .collect(Collectors.toSet());
    return new EarlierRuns(client, searches, receipt -> targets.contains(receipt.target()));
  }

  /** For a recovery that is not open yet. Every live grant is then older than its gap's revokes. */
  private int sendWhole(List<Proven> ofGap) {
    for (List<Proven> some : Lists.partition(ofGap, AT_ONCE)) {
      some.stream()
          .map(one -> client.revoke(one.target, one.key(), one.caseReference))
          .toList()
          .forEach(Revocation::await);
    }
    return ofGap.size();
  }

  private void readByAny(List<Verifier> verifiers, Path file)
      throws IOException, VerificationException {
    try {
      read(verifiers.getLast(), file);
    } catch (VerificationException e) {
      if (verifiers.size() == 1) {
        throw e;
      }
      readByAny(verifiers.subList(0, verifiers.size() - 1), file);
    }
  }

  private void read(Verifier verifier, Path file) throws IOException, VerificationException {
    EvidenceFiles.forEachPart(file, EvidenceFiles.start(file), bytes -> read(verifier, bytes));
  }

  private void read(Verifier verifier, byte[] bytes) throws VerificationException {
    if (BundleFile.isBundle(bytes)) {
      for (Revoke one : new BundleVerifier(verifier).verify(bytes).evidence().revokes()) {
        add(one);
      }
    } else {
      add(verifier.verify(bytes).revoke());
    }
  }

  private void add(Revoke one) {
    if (one.action().revokes()) {
      proven.put(Proven.of(one), one.accepted().latest());
    }
    if (one.action() == HoldStep.Action.HOLD || one.action() == HoldStep.Action.REVOKE_AND_BAR) {
      Proven hold = new Proven(one.cluster(), one.id(), one.target(), one.caseReference());
      holds.put(hold, one.accepted().latest());
      if (one.action().revokes()) {
        bars.add(hold);
      }
    }
    if (one.hold() != null && one.hold().closes() != 0) {
      closings.put(one.hold().closes(), one);
    }
  }

  private List<Proven> droppedHolds() {
    return holds.keySet().stream()
        // A recovery's own hold names nobody.
        .filter(hold -> !hold.target.patient().isEmpty() || !hold.target.app().isEmpty())
        .filter(hold -> !closings.containsKey(hold.id) && !isKept(hold, client.receipt(hold.id)))
        .toList();
  }

  /**
   * Turns the hold that stands for a bar into one, unless that would end a grant, which may have
   * been given since. The hold keeps any from becoming live meanwhile.
   */
  private boolean barAgain(Proven bar) {
    for (Hold hold : openHolds(bar.caseReference)) {
      if (hold.bar() || !hold.target().equals(bar.target) || !hold.reason().equals(bar.reason())) {
        continue;
      }
      if (await(client.preview(List.of(bar.target))).counts().getFirst() > 0) {
        notes.accept(
            ("the bar of receipt %d is only a hold again, since its app has live grants; to end"
                    + " them and bar it, run 'fenceline hold revoke %d --bar'")
                .formatted(bar.id, hold.id()));
        return false;
      }
      await(client.revokeAndBarHeld(hold.id(), bar.reason()));
    }
    return true;
  }

  /** This only takes access away, so it closes no hold. */
  private long nameReopened() {
    if (closings.isEmpty()) {
      return 0;
    }
    List<Hold> reopened =
        openHolds(null).stream().filter(hold -> closings.containsKey(hold.id())).toList();
    for (Hold hold : reopened) {
      Revoke closing = requireNonNull(closings.get(hold.id()));
      notes.accept(
          "hold %d is OPEN again, although the lost receipt %d closed it; if that still stands, run 'fenceline hold %s %d'"
              .formatted(
                  hold.id(),
                  closing.id(),
                  closing.action().revokes() ? "revoke" : "lift",
                  hold.id()));
    }
    return reopened.size();
  }

  private List<Hold> openHolds(@Nullable String caseReference) {
    List<Hold> all = new ArrayList<>();
    for (Long after = 0L; after != null; ) {
      Hold.Page page = await(client.holds(after, caseReference));
      all.addAll(page.holds());
      after = page.next();
    }
    return all;
  }

  private boolean holdAgain(Proven hold, EarlierRuns earlier, boolean dryRun) {
    boolean open =
        switch (earlier.hold(hold.target, hold.caseReference, hold.reason())) {
          case NEVER -> dryRun || place(hold);
          case OPEN -> true;
          case CLOSED -> false;
        };
    if (!open) {
      notes.accept(
          "the hold of receipt " + hold.id + " was placed again, and has been closed since");
    }
    return open;
  }

  private boolean place(Proven hold) {
    try {
      await(
          client.hold(
              hold.target,
              requireNonNull(hold.caseReference),
              hold.reason(),
              hold.key() + "-hold"));
      return true;
    } catch (FencelineException refusal) {
      if (!refusal.problem().is(Problem.Kind.NOT_DONE)) {
        throw refusal;
      }
      return false;
    }
  }

  private List<Proven> dropped(List<Proven> some) {
    var asked = some.stream().map(one -> client.receipt(one.id)).toList();
    return IntStream.range(0, some.size())
        .filter(i -> !isKept(some.get(i), asked.get(i)))
        .mapToObj(some::get)
        .toList();
  }

  private static boolean isKept(Proven revoke, CompletableFuture<Receipt> underItsId) {
    try {
      return await(underItsId).cluster().equals(revoke.cluster);
    } catch (FencelineException failure) {
      if (failure.problem().is(Problem.Kind.NOT_FOUND)) {
        return false;
      }
      throw failure;
    }
  }

  /** A preview counts each grant for the first target that covers it, so it is asked until none. */
  private List<Proven> endingNothing(List<Proven> dropped) {
    List<Proven> left = dropped;
    while (!left.isEmpty()) {
      List<Integer> counts =
          await(
              BatchSplitter.call(
                  Lists.transform(left, Proven::target),
                  targets -> client.preview(targets).thenApply(Preview::counts)));
      List<Proven> rest = new ArrayList<>();
      for (int i = 0; i < left.size(); i++) {
        if (counts.get(i) == 0) {
          rest.add(left.get(i));
        } else {
          nameGrantedSince(
              left.get(i), "would not be sent, though an earlier run may have sent it");
        }
      }
      if (rest.size() == left.size()) {
        break;
      }
      left = rest;
    }
    return left;
  }

  private void nameGrantedSince(Proven revoke, String outcome) {
    Target target = revoke.target;
    notes.accept(
        Printable.of(
            ("receipt %d (patient '%s', app '%s', scope '%s') covers what has been GRANTED since the"
                    + " restore, so it %s; if no new consent gave that, revoke it")
                .formatted(revoke.id, target.patient(), target.app(), target.scope(), outcome)));
  }

  /** Returns how many the log took. It refuses one that would end a grant, and that is named. */
  private int send(List<Proven> dropped) {
    List<Revocation<Receipt>> calls = dropped.stream().map(this::send).toList();
    int sent = 0;
    for (int i = 0; i < calls.size(); i++) {
      try {
        calls.get(i).await();
        sent++;
      } catch (FencelineException refusal) {
        if (!refusal.problem().is(Problem.Kind.NOT_DONE)) {
          throw refusal;
        }
        nameGrantedSince(dropped.get(i), "was not sent");
      }
    }
    return sent;
  }

  private Revocation<Receipt> send(Proven revoke) {

    return client.revokeOnly(
        revoke.target, ApiProtocol.NO_TICKET, revoke.key(), revoke.caseReference);
  }
}
