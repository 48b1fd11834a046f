package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.Origin;
import io.fenceline.guard.sink.SocketSink;
import java.io.Flushable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What one effect has done without a sink. Other threads use it only as the buffers' owner. */
final class EffectIo implements Buffers.Owner {
  final OpenEffect effect;
  final Buffers buffers = new Buffers(this);

  // What an entry hook leaves for its exit hook.
  @Nullable AutoCloseable statement;
  Permit.@Nullable Scope request;

  private final PermitLoans loans;
  private boolean flushIsDue;

  private EffectIo(OpenEffect effect) {
    this.effect = effect;
    loans = new PermitLoans(effect);
  }

  /** The state of the direct effect that this thread is performing, or null if there is none. */
  static @Nullable EffectIo current() {
    OpenEffect effect = OpenEffect.inProgress();
    if (effect == null || !effect.isDirect()) {
      return null;
    }
    if (effect.attachment() instanceof EffectIo io) {
      return io;
    }
    EffectIo io = new EffectIo(effect);
    effect.attach(io);
    effect.atEndFirst(io::end);
    return io;
  }

  /** The same, if some hook has already needed it. */
  static @Nullable EffectIo existing() {
    OpenEffect effect = OpenEffect.inProgress();
    return effect != null && effect.attachment() instanceof EffectIo io ? io : null;
  }

  /** Whether the guard began to abort the effect that long ago, and must stop it by itself. */
  static boolean ignoresAbort(OpenEffect effect, long nanos) {
    // The last flush must go through, or its bytes would land after the permit has closed.
    return effect.abortedForNanos() >= nanos && effect.hasDefaultAbort() && !effect.isFlushing();
  }

  /** A PrintWriter swallows it, so it also keeps the job from passing for done. */
  IOException refusal() {
    Refused why = requireNonNull(effect.abortedBy());
    IOException refusal = new IOException(why.getMessage(), why);
    effect.lose(refusal);
    return refusal;
  }

  /** The buffers are flushed before any sink finishes, and again if that fills them. */
  void filling(Flushable buffer) {
    buffers.add(buffer);
    if (!flushIsDue) {
      flushIsDue = true;
      effect.atFinishFirst(this::flushAll);
    }
  }

  @Override
  public DeferredOutput.Writer writer() {
    return new DeferredOutput.Writer(effect.guard(), effect.tickets());
  }

  @Override
  public void lose(IOException why) {
    if (!loans.isOver()) {
      effect.lose(why);
    }
  }

  @Override
  public Permit.Scope cover(SocketSink sink) throws IOException {
    try (Permit.Scope working = new Origin(effect).enter()) {
      return loans.isOver() ? () -> {} : sink.writing(effect.guard(), effect.tickets());
    } catch (Refused | IllegalStateException noNewPermit) {
      // The effect's own permit is still open, and an aborted effect may have a ROLLBACK to send.
      return loans.lend(sink);
    }
  }

  private void end() {
    try {
      flushAll();
    } catch (RuntimeException e) {
      // If the effect has failed already, its own exception says more.
      effect.lose(new IOException(e));
    }
    loans.end();
    effect.attach(null);
  }

  private void flushAll() {
    effect.setFlushing(true);
    try {
      buffers.flushAll();
    } finally {
      effect.setFlushing(false);
      flushIsDue = false;
    }
  }
}
