package io.fenceline.raft.storage;

import static io.fenceline.raft.jraft.SnapshotSender.CHUNK_BYTES;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.storage.IncomingFiles.Partial;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Pipeline;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One try at copying the leader's snapshot. Unlike the library's own, it goes on from where the
 * last try ended, keeps the link full across files, and waits for a chunk as long as the link is
 * up. If it fails, the leader offers its latest snapshot again.
 */
final class SnapshotCopy extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCopy.class);

  private final SnapshotStore store;
  private final SnapshotCopierOptions options;
  private final Member leader;
  private final long offer;
  private final Thread thread = Thread.ofPlatform().daemon().name("raft-copy").unstarted(this::run);
  private final Set<CompletableFuture<?>> calls = ConcurrentHashMap.newKeySet();
  private volatile boolean cancelled;
  private volatile @Nullable SnapshotReader reader;

  /** The URI is {@code remote://MEMBER/OFFER}. */
  SnapshotCopy(SnapshotStore store, String uri, SnapshotCopierOptions options) {
    this.store = store;
    this.options = options;
    int slash = uri.lastIndexOf('/');
    leader = Member.parse(uri.substring(Snapshot.REMOTE_SNAPSHOT_URI_SCHEME.length(), slash));
    offer = Long.parseLong(uri.substring(slash + 1));
  }

  /** The library stops the node on {@code EIO}, so that is only for this node's own disk. */
  private void run() {
    try {
      reader = fetchAll();
    } catch (CorruptionException
        | ExecutionException
        | CancellationException
        | InterruptedException e) {
      LOG.info("the copy of {}'s snapshot is interrupted: {}", leader.name(), e.toString());
      setError(RaftError.ECANCELED, "%s", e);
    } catch (IOException | RuntimeException e) {
      setError(RaftError.EIO, "cannot store the leader's snapshot: %s", e);
    }
  }

  private SnapshotReader fetchAll() throws IOException, ExecutionException, InterruptedException {
    LocalSnapshotMetaTable list = new LocalSnapshotMetaTable(options.getRaftOptions());
    byte[] listed = fetch(SnapshotFiles.LIST, 0, Integer.MAX_VALUE).get().toByteArray();
    if (!list.loadFromIoBufferAsRemote(ByteBuffer.wrap(listed)) || !list.hasMeta()) {
      throw new CorruptionException("its list of files is damaged");
    }
    Map<String, String> checksums = SnapshotFiles.checksums(list);
    IncomingFiles incoming = store.expect(checksums);
    Pipeline<ByteString> chunks = new Pipeline<>();
    for (Map.Entry<String, String> file : checksums.entrySet()) {
      fetchRest(file.getKey(), new Partial(incoming.path(file.getKey()), file.getValue()), chunks);
    }
    chunks.finish();
    for (String name : checksums.keySet()) {
      requireWanted();
      DurableFiles.sync(incoming.path(name));
    }
    return store.adopt(list, incoming);
  }

  private void fetchRest(String name, Partial file, Pipeline<ByteString> chunks)
      throws IOException, ExecutionException, InterruptedException {
    requireWanted();
    if (file.size == 0) {
      file.append(ByteString.EMPTY);
    }
    for (long offset = file.length(); offset < file.size; offset += CHUNK_BYTES) {
      long expected = Math.min(CHUNK_BYTES, file.size - offset);
      chunks.add(
          fetch(name, offset, CHUNK_BYTES),
          chunk -> {
            if (chunk.size() != expected) {
              file.drop();
              throw new CorruptionException(name + " does not have its listed size");
            }
            file.append(chunk);
          });
    }
  }

  private CompletableFuture<ByteString> fetch(String name, long offset, int bytes) {
    CompletableFuture<ByteString> chunk = new CompletableFuture<>();
    calls.removeIf(CompletableFuture::isDone);
    calls.add(chunk);
    requireWanted();
    GetFileRequest request =
        GetFileRequest.newBuilder()
            .setReaderId(offer)
            .setFilename(name)
            .setOffset(offset)
            .setCount(bytes)
            .setReadPartly(true)
            .build();
    var done =
        new RpcResponseClosureAdapter<GetFileResponse>() {
          @Override
          public void run(Status status) {
            if (status.isOk()) {
              chunk.complete(getResponse().getData());
            } else {
              chunk.completeExceptionally(new IOException(status.getErrorMsg()));
            }
          }
        };
    var _ =
        options
            .getRaftClientService()
            .getFile(leader.peerId().getEndpoint(), request, PeerTimings.BULK_TIMEOUT, done);
    return chunk;
  }

  private void requireWanted() {
    if (cancelled) {
      throw new CancellationException("it is no longer wanted");
    }
  }

  @Override
  public void start() {
    thread.start();
  }

  @Override
  public void join() throws InterruptedException {
    thread.join();
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return reader;
  }

  @Override
  public void cancel() {
    cancelled = true;
    calls.forEach(call -> call.cancel(false));
  }

  @Override
  public void close() {
    cancel();
  }
}
