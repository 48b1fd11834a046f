package io.fenceline.log.core;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.raft.Replica;
import org.jspecify.annotations.Nullable;

/** A committed entry, decoded. Decoding needs no state, so any thread may do it. */
public record Committed(long index, LogEntry entry, @Nullable Object proposal) {
  public static Committed decode(Replica.Entry entry) {
    try {
      return new Committed(entry.index(), LogEntry.parseFrom(entry.data()), entry.proposal());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("log entry " + entry.index() + " cannot be read", e);
    }
  }
}
