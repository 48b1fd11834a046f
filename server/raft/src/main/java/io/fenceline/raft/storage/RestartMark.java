package io.fenceline.raft.storage;

import com.google.common.collect.Maps;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.startup.RecoveryQuorum;
import io.fenceline.raft.storage.pb.Mark;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.pb.EarlierLineage;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import io.fenceline.raft.transport.pb.Sighting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves after a restart that a disk is the one that the node stopped with.
 * verification/models/mark.pml checks these rules, and {@link RecoveryQuorum} judges the proof.
 *
 * <p>The mark is kept in memory that outlives the process, and is updated after each sync, before
 * anything is promised. So it cannot be rolled back with the disk. The runs that share one mark are
 * a lineage. The other nodes remember each node's latest lineage, which shows that it has not run
 * anywhere else since.
 *
 * <p>An orderly stop ends the lineage, and also leaves its last mark on the disk, for after a
 * reboot. That one can be copied, so the others let only one successor claim it.
 *
 * <p>Under other members, a node could pass its gate without this one hearing of it. So a lineage
 * that outlives a change is kept with all the members that this node has had since.
 *
 * <p>A node that was added, or has lost its memory, may take an absent node's lineage from a quorum
 * that would have confirmed it. Such hearsay counts towards a quorum, but makes the node no holder:
 * in an earlier run it may have let another copy claim the same mark.
 *
 * <p>A bare majority has nobody to take a lineage from while one of them reboots. So a node that
 * stops in one <i>keeps</i> its holders' lineages on its disk, and its mark is <i>unanimous</i>:
 * any claim needs every holder. A kept lineage makes a holder only of such a mark, since a second
 * claim would then take the old disks of a majority. verification/models/bare.pml checks that.
 */
public final class RestartMark {
  /** A mark has the lowest version that can hold it: see mark.proto. */
  public static final int VERSION = 3;

  /** A node that has been silent for this long was not merely stopped together with this one. */
  public static final long GONE_MILLIS = 10_000;

  /** A node that has been silent for this long may be gone. */
  public static final long ANSWERING_MILLIS = PeerTimings.LEADER_SILENCE;

  private final RandomGenerator random;
  private final Consumer<Mark> memory;
  private final Mark.Builder mark;
  private final Map<String, Long> restartCounts = new HashMap<>();

  /** The nodes whose start-up queries have come in this run. */
  private final Set<String> askedBy = new HashSet<>();

  private Membership membership;
  private boolean learned;
  private boolean proven;
  private boolean voided;
  private LogEnd floor = LogEnd.EMPTY;

  /**
   * @param inMemory what the last run on this machine left, unless it has been rebooted
   * @param onDisk what an orderly stop left
   * @param random names new lineages
   * @param memory keeps the mark, all or nothing, before it returns
   */
  public RestartMark(
      @Nullable Mark inMemory,
      @Nullable Mark onDisk,
      RandomGenerator random,
      Consumer<Mark> memory) {
    this.random = random;
    this.memory = memory;
    if (inMemory != null && (onDisk == null || last(inMemory).reaches(last(onDisk)))) {
      mark = inMemory.toBuilder();
    } else if (onDisk != null) {
      mark = onDisk.toBuilder().setPredecessor(onDisk.getLineage()).setLineage(freshLineage());
    } else {
      mark = Mark.newBuilder().setLineage(freshLineage());
    }
    membership = Membership.parse(mark.getMembersList(), mark.getOldMembersList());
    save();
  }

  /** Compares the disk, as it was found, with the mark. */
  public synchronized void check(long term, LogEnd last) {
    proven = mark.getTerm() > 0 && term >= mark.getTerm() && last.reaches(last(mark.build()));
  }

  public synchronized long lineage() {
    return mark.getLineage();
  }

  public synchronized Sighting sighting() {
    return Sighting.newBuilder().setLineage(mark.getLineage()).setSaves(mark.getSaves()).build();
  }

  /**
   * Empties a mark of which another node has seen a later state, or which may have had one since.
   * Returns whether that has happened in this run, which must then end.
   *
   * @param lacksTime this machine has missed some of the time since that sighting
   */
  public synchronized boolean voidIfBehind(Sighting seen, boolean lacksTime) {
    if (seen.getLineage() == mark.getLineage()
        && (lacksTime || seen.getSaves() > mark.getSaves())) {
      voided = true;
      save();
    }
    return voided;
  }

  public synchronized PeerStateRequest request() {
    return PeerStateRequest.newBuilder()
        .setLineage(mark.getLineage())
        .setPredecessor(mark.getPredecessor())
        .build();
  }

