package io.fenceline.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.SettingRequest;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * The withdrawals that are in this node's log and not yet in its ledger. After a restart the log is
 * replayed only once there is a leader, and by then a withdrawn node would have been sent all of
 * it. One that was never committed is forgotten when the ledger passes its place. Any thread may
 * call.
 */
final class LoggedWithdrawals {
  private static final byte[] PREFIX = Ledger.WITHDRAWN.getBytes(UTF_8);
  private static final int MAX_ENTRY_BYTES = 2 * Limits.SETTING_BYTES;

  private final Map<String, Long> indexById = new ConcurrentHashMap<>();

  void note(long index, ByteBuffer entry) {
    if (entry.remaining() > MAX_ENTRY_BYTES) {
      return;
    }
    byte[] bytes = new byte[entry.remaining()];
    entry.duplicate().get(bytes);
    if (Bytes.indexOf(bytes, PREFIX) < 0) {
      return;
    }
    try {
      SettingRequest setting = LogEntry.parseFrom(bytes).getRequest().getRequest().getSetting();
      if (setting.getKey().startsWith(Ledger.WITHDRAWN) && !setting.getValue().isEmpty()) {
        indexById.merge(setting.getKey().substring(PREFIX.length), index, Math::max);
      }
    } catch (InvalidProtocolBufferException _) {
      // Such an entry stops the node if it is ever applied.
    }
  }

  boolean contains(String id) {
    return indexById.containsKey(id);
  }

  void forget(LongPredicate applied) {
    indexById.values().removeIf(applied::test);
  }
}
