package io.fenceline.log.core;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.raft.Replica;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A committed entry, made ready to apply. Any thread may do that. */
public record Committed(long index, LogEntry entry, ReadAhead ahead, @Nullable Object proposal) {
  private static final long PATIENCE_MILLIS = 300;

  /**
   * Takes another thread's result, or does its work again if that is late. So a disk that has
   * stopped answering blocks the caller's own thread, where it can be told from a busy one.
   */
  public static <T> T awaitOrRedo(CompletableFuture<T> early, Supplier<T> again) {
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(early, PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
    } catch (TimeoutException _) {
      return again.get();
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  public static Committed decode(Replica.Entry entry, Function<LogEntry, ReadAhead> reader) {
    if (entry.proposal() instanceof Leader.Proposal own) {
      return new Committed(
          entry.index(),
          own.entry(),
          awaitOrRedo(own.ahead(), () -> reader.apply(own.entry())),
          own);
    }
    try {
      LogEntry decoded = LogEntry.parseFrom(entry.data());
      return new Committed(entry.index(), decoded, reader.apply(decoded), entry.proposal());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("log entry " + entry.index() + " cannot be read", e);
    }
  }
}
