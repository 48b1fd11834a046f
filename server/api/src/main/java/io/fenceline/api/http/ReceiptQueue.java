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
  private final Runnable giveUp;
  private final Queue<Runnable> due = new ArrayDeque<>();
  private boolean scheduled;
  private @Nullable Timer stalled;

  /** Runs {@code giveUp} if there is no room for as long as a reply has to leave. */
  ReceiptQueue(Context loop, BooleanSupplier isWritable, Runnable giveUp) {
    this.loop = loop;
    this.isWritable = isWritable;
    this.giveUp = giveUp;
  }

  @Override
  public void execute(Runnable work) {
    due.add(work);
    advance();
  }

  /** Call whenever there may be room again. */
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
      stalled = loop.owner().timer(Dispatcher.SEND_MILLIS);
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
