package io.fenceline.raft;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.startup.PeerState;
import io.fenceline.raft.startup.RecoveryQuorum;
import io.fenceline.raft.storage.CorruptionException;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.storage.SnapshotFiles;
import io.fenceline.raft.storage.Storage;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerServer;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.LoanReply;
import io.fenceline.raft.transport.pb.LoanRequest;
import io.fenceline.raft.transport.pb.PeerStateReply;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.function.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a replacement for a damaged snapshot, before the node starts.
 *
 * <p>Setting all data aside would give up a sound log and a vote, and if a majority did so, the log
 * could not start again. So the node first asks for another's snapshot, which needs no leader. It
 * gives its data up only if those that answer, and have theirs, meet every majority. While it is
 * here, a node answers as one that has lost its data, so two cannot count on each other.
 */
final class SnapshotBorrower implements Storage.Lenders {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotBorrower.class);
  private static final int PAUSE_MILLIS = 200;

  /** Enough for a chunk on a slow link. A lender with a stalled disk must not hold it for long. */
  private static final int LOAN_TIMEOUT_MILLIS = 30_000;

  private static final int ROUNDS_PER_WARNING = 50;
  private static final int QUIET_ROUNDS = 10;
  private static final String TROUBLE =
      "it has lost its snapshot to damage, and keeps its log until another node lends it one; start the other nodes";

  private record Offer(Member lender, long index) {}

  private final LocalNode self;
  private final Peers peers;
  private final RestartMark mark;
  private final RaftOptions options;
  private final AdaptiveTimeout timeout;
  private final Replica replica;
  private final Set<Offer> unsound = new HashSet<>();

  /** The checksums of the files that have been brought, which would take too long to read again. */
  private final Map<String, String> brought = new HashMap<>();

  SnapshotBorrower(
      RaftOptions options,
      LocalNode self,
      Peers peers,
      RestartMark mark,
      AdaptiveTimeout timeout,
      Replica replica) {
    this.options = options;
    this.timeout = timeout;
    this.replica = replica;
    this.self = self;
    this.peers = peers;
    this.mark = mark;
  }

  @Override
  public boolean borrow(long index, Path directory, IOConsumer<Path> check) throws IOException {
    Set<Member> others = new HashSet<>(self.configured().all());
    try (Closer waiting = Closer.create()) {
      for (int round = 1; ; round++) {
        others.remove(self.member());
        Map<Member, PeerState> answers = ask(others);
        for (Member lender : answers.keySet()) {
          if (borrowFrom(lender, index, directory, check)) {
            return true;
          }
        }
        // Asked anew, since a loan that failed may have taken long.
        if (RecoveryQuorum.holdEveryAcceptedEntry(ask(answers.keySet()))) {
          return false;
        }
        answers.values().forEach(answer -> others.addAll(answer.membership().all()));
        if (round == QUIET_ROUNDS) {
          waiting.register(
              new PeerServer(options, self.member(), timeout, peers.sightings(), this::answer)
                  ::close);
          waiting.register(
              replica.heldUp(
                  new ReplicatedLog.NodeView(self.name(), self.member().address(), true, TROUBLE)));
        }
        if (round % ROUNDS_PER_WARNING == 0) {
          LOG.warn(
              "{}: its snapshot is damaged, and it keeps its data until another node has a sound one of entry {} or later. Start the other nodes",
              self.name(),
              index);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("stopped while looking for a sound snapshot");
    }
  }

  private void answer(PeerServer.Call call) throws InvalidProtocolBufferException {
    if (call.frame().getKind() == Kind.KIND_PEER_STATE) {
      mark.peerStarting(call.from(), PeerStateRequest.parseFrom(call.frame().getBody()));
      PeerState lost =
          new PeerState(
              self.incarnation(),
              0,
              LogEnd.EMPTY,
              false,
              false,
              true,
              self.configured(),
              MarkProof.NONE,
              Set.of());
      call.answer(lost.toAnswer());
    } else {
      call.refuse(TROUBLE);
    }
  }

  private Map<Member, PeerState> ask(Set<Member> members) throws InterruptedException, IOException {
    Map<Member, PeerState> answers = new HashMap<>();
    for (Member member : members) {
      try {
        ByteString answer = call(member, Kind.KIND_PEER_STATE, mark.request());
        answers.put(member, PeerState.of(PeerStateReply.parseFrom(answer)));
      } catch (ExecutionException e) {
        LOG.debug("{} gave no answer", member, e);
      }
    }
    return answers;
  }

  /** What an earlier try brought is kept, since a lender replaces its snapshot often. */
  private boolean borrowFrom(Member lender, long least, Path directory, IOConsumer<Path> check)
      throws IOException, InterruptedException {
    Offer offer;
    try {
      offer = new Offer(lender, lend(lender, LoanRequest.newBuilder()).getIndex());
    } catch (ExecutionException e) {
      LOG.debug("{} lends no snapshot", lender, e);
      return false;
    }
    if (offer.index() < least || unsound.contains(offer)) {
      return false;
    }
    try {
      copy(offer, SnapshotFiles.LIST, directory);
      copy(offer, SnapshotFiles.CONTENTS, directory);
      for (Map.Entry<String, String> file : SnapshotFiles.listed(directory).entrySet()) {
        if (file.getValue().equals(brought.get(file.getKey()))) {
          continue;
        }
        brought.remove(file.getKey());
        Path copy = SnapshotFiles.within(directory, file.getKey());
        if (Files.exists(copy) && Files.size(copy) < SnapshotFiles.size(file.getValue())) {
          appendRest(offer, file.getKey(), copy);
        }
        if (Files.notExists(copy) || !SnapshotFiles.syncAndRead(copy).equals(file.getValue())) {
          copy(offer, file.getKey(), directory);
        }
        brought.put(file.getKey(), file.getValue());
      }
      check.accept(directory);
      DurableFiles.sync(directory.resolve(SnapshotFiles.LIST));
      DurableFiles.sync(directory);
      return true;
    } catch (CorruptionException e) {
      LOG.warn("the snapshot of {} is damaged too: {}", lender.name(), e.getMessage());
      unsound.add(offer);
      brought.clear();
    } catch (ExecutionException e) {
      LOG.info("{} stopped lending its snapshot: {}", lender.name(), e.getMessage());
    }
    return false;
  }

  private void copy(Offer offer, String name, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    Path file = SnapshotFiles.within(directory, name);
    MoreFiles.createParentDirectories(file);
    // A new file, since the checksum of one that was checked is remembered.
    Files.deleteIfExists(file);
    appendRest(offer, name, Files.createFile(file));
  }

  private void appendRest(Offer offer, String name, Path file)
      throws IOException, InterruptedException, ExecutionException {
    LoanRequest.Builder request =
        LoanRequest.newBuilder().setIndex(offer.index()).setName(name).setOffset(Files.size(file));
    try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      ByteString chunk;
      do {
        chunk = lend(offer.lender(), request).getChunk();
        chunk.writeTo(out);
        request.setOffset(request.getOffset() + chunk.size());
      } while (!chunk.isEmpty());
    }
  }

  private LoanReply lend(Member lender, LoanRequest.Builder request)
      throws InterruptedException, ExecutionException, IOException {
    return LoanReply.parseFrom(call(lender, Kind.KIND_LOAN, request.build()));
  }

  private ByteString call(Member member, Kind kind, MessageLite request)
      throws InterruptedException, ExecutionException {
    int timeoutMillis = kind == Kind.KIND_LOAN ? LOAN_TIMEOUT_MILLIS : PeerTimings.CALL_TIMEOUT;
    return peers
        .link(member, Peers.Lane.FILES)
        .call(kind, request.toByteString(), timeoutMillis)
        .get();
  }
}
