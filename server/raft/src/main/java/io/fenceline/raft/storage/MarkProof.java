package io.fenceline.raft.storage;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.transport.pb.DiskProof;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a node's {@link RestartMark} shows.
 *
 * @param membership the members as of its last promise
 * @param holders if it stopped in order, {@code holdersNeeded} of these must confirm its lineage
 * @param peers the latest lineage of each other node, by name
 */
public record MarkProof(
    long lineage,
    Disk disk,
    Membership membership,
    List<String> holders,
    int holdersNeeded,
    Map<String, Long> peers) {

  public static final MarkProof NONE =
      new MarkProof(0, Disk.UNKNOWN, new Membership(Set.of(), Set.of()), List.of(), 0, Map.of());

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
  }

  public static MarkProof of(DiskProof message) {
    Disk unproven = message.getOld() ? Disk.OLD : Disk.UNKNOWN;
    return new MarkProof(
        message.getLineage(),
        message.getCurrent() ? Disk.CURRENT : unproven,
        Membership.parse(message.getMembersList(), message.getOldMembersList()),
        message.getHoldersList(),
        message.getHoldersNeeded(),
        message.getPeersMap());
  }

  /** Whether this node knows of no later run of the other. */
  public boolean confirms(Member other, MarkProof its) {
    return membership.equals(its.membership)
        && Long.valueOf(its.lineage).equals(peers.get(other.name()));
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
        .putAllPeers(peers)
        .build();
  }
}
