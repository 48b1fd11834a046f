package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import io.fenceline.raft.transport.PeerLink;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Asks for a snapshot file's next chunks before the library does. It would wait for each, so that
 * reading, sending and writing took turns.
 */
final class SnapshotFetcher {
  private static final int CHUNKS_AHEAD = 8;

  private record Chunk(GetFileRequest request, CompletableFuture<GetFileResponse> answer) {}

  private final Deque<Chunk> ahead = new ArrayDeque<>();

  synchronized CompletableFuture<GetFileResponse> fetch(
      PeerLink link, GetFileRequest request, long timeoutMillis) {
    Chunk wanted = ahead.poll();
    if (wanted == null || !wanted.request().equals(request)) {
      ahead.clear();
      wanted = ask(link, request, timeoutMillis);
    }
    // Most files end within their first chunk.
    while (request.getOffset() > 0 && ahead.size() < CHUNKS_AHEAD) {
      GetFileRequest last = ahead.isEmpty() ? request : ahead.getLast().request();
      long offset = last.getOffset() + SnapshotSender.CHUNK_BYTES;
      ahead.add(ask(link, last.toBuilder().setOffset(offset).build(), timeoutMillis));
    }
    return wanted.answer();
  }

  private static Chunk ask(PeerLink link, GetFileRequest request, long timeoutMillis) {
    CompletableFuture<GetFileResponse> answer = new CompletableFuture<>();
    link.call(
        Kind.KIND_GET_FILE,
        request.toByteString(),
        timeoutMillis,
        new ReplyHandler(
            body -> answer.complete(GetFileResponse.parseFrom(body)),
            reason -> answer.completeExceptionally(new IOException(reason))));
    return new Chunk(request, answer);
  }
}
