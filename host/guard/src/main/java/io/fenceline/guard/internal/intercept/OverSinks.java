package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.file.RecordFile;
import java.io.Flushable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's streams over a {@code GuardedFile}, which keeps each effect's bytes apart.
 *
 * <p>A buffer there would mix them again, so it is passed by. A compressor, a cipher or an object
 * stream cannot be: each of its bytes depends on those before. If several effects use one, they
 * write to the file at once and in order, as they would to a plain one.
 */
final class OverSinks {
  /** What the effect that made a stream has written to the file. */
  private static final WeakIdentityMap<RecordFile.Piece> MAKERS = new WeakIdentityMap<>();

  private OverSinks() {}

  static @Nullable Object diverting(@Nullable Object buffer, @Nullable Object unused)
      throws IOException {
    RecordFile file = fileBeneath(buffer);
    if (file == null || !(buffer instanceof Flushable flushable)) {
      return null;
    }
    if (JdkBuffers.holdsBytes(buffer)) {
      // They are from before the guard was opened.
      flushable.flush();
    }
    file.followEnclosingEffects();
    return JdkBuffers.next(buffer);
  }

  static void encoding(@Nullable Object encoder) {
    RecordFile file = fileBeneath(encoder);
    RecordFile.Piece piece = file == null ? null : file.currentPiece();
    if (piece != null && encoder != null) {
      SplitCharacters.beforeWrite(encoder, piece);
    }
  }

  static void encoded(@Nullable Object encoder) throws IOException {
    RecordFile file = fileBeneath(encoder);
    if (file != null && encoder != null) {
      file.followEnclosingEffects();
      JdkBuffers.passOn(encoder);
    }
  }

  static void made(@Nullable Object stream) {
    RecordFile file = fileBeneath(stream);
    RecordFile.Piece piece = file == null ? null : file.currentPiece();
    if (piece != null && stream != null) {
      MAKERS.put(stream, piece);
    }
  }

  static void using(@Nullable Object stream) throws IOException {
    RecordFile file = fileBeneath(stream);
    if (file != null && stream != null) {
      file.continueStream(MAKERS.get(stream));
    }
  }

  /** Whether none of these streams holds one writer's bytes while another is writing. */
  static boolean keepsWritersApart(List<Object> stack) {
    return stack.stream().anyMatch(RecordFile.class::isInstance)
        && stack.stream().noneMatch(ChainedStreams::isOne);
  }

  private static @Nullable RecordFile fileBeneath(@Nullable Object stream) {
    if (!RecordFile.anyExists() || stream == null) {
      return null;
    }
    for (Object lower : Descriptors.stack(stream)) {
      if (lower instanceof RecordFile file) {
        return file;
      }
    }
    return null;
  }
}
