package io.fenceline.history;

import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Evidence.Logged;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.RollCall;
import io.fenceline.receipt.Roster;
import io.fenceline.receipt.Seal;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** Reads the evidence for one bundle, with each seal, roll call and registry version once. */
final class EvidenceReader {
  private static final Target ANY = new Target("", "", "");

  // What each part takes on the heap until the bundle is written, with its leaves and hashes.
  private static final int REQUEST_BYTES = 2_000;
  private static final int REVOKE_BYTES = 400;
  private static final int MEMBER_BYTES = 1_000;
  private static final int EXCEPTION_BYTES = 40;

  private final HistoryView view;
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<Evidence.RegistryStep> registry = new ArrayList<>();
  private final List<Logged<Seal>> seals = new ArrayList<>();
  private final List<Logged<RollCall.Statement>> rollCalls = new ArrayList<>();
  private Roster roster = Roster.EMPTY;
  private int revokes;
  private long bytesLeft;

  EvidenceReader(HistoryView view, long maxBytes) {
    this.bytesLeft = maxBytes;
    this.view = view;
  }

  static Query query(Manifest.Selection of, long after, int limit) {
    return new Query(ANY, of.caseReference(), of.from(), of.until(), after, limit);
  }

  /** See {@link History#evidence}. */
  Optional<Evidence> gather(Manifest.Selection of, long through) {
    for (Long after = 0L; after != null && after < through; ) {
      Query query = query(of, after, Query.MAX_LIMIT);
      after = new PageSearch(view, query, (chunk, revoke) -> found(chunk, revoke, through)).run();
    }
    for (Chunk chunk : chunks) {
      addVersion(chunk.revokes().getFirst().registryVersion());
      for (long id = chunk.first(); id <= chunk.last(); id++) {
        if (!addSeal(id) || !addRollCall(id)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(
        new Evidence(registry, seals, rollCalls, chunks.stream().map(this::request).toList()));
  }

  /** A chunk's revokes have one case and one time, so it is taken whole. */
  private void found(Chunk chunk, Revoke revoke, long through) {
    if (revoke.id() == chunk.first() && chunk.last() <= through) {
      take(
          REQUEST_BYTES
              + chunk.revokes().stream()
                  .map(Revoke::target)
                  .mapToLong(t ->
                      REVOKE_BYTES
                          + 2L * (t.patient().length() + t.app().length() + t.scope().length()))
                  .sum());
      chunks.add(chunk);
      revokes += chunk.revokes().size();
      if (revokes > Evidence.MAX_REVOKES) {
        throw new IllegalArgumentException(
            "a bundle holds at most " + Evidence.MAX_REVOKES + " revokes");
      }
    }
  }

  private void addVersion(long version) {
    if (registry.isEmpty() || registry.getLast().version() != version) {
      RegistryVersion next = view.registry(version);
      var step = Evidence.RegistryStep.between(roster, next.roster(), version, next.leaf());
      int declared = step.declared() == null ? 0 : step.declared().size();
      take((long) MEMBER_BYTES * (1 + step.joined().size() + declared));
      registry.add(step);
      roster = next.roster();
    }
  }

  private boolean addSeal(long id) {
    if (!seals.isEmpty() && id <= seals.getLast().statement().last()) {
      return true;
    }
    Optional<StoredSeal> stored = view.seal(id);
    stored.ifPresent(seal -> seals.add(new Logged<>(seal.leaf(), sharingLists(seal.seal()))));
    return stored.isPresent();
  }

  /** Thousands of seals in a row can list the same components, which are then kept once. */
  private Seal sharingLists(Seal seal) {
    Seal last = seals.isEmpty() ? null : seals.getLast().statement();
    take(REVOKE_BYTES + (long) EXCEPTION_BYTES * seal.openWork().size());
    if (last == null
        || !last.fenced().equals(seal.fenced())
        || !last.expiredTables().equals(seal.expiredTables())) {
      take((long) EXCEPTION_BYTES * (seal.fenced().size() + seal.expiredTables().size()));
      return seal;
    }
    return new Seal(
        seal.first(),
        seal.last(),
        seal.at(),
        last.fenced(),
        last.expiredTables(),
        seal.blockedAtHost(),
        seal.restored(),
        seal.openWork());
  }

  /** False if one is still to come. */
  private boolean addRollCall(long id) {
    boolean held = !rollCalls.isEmpty() && id <= rollCalls.getLast().statement().last();
    if (held || !seals.getLast().statement().blockedAtHost()) {
      return true;
    }
    StoredRollCall stored = new RollCallBuilder(view).stored(id).orElse(null);
    if (stored != null) {
      RollCall.Statement call = stored.statement();
      take((long) EXCEPTION_BYTES * (call.silent().size() + call.silentTables().size()));
      rollCalls.add(new Logged<>(stored.leaf(), call));
    }
    return id <= view.head.calledThrough();
  }

  private void take(long bytes) {
    bytesLeft -= bytes;
    if (bytesLeft < 0) {
      throw new IllegalArgumentException("the bundle needs more memory than a node gives one");
    }
  }

  private Evidence.Request request(Chunk chunk) {
    Revoke shared = chunk.revokes().getFirst();
    LongFunction<byte[]> salts = view.head.eraOfPosition(shared.id()).founding().salts();
    return new Evidence.Request(
        chunk.firstLeaf(),
        shared.cluster(),
        shared.id(),
        shared.caseReference(),
        shared.requester(),
        shared.requested(),
        shared.accepted(),
        shared.boundMillis(),
        shared.registryVersion(),
        shared.recovery(),
        chunk.revokes().stream()
            .map(r ->
                new Evidence.Item(
                    r.target(),
                    r.epoch(),
                    r.known(),
                    r.ended(),
                    r.hold(),
                    ReceiptBuilder.base64(salts.apply(r.id()))))
            .toList());
  }
}