  public synchronized MarkProof proof() {
    MarkProof.Disk unproven = mark.getTerm() == 0 ? MarkProof.Disk.UNKNOWN : MarkProof.Disk.OLD;
    return new MarkProof(
        mark.getLineage(),
        proven ? MarkProof.Disk.CURRENT : unproven,
        membership,
        mark.getHoldersList(),
        mark.getHoldersNeeded(),
        mark.getUnanimous(),
        mark.getPeersMap(),
        mark.getEarlierPeersMap());
  }

  /** Another node is starting. Unless it follows on from its latest lineage, that one is over. */
  public synchronized void peerStarting(String node, PeerStateRequest request) {
    askedBy.add(node);
    EarlierLineage earlier = mark.getEarlierPeersMap().get(node);
    long held = earlier == null ? mark.getPeersOrDefault(node, 0) : earlier.getLineage();
    if (held != 0 && held == request.getLineage()) {
      return;
    }
    restartCounts.merge(node, 1L, Long::sum);
    if (held == 0 || held != request.getPredecessor()) {
      mark.removePeers(node).removeEarlierPeers(node);
    } else if (earlier == null) {
      mark.putPeers(node, request.getLineage());
    } else {
      mark.putEarlierPeers(node, earlier.toBuilder().setLineage(request.getLineage()).build());
    }
    save();
  }

  /**
   * Call before asking a node for its lineage, and give the result its answer if it has passed its
   * gate. An answer that a later run's start-up query has overtaken is ignored.
   */
  public synchronized Consumer<Long> expectLineage(String node) {
    long before = restartCounts.getOrDefault(node, 0L);
    return lineage -> {
      synchronized (this) {
        if (restartCounts.getOrDefault(node, 0L) == before
            && mark.getPeersOrDefault(node, 0) != lineage) {
          mark.putPeers(node, lineage).removeEarlierPeers(node);
          save();
        }
      }
    };
  }

  /** The nodes whose lineages it has, and whether each is only hearsay. */
  public synchronized Map<String, Boolean> lineages() {
    Map<String, Boolean> known = new HashMap<>();
    mark.getPeersMap().keySet().forEach(node -> known.put(node, false));
    mark.getEarlierPeersMap().forEach((node, earlier) -> known.put(node, earlier.getHearsay()));
    return known;
  }

  /** A node that has asked this one may be about to replace the lineage that the others hold. */
  public synchronized boolean wantsHearsayOf(Member other) {
    return learned
        && proven
        && !askedBy.contains(other.name())
        && !lineages().containsKey(other.name());
  }

  /** Call before asking what the others know of a node. Give the result the open nodes' proofs. */
  public synchronized Consumer<Map<Member, MarkProof>> expectHearsay(Member other) {
    long before = restartCounts.getOrDefault(other.name(), 0L);
    return proofs -> {
      synchronized (this) {
        for (MarkProof proof : proofs.values()) {
          if (restartCounts.getOrDefault(other.name(), 0L) == before && wantsHearsayOf(other)) {
            takeIfVouched(other, proof.lineageOf(other), proofs);
          }
        }
      }
    };
  }

  private void takeIfVouched(Member other, long lineage, Map<Member, MarkProof> proofs) {
    Map<Member, MarkProof> vouchers =
        Maps.filterValues(proofs, proof -> proof.lineageOf(other) == lineage);
    List<Membership> passed =
        Stream.concat(
                Stream.of(membership),
                vouchers.values().stream().flatMap(proof -> proof.membersSince(other)))
            .toList();
    if (lineage != 0
        && passed.stream()
            .allMatch(members ->
                members.isQuorum(each -> each.equals(other) || vouchers.containsKey(each)))) {
      var hearsay = EarlierLineage.newBuilder().setLineage(lineage).setHearsay(true).build();
      mark.putEarlierPeers(other.name(), withPassed(hearsay, passed));
      save();
    }
  }

  /** The node is about to take part in Raft, or has learned a lower floor. */
  public synchronized void learn(
      RecoveryQuorum.Floor next, long term, LogEnd last, Membership members) {
    if (!learned && !next.byMark()) {
      // It may have run elsewhere meanwhile, and have been told there of other nodes' restarts.
      mark.clearPeers().clearEarlierPeers().setLineage(freshLineage());
      proven = false;
    }
    learned = true;
    floor = next.last();
    mark.clearPredecessor().clearHolders().clearHoldersNeeded().clearUnanimous().setTerm(term);
    synced(last, members);
  }

  public synchronized void open(Membership members) {
    setMembers(members);
    proven = true;
    floor = LogEnd.EMPTY;
    save();
  }

  public synchronized void synced(long term) {
    if (learned) {
      mark.setTerm(term);
      save();
    }
  }

  public synchronized void synced(LogEnd last, Membership members) {
    if (learned) {
      LogEnd most = last.reaches(floor) ? last : floor;
      mark.setLastTerm(most.term()).setLastIndex(most.index());
      setMembers(members);
      save();
    }
  }

