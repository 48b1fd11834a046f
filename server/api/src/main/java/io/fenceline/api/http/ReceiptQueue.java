package io.fenceline.api.http;

import io.fenceline.client.ReceiptPacer;
import io.vertx.core.Context;
import io.vertx.core.Timer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds one stream's receipts no faster than they leave, since an acceptance cannot overtake what
 * is already written. The stream's event loop owns it.
 */
final class ReceiptQueue implements Executor {
  private final Context loop;
  private final BooleanSupplier isWritable;
  private final long stallMillis;
  private final Runnable giveUp;
  private final Queue<Runnable> due = new ArrayDeque<>();
  private boolean scheduled;
  private @Nullable Timer stalled;

  /** Runs {@code giveUp} if the stream stays full for so long. */
  ReceiptQueue(Context loop, BooleanSupplier isWritable, long stallMillis, Runnable giveUp) {
    this.stallMillis = stallMillis;
    this.loop = loop;
    this.isWritable = isWritable;
    this.giveUp = giveUp;
  }

  @Override
  public void execute(Runnable work) {
    due.add(work);
    advance();
  }

  /** Call whenever the stream may be writable again. */
  void advance() {
    if (scheduled || due.isEmpty()) {
      return;
    }
    if (isWritable.getAsBoolean()) {
      if (stalled != null) {
        stalled.cancel();
        stalled = null;
      }
      scheduled = true;
      ReceiptPacer.of(loop).execute(this::runNext);
    } else if (stalled == null) {
      stalled = loop.owner().timer(stallMillis);
      stalled.onSuccess(_ -> giveUp.run());
    }
  }

  private void runNext() {
    try {
      due.remove().run();
    } finally {
      scheduled = false;
      advance();
    }
  }
}
