package io.fenceline.guard.internal.intercept;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;

/**
 * Passes on the primitives that an {@link ObjectOutputStream} buffers. It has no lock, so this is
 * safe only within the writer's own call, and cannot wait for the end of the effect.
 */
final class ObjectStreams {
  private static final Field DEPTH = Interception.field(ObjectOutputStream.class, "depth");
  private static final Field BLOCKS = Interception.field(ObjectOutputStream.class, "bout");
  private static final Field OUT = Interception.field(BLOCKS.getType(), "out");
  private static final Method DRAIN = Interception.method(ObjectOutputStream.class, "drain");

  private ObjectStreams() {}

  /** False within {@code writeObject}, which drains by itself, and for one that fills memory. */
  static boolean needsDrain(ObjectOutputStream stream) {
    Object blocks = Interception.read(BLOCKS, stream);
    return blocks != null
        && Integer.valueOf(0).equals(Interception.read(DEPTH, stream))
        && FileHooks.leadsOut(Interception.read(OUT, blocks));
  }

  /** Unlike a flush, it leaves a buffer beneath to gather the bytes. */
  static void drain(ObjectOutputStream stream) throws IOException {
    Interception.call(DRAIN, stream);
  }
}
