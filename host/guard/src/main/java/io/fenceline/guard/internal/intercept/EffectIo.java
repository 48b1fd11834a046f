package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.sink.GuardedProcess;
import io.fenceline.guard.sink.SocketSink;
import java.io.Flushable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/** What one effect has done without a sink. Only its own thread uses it. */
final class EffectIo {
  /** A flush fills the buffers beneath it, so this many layers are followed. */
  private static final int MAX_FLUSH_ROUNDS = 16;

  final OpenEffect effect;

  /** Those that may hold its bytes. One that is garbage can never land them. */
  final Set<Flushable> buffers = Collections.newSetFromMap(new WeakHashMap<>(4));

  /** Sockets whose bytes have no permit but the effect's own. */
  final Set<SocketSink> borrowers = new HashSet<>(0);

  // What an entry hook leaves for its exit hook.
  Permit.@Nullable Scope socketCall;
  Permit.@Nullable Scope statement;
  Permit.@Nullable Scope request;
  @Nullable GuardedProcess process;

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
      for (int round = 0; round < MAX_FLUSH_ROUNDS && !buffers.isEmpty(); round++) {
        flushEach(new ArrayList<>(buffers));
      }
    } finally {
      ending = false;
    }
  }

  private void flushEach(List<Flushable> some) throws IOException {
    IOException first = null;
    for (Flushable buffer : some) {
      try {
        if (!buffers.remove(buffer)) {
          continue;
        }
        if (buffer instanceof DeflaterOutputStream compressor) {
          Compressors.flush(compressor);
        } else {
          buffer.flush();
        }
      } catch (IOException e) {
        // Whoever closed it has flushed it.
        first = first != null || FileHooks.isClosed(e) ? first : e;
      }
    }
    if (first != null) {
      throw first;
    }
  }
}
