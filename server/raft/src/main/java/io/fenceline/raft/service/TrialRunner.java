package io.fenceline.raft.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.transport.PeerServer.Call;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.TrialReply;
import io.fenceline.raft.transport.pb.TrialRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Shows a leader how soon this node could carry so many bytes to a majority. */
public final class TrialRunner {
  private final Member self;
  private final Peers peers;
  private final Supplier<Membership> membership;
  private final PauseShare pauses;

  /** A slow node is sent no more until it has taken the last trial's bytes. */
  private final Set<Member> receiving = ConcurrentHashMap.newKeySet();

  public TrialRunner(Member self, Peers peers, Supplier<Membership> membership, PauseShare pauses) {
    this.self = self;
    this.peers = peers;
    this.membership = membership;
    this.pauses = pauses;
  }

  /** Answers the call later. Any thread may call that can spare some processor time. */
  public void run(Call call, TrialRequest request) {
    Set<Member> members = membership.get().current();
    List<Member> others =
        members.stream()
            .filter(each ->
                !each.equals(self)
                    && (request.getWithLeader() || !each.name().equals(call.from()))
                    && !receiving.contains(each))
            .toList();
    int needed = members.size() / 2;
    if (others.size() < needed) {
      call.refuse("too few other nodes are free");
      return;
    }
    // Links compress what they can.
    byte[] noise = new byte[Math.clamp(request.getBytes(), 0, ServiceJudge.MAX_TRIAL_BYTES)];
    ThreadLocalRandom.current().nextBytes(noise);
    ByteString load = ByteString.copyFrom(noise);
    AtomicInteger answers = new AtomicInteger();
    AtomicInteger failures = new AtomicInteger();
    float slowdown = request.getWithWork() ? ThreadPace.measureSlowdown() : 0;
    long startNanos = System.nanoTime();
    for (Member other : others) {
      receiving.add(other);
      ReplyHandler reply =
          new ReplyHandler(
              _ -> {
                receiving.remove(other);
                if (answers.incrementAndGet() == needed) {
                  call.answer(
                      TrialReply.newBuilder()
                          .setMillis(NANOSECONDS.toMillis(System.nanoTime() - startNanos) + 1)
                          .setPausedPercent(pauses.percent())
                          .setSlowdown(slowdown)
                          .build());
                }
              },
              reason -> {
                receiving.remove(other);
                if (others.size() - failures.incrementAndGet() == needed - 1) {
                  call.refuse(reason);
                }
              });
      peers
          .link(other, Peers.Lane.ENTRIES)
          .call(Kind.KIND_ECHO, load, PeerTimings.CALL_TIMEOUT, reply);
    }
  }
}