  /**
   * Ends the lineage, once the node can promise no more, and returns the mark for its disk.
   *
   * <p>It relies on the nodes that answer now, or else on those that answered last. Any two claims
   * must share one of them. The disk's mark may be claimed many times, so it needs most of them.
   * The one in memory is claimed once, so half are enough.
   *
   * @param silentMillis how long ago each other node last answered
   */
  public synchronized @Nullable Mark end(Map<String, Long> silentMillis) {
    if (!learned || voided) {
      return null;
    }
    learned = false;
    List<Map.Entry<String, Long>> latestFirst = new ArrayList<>(silentMillis.entrySet());
    latestFirst.sort(Map.Entry.comparingByValue());
    for (Map.Entry<String, Long> each : latestFirst) {
      if (each.getValue() < ANSWERING_MILLIS
          || mark.getHoldersCount() < membership.current().size() / 2) {
        mark.addHolders(each.getKey());
      }
    }
    int holders = mark.getHoldersCount();
    boolean bare = isBareMajority(silentMillis);
    mark.setUnanimous(bare);
    Mark.Builder onDisk =
        mark.clone()
            .clearVmGeneration()
            .clearPeers()
            .clearEarlierPeers()
            .setHoldersNeeded(bare ? holders : holders / 2 + 1);
    if (bare) {
      onDisk.putAllEarlierPeers(lineagesToKeep());
    }
    mark.setPredecessor(mark.getLineage())
        .setLineage(freshLineage())
        .setHoldersNeeded(bare ? holders : holders - holders / 2);
    save();
    return versioned(onDisk);
  }

  private boolean isBareMajority(Map<String, Long> silentMillis) {
    return membership.old().isEmpty()
        && mark.getHoldersCount() == membership.current().size() / 2
        && silentMillis.entrySet().stream()
            .allMatch(each ->
                each.getValue() >= GONE_MILLIS || mark.getHoldersList().contains(each.getKey()));
  }

  private Map<String, EarlierLineage> lineagesToKeep() {
    return Maps.transformValues(
        Maps.filterKeys(mark.getPeersMap(), mark.getHoldersList()::contains),
        lineage ->
            EarlierLineage.newBuilder().setLineage(lineage).setHearsay(true).setKept(true).build());
  }

  private void setMembers(Membership members) {
    if (!members.equals(membership)) {
      // A node that is catching up may skip members that an earlier run of it acknowledged.
      Map<String, EarlierLineage> kept = proven ? lineagesFor(members) : Map.of();
      mark.clearEarlierPeers().putAllEarlierPeers(kept);
      membership = members;
      mark.clearPeers().clearMembers().clearOldMembers();
      mark.addAllMembers(Membership.texts(members.current()));
      mark.addAllOldMembers(Membership.texts(members.old()));
      members.all().forEach(member -> restartCounts.merge(member.name(), 1L, Long::sum));
    }
  }

  /** What it knows of the next members' lineages, with the present members as passed. */
  private Map<String, EarlierLineage> lineagesFor(Membership next) {
    Map<String, EarlierLineage> known = new HashMap<>(mark.getEarlierPeersMap());
    mark.getPeersMap()
        .forEach((node, lineage) ->
            known.put(node, EarlierLineage.newBuilder().setLineage(lineage).build()));
    known.keySet().retainAll(next.all().stream().map(Member::name).toList());
    known.replaceAll((_, earlier) -> withPassed(earlier, List.of(membership)));
    return known;
  }

  private static EarlierLineage withPassed(EarlierLineage earlier, List<Membership> more) {
    Stream<EarlierLineage.Members> added =
        more.stream()
            .flatMap(members -> Stream.of(members.current(), members.old()))
            .filter(set -> !set.isEmpty())
            .map(set -> Membership.texts(set).stream().sorted().toList())
            .map(texts -> EarlierLineage.Members.newBuilder().addAllMembers(texts).build());
    var passed = Stream.concat(earlier.getPassedList().stream(), added).distinct();
    return earlier.toBuilder().clearPassed().addAllPassed(passed.toList()).build();
  }

  /** Never 0, which stands for none. */
  private long freshLineage() {
    return random.nextLong() | 1;
  }

  private void save() {
    mark.setSaves(mark.getSaves() + 1);
    memory.accept(versioned(voided ? Mark.newBuilder().setLineage(freshLineage()) : mark));
  }

  private static Mark versioned(Mark.Builder mark) {
    if (mark.getEarlierPeersCount() == 0) {
      return mark.setVersion(1).build();
    }
    boolean keeps = mark.getEarlierPeersMap().values().stream().anyMatch(EarlierLineage::getKept);
    return mark.setVersion(keeps ? VERSION : 2).build();
  }

  private static LogEnd last(Mark mark) {
    return new LogEnd(mark.getLastTerm(), mark.getLastIndex());
  }
}
