package io.fenceline.api.http;

import io.vertx.core.Future;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * One event loop's refusals and public replies that have not left yet. They cannot be refused in
 * turn, so when they take too much memory, whoever has left one unread the longest is cut off.
 */
final class UnsentReplies {
  private record Unsent(ApiConnection connection, long bytes) {}

  private final long limitBytes;
  private final SequencedMap<Long, Unsent> oldestFirst = new LinkedHashMap<>();
  private long usedBytes;
  private long lastNumber;

  UnsentReplies(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void add(ApiConnection connection, long bytes, Future<Void> sent) {
    long number = ++lastNumber;
    oldestFirst.put(number, new Unsent(connection, bytes));
    usedBytes += bytes;
    sent.onComplete(_ -> {
      Unsent gone = oldestFirst.remove(number);
      usedBytes -= gone == null ? 0 : gone.bytes();
    });
    while (usedBytes > limitBytes) {
      Unsent oldest = oldestFirst.pollFirstEntry().getValue();
      usedBytes -= oldest.bytes();
      oldest.connection().cutOff();
    }
  }
}
