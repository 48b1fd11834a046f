package io.fenceline.spring;

import org.jspecify.annotations.Nullable;

/**
 * Whose rows one flush changes by statements that leave their tickets alone. The database adds the
 * work's tickets to such a row, which is wrong if the application has said what the row carries.
 * JDBC batches are sent late, so this is known only of the flush as a whole.
 */
final class Flush {
  /** The flush whose statement this thread is sending. */
  private static final ThreadLocal<@Nullable Flush> SENDING = new ThreadLocal<>();

  private boolean hasSaid;
  private boolean hasUnsaid;

  void noteRow(boolean isSaid) {
    hasSaid |= isSaid;
    hasUnsaid |= !isSaid;
  }

  void setSending(boolean isSo) {
    SENDING.set(isSo ? this : null);
  }

  static boolean isSendingWhatWasSaid() {
    Flush flush = SENDING.get();
    return flush != null && flush.hasSaid;
  }

  static boolean isSendingOnlyWhatWasSaid() {
    Flush flush = SENDING.get();
    return flush != null && flush.hasSaid && !flush.hasUnsaid;
  }
}
