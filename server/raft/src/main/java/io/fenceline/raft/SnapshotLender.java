package io.fenceline.raft;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fenceline.raft.jraft.SnapshotSender;
import io.fenceline.raft.storage.SnapshotFiles;
import io.fenceline.raft.transport.pb.LoanReply;
import io.fenceline.raft.transport.pb.LoanRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** Serves the latest snapshot to a {@link SnapshotBorrower}, which checks it. For one thread. */
final class SnapshotLender {
  private final Path snapshots;
  private long listedIndex;
  private Set<String> listed = Set.of();

  SnapshotLender(Path snapshots) {
    this.snapshots = snapshots;
  }

  LoanReply read(LoanRequest request) throws IOException {
    if (request.getName().isEmpty()) {
      return LoanReply.newBuilder().setIndex(SnapshotFiles.latest(snapshots)).build();
    }
    Path snapshot = SnapshotFiles.at(snapshots, request.getIndex());
    if (listedIndex != request.getIndex()) {
      listed = SnapshotFiles.listed(snapshot).keySet();
      listedIndex = request.getIndex();
    }
    if (!listed.contains(request.getName()) && !request.getName().equals(SnapshotFiles.LIST)) {
      throw new IOException(request.getName() + " is not in the snapshot");
    }
    ByteSource file = MoreFiles.asByteSource(snapshot.resolve(request.getName()));
    byte[] chunk = file.slice(request.getOffset(), SnapshotSender.CHUNK_BYTES).read();
    return LoanReply.newBuilder().setChunk(ByteString.copyFrom(chunk)).build();
  }
}
