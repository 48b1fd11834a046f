package io.fenceline.log.core;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.raft.Replica;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A committed entry, made ready to apply. Any thread may do that. */
public record Committed(long index, LogEntry entry, ReadAhead ahead, @Nullable Object proposal) {
  public static Committed decode(Replica.Entry entry, Function<LogEntry, ReadAhead> reader) {
    if (entry.proposal() instanceof Leader.Proposal own) {
      return new Committed(entry.index(), own.entry(), own.ahead().join(), own);
    }
    try {
      LogEntry decoded = LogEntry.parseFrom(entry.data());
      return new Committed(entry.index(), decoded, reader.apply(decoded), entry.proposal());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("log entry " + entry.index() + " cannot be read", e);
    }
  }
}
