package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.file.RecordFile;
import java.io.Flushable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's streams over a {@code GuardedFile}, which keeps each effect's bytes apart.
 *
 * <p>A buffer there would mix them again, so it is passed by. A compressor, a cipher or an object
 * stream cannot be: each of its bytes depends on those before. If several effects use one, they
 * write to the file at once and in order, as they would to a plain one.
 */
final class OverSinks {
  /** What the effect that made a stream has written to each file. */
  private static final WeakIdentityMap<Map<RecordFile, RecordFile.Piece>> MAKERS =
      new WeakIdentityMap<>();

  private OverSinks() {}

  static @Nullable Object diverting(@Nullable Object buffer, @Nullable Object unused)
      throws IOException {
    List<RecordFile> files = filesBeneath(buffer);
    if (files.isEmpty() || !(buffer instanceof Flushable flushable)) {
      return null;
    }
    if (JdkBuffers.holdsBytes(buffer)) {
      // They are from before the guard was opened.
      flushable.flush();
    }
    followEnclosingEffects(files);
    return PassedBuffers.standInFor(buffer);
  }

  static void encoding(@Nullable Object encoder) {
    List<RecordFile> files = filesBeneath(encoder);
    RecordFile.Piece piece = files.isEmpty() ? null : files.get(0).currentPiece();
    if (piece != null && encoder != null) {
      SplitCharacters.beforeWrite(encoder, piece);
    }
  }

  static void encoded(@Nullable Object encoder) throws IOException {
    List<RecordFile> files = filesBeneath(encoder);
    if (!files.isEmpty() && encoder != null) {
      followEnclosingEffects(files);
      JdkBuffers.passOn(encoder);
    }
  }

  private static void followEnclosingEffects(List<RecordFile> files) throws IOException {
    for (RecordFile file : files) {
      file.followEnclosingEffects();
    }
  }

  static void made(@Nullable Object stream) {
    Map<RecordFile, RecordFile.Piece> pieces = new HashMap<>();
    for (RecordFile file : filesBeneath(stream)) {
      RecordFile.Piece piece = file.currentPiece();
      if (piece != null) {
        pieces.put(file, piece);
      }
    }
    if (!pieces.isEmpty() && stream != null) {
      MAKERS.put(stream, pieces);
    }
  }

  static void using(@Nullable Object stream) throws IOException {
    for (RecordFile file : filesBeneath(stream)) {
      var made = stream == null ? null : MAKERS.get(stream);
      file.continueStream(made == null ? null : made.get(file));
    }
  }

  /** Whether none of these streams holds one writer's bytes while another is writing. */
  static boolean keepsWritersApart(List<Object> stack) {
    return !filesIn(stack).isEmpty() && stack.stream().noneMatch(ChainedStreams::isOne);
  }

  private static List<RecordFile> filesBeneath(@Nullable Object stream) {
    return RecordFile.anyExists() && stream != null
        ? filesIn(Descriptors.stack(stream))
        : List.of();
  }

  /** A tee may have one on any of its branches. */
  private static List<RecordFile> filesIn(List<Object> stack) {
    List<Object> streams = new ArrayList<>(stack);
    SideWays.visit(stack, (branch, stream) -> streams.add(stream));
    return streams.stream()
        .filter(RecordFile.class::isInstance)
        .map(RecordFile.class::cast)
        .toList();
  }
}
