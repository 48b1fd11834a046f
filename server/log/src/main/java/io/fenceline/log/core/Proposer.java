package io.fenceline.log.core;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.LogEntry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts entries into the log, in the order of the calls. */
interface Proposer {
  /** The answer is null if the entry was abandoned. */
  void propose(LogEntry.Builder entry, Consumer<@Nullable Answer> then);
}
