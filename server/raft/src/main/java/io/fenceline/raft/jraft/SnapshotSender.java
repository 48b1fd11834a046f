package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceline.raft.storage.CorruptionException;
import io.fenceline.raft.storage.SnapshotFiles;
import io.fenceline.raft.transport.ReplyHandler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Serves the files of snapshots that this node has asked followers to install. It checks each file
 * as it goes, so that damage does not spread.
 */
public final class SnapshotSender {
  public static final int CHUNK_BYTES = 1 << 20;

  private final Path snapshots;
  private final BiConsumer<Path, CorruptionException> onDamage;
  private final Map<Long, Transfer> transfers = new ConcurrentHashMap<>();

  public SnapshotSender(Path snapshots, BiConsumer<Path, CorruptionException> onDamage) {
    this.snapshots = snapshots;
    this.onDamage = onDamage;
  }

  /** Serves the request's snapshot until the returned reply has its outcome. */
  ReplyHandler offer(InstallSnapshotRequest request, ReplyHandler reply) {
    long reader = Long.parseLong(request.getUri().substring(request.getUri().lastIndexOf('/') + 1));
    transfers.put(reader, new Transfer(snapshots, request.getMeta().getLastIncludedIndex()));
    return new ReplyHandler(
        body -> {
          transfers.remove(reader);
          reply.answer(body);
        },
        reason -> {
          transfers.remove(reader);
          reply.fail(reason);
        });
  }

  /** The last entries of the snapshots on offer. Their receivers will need all that follows. */
  public LongStream offeredIndexes() {
    return transfers.values().stream().mapToLong(transfer -> transfer.index);
  }

  public Message read(GetFileRequest request) throws IOException {
    Transfer transfer = transfers.get(request.getReaderId());
    if (transfer == null) {
      throw new IOException("that snapshot is no longer on offer");
    }
    if (request.getFilename().equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
      return FileService.getInstance().handleGetFile(request, null);
    }
    try {
      return transfer.read(request.getFilename(), request.getOffset());
    } catch (CorruptionException e) {
      onDamage.accept(transfer.snapshot.resolve(request.getFilename()), e);
      throw e;
    }
  }

  /** One follower's reading of one snapshot: file by file, each in order. */
  private static final class Transfer {
    private final Path snapshot;
    private final long index;
    private final CRC32C crc = new CRC32C();
    private @Nullable Map<String, String> checksums;
    private String checkedName = "";
    private long checkedBytes;

    Transfer(Path snapshots, long index) {
      this.snapshot = SnapshotFiles.at(snapshots, index);
      this.index = index;
    }

    synchronized GetFileResponse read(String name, long offset) throws IOException {
      if (checksums == null) {
        checksums = SnapshotFiles.listed(snapshot);
      }
      String expected = checksums.get(name);
      if (expected == null) {
        throw new IOException(name + " is not in the snapshot");
      }
      try (RandomAccessFile file = new RandomAccessFile(snapshot.resolve(name).toFile(), "r")) {
        byte[] chunk = new byte[Math.clamp(file.length() - offset, 0, CHUNK_BYTES)];
        file.seek(offset);
        file.readFully(chunk);
        boolean end = offset + chunk.length >= file.length();
        if (!matchesSoFar(name, offset, chunk, end, expected)) {
          throw new CorruptionException(snapshot.resolve(name) + " does not match its checksum");
        }
        return GetFileResponse.newBuilder()
            .setData(UnsafeByteOperations.unsafeWrap(chunk))
            .setReadSize(chunk.length)
            .setEof(end)
            .build();
      }
    }

    /** Only its receiver can check a file that is resumed. It asks for all of one that fails. */
    private boolean matchesSoFar(
        String name, long offset, byte[] chunk, boolean end, String expected) {
      if (offset == 0 || !name.equals(checkedName)) {
        checkedName = name;
        crc.reset();
        checkedBytes = 0;
      }
      if (offset != checkedBytes) {
        return true;
      }
      crc.update(chunk);
      checkedBytes += chunk.length;
      return !end || SnapshotFiles.checksum(checkedBytes, crc).equals(expected);
    }
  }
}
