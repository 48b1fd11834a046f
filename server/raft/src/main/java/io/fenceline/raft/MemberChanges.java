package io.fenceline.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.base.Addresses;
import io.fenceline.protocol.Identity;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Sites;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.ProbeReply;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Adds and removes members, one at a time, and refuses changes that would stop the log. */
record MemberChanges(JRaftNode jraft, Peers peers, PeerProbes probes, Replica replica) {
  private static final int READY_TRIES = 50;
  private static final int READY_PAUSE_MILLIS = 100;
  private static final String OVERTAKEN = "a later request about %s has overtaken this one";

  private static final String FOREIGN =
      "it holds a log that may be another cluster's, or from before a restore; move its data away";

  /** A lone node elects itself without asking, so the start gate could not hold its old disk. */
  private static final String NOT_ONE =
      "a log of one node and a log of several cannot become each other";

  CompletableFuture<Void> add(String name, String address, BooleanSupplier wanted) {
    return checked(() -> {
      Member member = new Member(Identity.checkName(name), address);
      Addresses.parse(address);
      Set<Member> members = leaderMembers();
      if (members.contains(member)) {
        return CompletableFuture.completedFuture(null);
      }
      for (Member other : members) {
        checkArgument(
            !other.name().equals(name) && !other.address().equals(address),
            "%s is a member; remove it first",
            other);
      }
      checkArgument(members.size() > 1, NOT_ONE);
      return whenReady(member, READY_TRIES)
          .thenComposeAsync(site -> {
            // Only the newcomer's site is judged, and no removal is, as a replacement passes
            // through worse placements.
            Sites.checkPlacement(
                site, Stream.concat(probes.sites().stream(), Stream.of(site)).toList());
            checkArgument(wanted.getAsBoolean(), OVERTAKEN, name);
            return jraft.add(member);
          })
          .thenCompose(_ -> whenAcquainted(member, READY_TRIES));
    });
  }

  CompletableFuture<Void> remove(String name, BooleanSupplier wanted) {
    return checked(() -> {
      Set<Member> members = leaderMembers();
      Optional<Member> found = members.stream().filter(m -> m.name().equals(name)).findAny();
      Member member =
          found.orElseThrow(() -> new IllegalArgumentException(name + " is not a member"));
      checkArgument(members.size() > 2, NOT_ONE);
      List<ReplicatedLog.NodeView> left =
          members.stream()
              .filter(m -> !m.equals(member))
              .map(probes::view)
              .filter(ReplicatedLog.NodeView::reachable)
              .toList();
      int minority = (members.size() - 1) / 2;
      checkArgument(
          left.size() > minority,
          "without %s, too few of the members could be reached to make a majority",
          name);
      // One that answers may still be unable to store the change, which could then never be undone.
      List<String> troubles =
          left.stream()
              .filter(m -> m.trouble() != null)
              .map(m -> m.name() + ": " + m.trouble())
              .toList();
      if (left.size() - troubles.size() <= minority) {
        throw new JRaftNode.BusyException(
            "without "
                + name
                + ", too few of the members are sound to make a majority "
                + troubles);
      }
      checkArgument(wanted.getAsBoolean(), OVERTAKEN, name);
      return JRaftNode.await(
          "remove " + member, done -> jraft.node().removePeer(member.peerId(), done));
    });
  }

  /**
   * Gives the node's site. The library would drop a node that does not take entries within an
   * election timeout.
   */
  private CompletableFuture<String> whenReady(Member member, int tries) {
    CompletableFuture<String> site = new CompletableFuture<>();
    CompletableFuture<String> obstacle = new CompletableFuture<>();
    ReplyHandler reply =
        new ReplyHandler(
            body -> {
              ProbeReply probe = ProbeReply.parseFrom(body);
              site.complete(probe.getProspects().getSite());
              // Raft tells logs apart by terms and indexes, which two clusters can share. A node
              // that is being added already shows this cluster as soon as it applies its entries.
              if (probe.getSyncedIndex() > 0 && probe.getCluster() != replica.cluster()) {
                obstacle.complete(FOREIGN);
                return;
              }
              boolean linked = peers.link(member, Peers.Lane.ENTRIES).connection() != null;
              obstacle.complete(
                  !probe.getLearned() ? probe.getTrouble() : linked ? "" : "not connected");
            },
            obstacle::complete);
    peers
        .link(member, Peers.Lane.CONTROL)
        .call(Kind.KIND_PROBE, ByteString.EMPTY, PeerTimings.CONNECTION_SILENCE, reply);
    return obstacle.thenCompose(reason -> {
      if (reason.isEmpty()) {
        return site;
      }
      if (tries == 1) {
        checkArgument(!reason.equals(FOREIGN), "cannot add %s: %s", member, reason);
        throw new IllegalStateException(
            "cannot add %s: %s. Start it first, as a joining node".formatted(member, reason));
      }
      return later(() -> whenReady(member, tries - 1));
    });
  }

  /** The change is made by now, so a node that falls silent only delays the answer. */
  private CompletableFuture<Void> whenAcquainted(Member newcomer, int tries) {
    return later(() ->
        tries == 1 || areAcquainted(newcomer)
            ? CompletableFuture.completedFuture(null)
            : whenAcquainted(newcomer, tries - 1));
  }

  /** Whether the newcomer could restart on its mark, and could confirm the others' marks. */
  private boolean areAcquainted(Member newcomer) {
    Set<String> known = probes.own().getLineagesMap().keySet();
    return known.contains(newcomer.name())
        && probes.recent(newcomer).filter(probe -> probe.getTrouble().isEmpty()).isPresent()
        && jraft.membership().current().stream()
            .allMatch(each ->
                probes.recent(each).filter(ProbeReply::hasProspects).stream()
                    .allMatch(probe ->
                        probe.getLineagesCount() >= known.size()
                            && (each.equals(newcomer) || probe.containsLineages(newcomer.name()))));
  }

  private Set<Member> leaderMembers() {
    if (!jraft.isLeading()) {
      throw new IllegalStateException("only the leader can change the members");
    }
    return jraft.membership().current();
  }

  /** Off the caller's thread, since the library takes its lock. */
  private CompletableFuture<Void> checked(Supplier<CompletableFuture<Void>> change) {
    // Reading the members again has the next status show the change.
    return inTurn(change, READY_TRIES).thenRunAsync(jraft::membership);
  }

  /** Waits for an earlier change, such as the one with which every new leader begins. */
  private static CompletableFuture<Void> inTurn(
      Supplier<CompletableFuture<Void>> change, int tries) {
    return CompletableFuture.completedFuture(change)
        .thenComposeAsync(Supplier::get)
        .exceptionallyCompose(failure ->
            tries > 1 && failure.getCause() instanceof JRaftNode.BusyException
                ? later(() -> inTurn(change, tries - 1))
                : CompletableFuture.failedFuture(failure));
  }

  private static <T> CompletableFuture<T> later(Supplier<CompletableFuture<T>> step) {
    return CompletableFuture.completedFuture(step)
        .thenComposeAsync(
            Supplier::get, CompletableFuture.delayedExecutor(READY_PAUSE_MILLIS, MILLISECONDS));
  }
}
