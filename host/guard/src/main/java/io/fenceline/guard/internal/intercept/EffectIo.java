package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.sink.SocketSink;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one effect has done without a sink. Only its own thread uses it. */
final class EffectIo {
  final OpenEffect effect;

  final Buffers buffers = new Buffers();

  /** Sockets whose bytes have no permit but the effect's own. */
  final Set<SocketSink> borrowers = new HashSet<>(0);

  // What an entry hook leaves for its exit hook.
  Permit.@Nullable Scope socketCall;
  Permit.@Nullable Scope statement;
  Permit.@Nullable Scope request;

  private boolean refused;
  private boolean ending;

  private EffectIo(OpenEffect effect) {
    this.effect = effect;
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
    effect.onFinish(io::finish);
    effect.atEnd(io::end);
    return io;
  }

  /** The same, if some hook has already needed it. */
  static @Nullable EffectIo existing() {
    OpenEffect effect = OpenEffect.inProgress();
    return effect != null && effect.attachment() instanceof EffectIo io ? io : null;
  }

  /** Whether the guard began to abort the effect that long ago, and must stop it by itself. */
  static boolean ignoresAbort(OpenEffect effect, long nanos) {
    return effect.abortedForNanos() >= nanos && effect.hasDefaultAbort();
  }

  IOException refusal() {
    refused = true;
    Refused why = requireNonNull(effect.abortedBy());
    return new IOException(why.getMessage(), why);
  }

  /** The last flush must go through, or its bytes would land after the permit has closed. */
  boolean isEnding() {
    return ending;
  }

  private void finish() throws IOException, Refused {
    // A PrintWriter swallows a refusal, and the job would pass for done.
    if (refused) {
      throw requireNonNull(effect.abortedBy());
    }
    flushAll();
  }

  private void end() {
    try {
      flushAll();
    } catch (IOException | RuntimeException e) {
      // The effect has failed already, and its own exception says more.
    }
    borrowers.forEach(sink -> sink.drain(effect));
    effect.attach(null);
  }

  private void flushAll() throws IOException {
    ending = true;
    try {
      buffers.flushAll();
    } finally {
      ending = false;
    }
  }
}
