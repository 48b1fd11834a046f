package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.intercept.SharedOutput.Share;
import io.fenceline.guard.sink.SocketSink;
import java.io.Flushable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that may hold one permit's bytes. Before the permit closes, each is flushed. One that
 * cannot be is emptied, since its bytes would otherwise leave after the receipt.
 */
final class Buffers {
  /** A flush fills the buffers beneath it, so this many layers are followed. */
  private static final int MAX_FLUSH_ROUNDS = 16;

  /** Whose bytes they are. Any thread may call it. */
  interface Owner {
    DeferredOutput.Writer writer();

    /** Some of the bytes have not been written. */
    void lose(IOException why);

    /** Holds what is written to the socket in the scope under the owner's tickets too. */
    Permit.Scope cover(SocketSink sink) throws IOException;
  }

  final Owner owner;

  /** One that is garbage can never land its bytes. */
  private final Map<Flushable, Share> filled = new WeakHashMap<>(4);

  private boolean flushing;
  private boolean anyFailed;

  Buffers(Owner owner) {
    this.owner = owner;
  }

  synchronized void add(Flushable buffer) {
    Share share = filled.get(buffer);
    if (share == null) {
      share = join(buffer);
    }
    if (anyFailed && !flushing) {
      setFailed(share.output, false);
    }
  }

  /** A flush stops at a compressor, and another thread's may take the bytes there. */
  @SuppressWarnings("ReferenceEquality")
  private Share join(Flushable buffer) {
    if (PrintStreams.ownerOrSelf(buffer) != buffer) {
      return put(buffer, null, List.of());
    }
    List<Object> stack = Descriptors.stack(buffer);
    SharedOutput output = SharedOutput.of(Descriptors.bottom(stack));
    ZipHooks.writingThrough(stack);
    for (int i = 1; i < stack.size(); i++) {
      if (stack.get(i) instanceof DeflaterOutputStream compressor
          && !filled.containsKey(compressor)
          && Compressors.leadsOut(compressor)) {
        put(compressor, output, stack.subList(i, stack.size()));
      }
    }
    return put(buffer, output, stack);
  }

  private Share put(Flushable buffer, @Nullable SharedOutput output, List<Object> stack) {
    Share share = new Share(this, output, stack);
    filled.put(buffer, share);
    if (output != null) {
      output.add(share);
      share.aside.forEach(other -> other.add(share));
    }
    return share;
  }

  synchronized void remove(Flushable buffer) {
    Share share = filled.remove(buffer);
    if (share != null && share.output != null) {
      share.output.remove(share);
      share.aside.forEach(other -> other.remove(share));
    }
  }

  /** The owner's own call failed. Unless the guard made it, the owner may still try again. */
  synchronized void failed(SharedOutput output, IOException failure) {
    if (flushing) {
      owner.lose(failure);
    } else {
      anyFailed = true;
      setFailed(output, true);
    }
  }

  private void setFailed(@Nullable SharedOutput output, boolean failed) {
    for (Share share : filled.values()) {
      if (output != null && output.equals(share.output)) {
        share.failed = failed;
      }
    }
  }

  /** Tells the owner if any bytes are lost, and throws only what is unchecked. */
  void flushAll() {
    if (remaining().isEmpty()) {
      return;
    }
    setFlushing(true);
    try (Permit.Scope open = OpenEffect.uninterrupted()) {
      dropFailed();
      RuntimeException first = null;
      for (int round = 0; round < MAX_FLUSH_ROUNDS && !remaining().isEmpty(); round++) {
        for (Flushable buffer : remaining()) {
          RuntimeException failure = flush(buffer);
          first = first == null ? failure : first;
        }
      }
      if (first != null) {
        throw first;
      }
    } finally {
      remaining().forEach(this::remove);
      setFlushing(false);
    }
  }

  /** The owner knows that these were not written, and may have sent them some other way. */
  private void dropFailed() {
    for (Flushable buffer : anyFailed ? remaining() : List.<Flushable>of()) {
      Share share = shareOf(buffer);
      if (share != null && share.failed && discard(buffer, new IOException("a write failed"))) {
        remove(buffer);
      }
    }
  }

  private @Nullable RuntimeException flush(Flushable buffer) {
    Share share = shareOf(buffer);
    return share == null
        ? null
        : Monitors.<@Nullable RuntimeException>holding(share.monitors, () -> flushOrEmpty(buffer));
  }

  private @Nullable RuntimeException flushOrEmpty(Flushable buffer) {
    try {
      if (buffer instanceof DeflaterOutputStream compressor) {
        Compressors.flush(compressor);
      } else {
        PrintStreams.ownerOrSelf(buffer).flush();
      }
    } catch (IOException e) {
      // A closed output is harmless if the bytes had left, and the buffer's hook has judged that.
      if (!FailedWrites.isClosed(e)) {
        owner.lose(e);
      }
      discard(buffer, e);
    } catch (RuntimeException e) {
      discard(buffer, e);
      return e;
    } finally {
      remove(buffer);
    }
    return null;
  }

  /** False if it is a sound compressor, whose bytes the rest of its stream depends on. */
  private boolean discard(Flushable buffer, Exception why) {
    List<Object> stack = Descriptors.stack(buffer);
    SharedOutput output = SharedOutput.of(Descriptors.bottom(stack));
    for (int i = 0; i < stack.size(); i++) {
      if (stack.get(i) instanceof DeflaterOutputStream compressor
          && !Compressors.discardIfDamaged(compressor)) {
        return i > 0;
      }
      JdkBuffers.discard(stack.get(i), () -> output.failOthers(List.of(this), why));
    }
    return true;
  }

  private synchronized @Nullable Share shareOf(Flushable buffer) {
    return filled.get(buffer);
  }

  private synchronized List<Flushable> remaining() {
    return filled.isEmpty() ? List.of() : new ArrayList<>(filled.keySet());
  }

  private synchronized void setFlushing(boolean value) {
    flushing = value;
  }
}
