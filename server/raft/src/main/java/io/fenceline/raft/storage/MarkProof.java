package io.fenceline.raft.storage;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.transport.pb.DiskProof;
import io.fenceline.raft.transport.pb.EarlierLineage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a node's {@link RestartMark} shows.
 *
 * @param membership the members as of its last promise
 * @param holders if it stopped in order, {@code holdersNeeded} of these must confirm its lineage
 * @param unanimous every claim of that stop needs all the holders
 * @param peers the latest lineage of each other node, by name
 * @param earlierPeers the same for those that it has not seen since the members changed
 */
public record MarkProof(
    long lineage,
    Disk disk,
    Membership membership,
    List<String> holders,
    int holdersNeeded,
    boolean unanimous,
    Map<String, Long> peers,
    Map<String, EarlierLineage> earlierPeers) {

  public static final MarkProof NONE =
      new MarkProof(
          0,
          Disk.UNKNOWN,
          new Membership(Set.of(), Set.of()),
          List.of(),
          0,
          false,
          Map.of(),
          Map.of());

  public enum Disk {
    /** There is no mark, as after a power cut. */
    UNKNOWN,
    /** It lacks something that the mark says was promised. */
    OLD,
    CURRENT
  }

  public MarkProof {
    holders = List.copyOf(holders);
    peers = Map.copyOf(peers);
    earlierPeers = Map.copyOf(earlierPeers);
  }

  public static MarkProof of(DiskProof message) {
    Disk unproven = message.getOld() ? Disk.OLD : Disk.UNKNOWN;
    return new MarkProof(
        message.getLineage(),
        message.getCurrent() ? Disk.CURRENT : unproven,
        Membership.parse(message.getMembersList(), message.getOldMembersList()),
        message.getHoldersList(),
        message.getHoldersNeeded(),
        message.getUnanimous(),
        message.getPeersMap(),
        message.getEarlierPeersMap());
  }

  /** Whether this node knows of no later run of the other. */
  public boolean confirms(Member other, MarkProof its) {
    return its.lineage != 0 && lineageOf(other) == its.lineage;
  }

  public boolean knowsAnotherRunOf(Member other, MarkProof its) {
    return lineageOf(other) != 0 && !confirms(other, its);
  }

  /** The other's latest lineage, or 0 if this node knows of none. */
  long lineageOf(Member other) {
    EarlierLineage earlier = earlierPeers.get(other.name());
    return earlier == null ? peers.getOrDefault(other.name(), 0L) : earlier.getLineage();
  }

  /** Whether what this node knows of the other is good enough to count among that one's holders. */
  public boolean canHold(Member other, MarkProof its) {
    EarlierLineage earlier =
        earlierPeers.getOrDefault(other.name(), EarlierLineage.getDefaultInstance());
    return !earlier.getHearsay() || (earlier.getKept() && its.unanimous);
  }

  /** The members that this node has had since it last saw the other, with its present ones. */
  public Stream<Membership> membersSince(Member other) {
    return Stream.concat(
        Stream.of(membership),
        earlierPeers
            .getOrDefault(other.name(), EarlierLineage.getDefaultInstance())
            .getPassedList()
            .stream()
            .map(passed -> Membership.parse(passed.getMembersList(), List.of())));
  }

  public DiskProof toMessage() {
    return DiskProof.newBuilder()
        .setLineage(lineage)
        .setCurrent(disk == Disk.CURRENT)
        .setOld(disk == Disk.OLD)
        .addAllMembers(Membership.texts(membership.current()))
        .addAllOldMembers(Membership.texts(membership.old()))
        .addAllHolders(holders)
        .setHoldersNeeded(holdersNeeded)
        .setUnanimous(unanimous)
        .putAllPeers(peers)
        .putAllEarlierPeers(earlierPeers)
        .build();
  }
}
