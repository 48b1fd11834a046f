package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.gate.Losses;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import javax.crypto.CipherOutputStream;

/**
 * Compressors, ciphers and object streams, each of whose bytes depends on those before. Once some
 * have been lost beneath one, nobody could read what follows, so it takes no more guarded writes.
 */
final class ChainedStreams {
  private static final WeakIdentityMap<Start> STARTS = new WeakIdentityMap<>();

  /** A stream's output, and how many gaps it had beneath it before its first guarded byte. */
  private record Start(SharedOutput output, int height, int gaps) {}

  private ChainedStreams() {}

  static boolean isOne(Object stream) {
    return stream instanceof DeflaterOutputStream
        || stream instanceof CipherOutputStream
        || stream instanceof ObjectOutputStream;
  }

  /** Call it before a guarded write. It throws if no reader could get to those bytes. */
  static void follow(Object stream) throws IOException {
    if (STARTS.get(stream) == null) {
      List<Object> stack = Descriptors.stack(stream);
      SharedOutput output = SharedOutput.of(Descriptors.bottom(stack));
      STARTS.computeIfAbsent(
          stream, () -> new Start(output, stack.size(), output.gapsUpTo(stack.size())));
    } else if (isDamaged(stream)) {
      throw Losses.recordIfPrinting(
          new IOException(
              "an earlier write to this stream failed, so nothing after it could be read. Open the output again"));
    }
  }

  static boolean isDamaged(Object stream) {
    Start start = STARTS.get(stream);
    return start != null && start.output().gapsUpTo(start.height()) != start.gaps();
  }
}
