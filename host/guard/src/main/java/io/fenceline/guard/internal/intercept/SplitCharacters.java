package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.internal.file.RecordFile.Piece;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An encoder keeps the first half of a surrogate pair for its next write. Over a guarded file, that
 * half is set aside while other open effects write. Callers hold the encoder's lock.
 */
final class SplitCharacters {
  private static final Class<?> ENCODER = Interception.jdkClass(HookPoint.ENCODER);
  private static final Field HAS_HALF = Interception.field(ENCODER, "haveLeftoverChar");
  private static final Field HALF = Interception.field(ENCODER, "leftoverChar");
  private static final WeakIdentityMap<SplitCharacters> ALL = new WeakIdentityMap<>();

  private final Map<Piece, Object> setAside = new HashMap<>();
  private @Nullable Piece lastWriter;

  private SplitCharacters() {}

  static void beforeWrite(Object encoder, Piece writer) {
    ALL.computeIfAbsent(encoder, SplitCharacters::new).turnTo(encoder, writer);
  }

  private void turnTo(Object encoder, Piece writer) {
    if (writer.equals(lastWriter)) {
      return;
    }
    if (lastWriter != null
        && Boolean.TRUE.equals(Interception.read(HAS_HALF, encoder))
        && (!lastWriter.hasEnded() || setAside.containsKey(writer))) {
      setAside.put(lastWriter, requireNonNull(Interception.read(HALF, encoder)));
      Interception.write(HAS_HALF, encoder, false);
    }
    Object own = setAside.remove(writer);
    if (own != null) {
      Interception.write(HALF, encoder, own);
      Interception.write(HAS_HALF, encoder, true);
    }
    setAside.keySet().removeIf(Piece::hasEnded);
    lastWriter = writer;
  }
}
