package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.ByteString;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.storage.CorruptionException;
import io.fenceline.raft.storage.RetainedEntries;
import io.fenceline.raft.transport.PeerLink;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Pipeline;
import io.fenceline.raft.transport.pb.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a follower {@link RetainedEntries} in place of a snapshot that the library wants it to
 * install. These are Raft's ordinary appends, in the leader's term, of entries that are committed.
 * The follower's log then reaches the snapshot's last entry, which is all that the library relies
 * on.
 */
final class Backfill {
  private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
  private static final int BATCH_BYTES = 512 << 10;
  private static final int BATCH_ENTRIES = 1_024;

  /** An entry is too old, or is damaged. */
  private static final class NotRetained extends Exception {}

  private final InstallSnapshotRequest install;
  private final LogEnd goal;
  private final RetainedEntries retained;
  private final PeerLink link;
  private final BooleanSupplier stillLeading;

  Backfill(
      InstallSnapshotRequest install,
      RetainedEntries retained,
      PeerLink link,
      BooleanSupplier stillLeading) {
    this.install = install;
    this.goal =
        new LogEnd(
            install.getMeta().getLastIncludedTerm(), install.getMeta().getLastIncludedIndex());
    this.retained = retained;
    this.link = link;
    this.stillLeading = stillLeading;
  }

  /** Returns false if the follower needs the snapshot after all. A failure may be tried again. */
  boolean run() throws IOException, ExecutionException, InterruptedException {
    try {
      Pipeline<ByteString> appends = new Pipeline<>();
      for (LogEnd sent = sharedEntry(); sent.index() < goal.index(); ) {
        AppendEntriesRequest batch = batchAfter(sent);
        appends.add(
            send(batch),
            answer -> {
              if (!parse(answer).getSuccess()) {
                throw new IOException("the follower's log has changed");
              }
            });
        sent =
            new LogEnd(
                batch.getEntriesList().getLast().getTerm(), sent.index() + batch.getEntriesCount());
      }
      appends.finish();
      return true;
    } catch (NotRetained _) {
      return false;
    }
  }

  /** An empty log shares none, and is better served by a snapshot anyway. */
  private LogEnd sharedEntry()
      throws NotRetained, IOException, ExecutionException, InterruptedException {
    LogEnd guess = goal;
    for (long stride = 1; ; stride *= 2) {
      AppendEntriesResponse answer = parse(send(after(guess).build()).get());
      if (answer.getSuccess()) {
        return guess;
      }
      guess = LogEnd.of(entry(Math.min(answer.getLastLogIndex(), guess.index() - stride)).getId());
    }
  }

  private AppendEntriesRequest batchAfter(LogEnd sent) throws NotRetained, IOException {
    retained.want(sent.index());
    AppendEntriesRequest.Builder batch = after(sent);
    List<ByteString> data = new ArrayList<>();
    long last = Math.min(goal.index(), sent.index() + BATCH_ENTRIES);
    for (long index = sent.index() + 1, bytes = 0; index <= last && bytes < BATCH_BYTES; index++) {
      LogEntry entry = entry(index);
      data.add(entry.getData() == null ? ByteString.EMPTY : ByteString.copyFrom(entry.sliceData()));
      bytes += data.getLast().size();
      EntryMeta.Builder meta =
          EntryMeta.newBuilder()
              .setTerm(entry.getId().getTerm())
              .setType(entry.getType())
              .addAllPeers(texts(entry.getPeers()))
              .addAllOldPeers(texts(entry.getOldPeers()))
              .setDataLen(data.getLast().size());
      batch.addEntries(entry.hasChecksum() ? meta.setChecksum(entry.getChecksum()) : meta);
    }
    return batch.setData(ByteString.copyFrom(data)).build();
  }

  private LogEntry entry(long index) throws NotRetained, IOException {
    try {
      LogEntry entry = retained.get(index);
      if (entry != null) {
        return entry;
      }
    } catch (CorruptionException e) {
      LOG.warn("sending a snapshot in place of old entries: {}", e.getMessage());
    }
    throw new NotRetained();
  }

  private AppendEntriesRequest.Builder after(LogEnd previous) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId(install.getGroupId())
        .setServerId(install.getServerId())
        .setPeerId(install.getPeerId())
        .setTerm(install.getTerm())
        .setPrevLogTerm(previous.term())
        .setPrevLogIndex(previous.index())
        .setCommittedIndex(goal.index())
        .setData(ByteString.EMPTY);
  }

  private CompletableFuture<ByteString> send(AppendEntriesRequest request) throws IOException {
    if (!stillLeading.getAsBoolean()) {
      throw new IOException("this node no longer leads");
    }
    return link.call(Kind.KIND_APPEND, request.toByteString(), PeerTimings.BULK_TIMEOUT);
  }

  private AppendEntriesResponse parse(ByteString body) throws IOException {
    AppendEntriesResponse answer = AppendEntriesResponse.parseFrom(body);
    if (answer.hasErrorResponse() || answer.getTerm() != install.getTerm()) {
      throw new IOException("the follower is busy, or is in another term");
    }
    return answer;
  }

  private static List<String> texts(@Nullable List<PeerId> peers) {
    return peers == null ? List.of() : peers.stream().map(PeerId::toString).toList();
  }
}
