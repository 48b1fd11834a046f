package io.fenceline.guard.internal.intercept;

import java.io.Flushable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.zip.DeflaterOutputStream;

/** The buffers that may hold one permit's bytes. Only one thread uses it. */
final class Buffers {
  /** A flush fills the buffers beneath it, so this many layers are followed. */
  private static final int MAX_FLUSH_ROUNDS = 16;

  /** One that is garbage can never land its bytes. */
  private final Set<Flushable> filled = Collections.newSetFromMap(new WeakHashMap<>(4));

  void add(Flushable buffer) {
    filled.add(buffer);
  }

  void remove(Flushable buffer) {
    filled.remove(buffer);
  }

  void flushAll() throws IOException {
    for (int round = 0; round < MAX_FLUSH_ROUNDS && !filled.isEmpty(); round++) {
      flushEach(new ArrayList<>(filled));
    }
  }

  private void flushEach(List<Flushable> some) throws IOException {
    IOException first = null;
    for (Flushable buffer : some) {
      try {
        if (!filled.remove(buffer)) {
          continue;
        }
        if (buffer instanceof DeflaterOutputStream compressor) {
          Compressors.flush(compressor);
        } else {
          PrintStreams.ownerOrSelf(buffer).flush();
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
