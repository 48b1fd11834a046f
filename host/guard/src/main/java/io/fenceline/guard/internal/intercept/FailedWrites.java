package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.internal.gate.Losses;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records a failed write where it happens, on each job whose bytes it loses. The exception goes to
 * one thread only, and there a printer may swallow it.
 */
final class FailedWrites {
  private FailedWrites() {}

  /** The buffer keeps what it could not write. */
  static @Nullable Object inBuffer(@Nullable Object buffer, @Nullable Object thrown) {
    boolean badArgument =
        thrown instanceof IndexOutOfBoundsException || thrown instanceof NullPointerException;
    if (buffer == null || badArgument || !(thrown instanceof Exception failure)) {
      return null;
    }
    return isClosed(failure) && !JdkBuffers.holdsBytes(buffer) ? null : dropped(buffer, failure);
  }

  /** The stream has let go of the bytes, so its next flush will succeed without them. */
  static @Nullable Object dropped(@Nullable Object stream, @Nullable Object thrown) {
    if (stream == null || !(thrown instanceof Exception cause)) {
      return null;
    }
    List<Object> stack = Descriptors.stack(stream);
    SharedOutput output = SharedOutput.find(Descriptors.bottom(stack));
    if (output == null || Outputs.isLog(stream)) {
      return null;
    }
    output.addGap(stack.size());
    List<Buffers> own = ownBuffers();
    if (!OverSinks.keepsWritersApart(stack)) {
      output.failOthers(own, cause);
    }
    if (cause instanceof IOException failure) {
      own.forEach(buffers -> buffers.failed(output, failure));
      Losses.recordIfPrinting(failure);
    } else {
      own.forEach(buffers -> buffers.failed(output, new IOException(cause)));
    }
    return null;
  }

  /**
   * A cipher or an object stream, whose state has moved on. An unchecked one is for a bad argument.
   */
  static @Nullable Object inChain(@Nullable Object stream, @Nullable Object thrown) {
    return thrown instanceof IOException ? dropped(stream, thrown) : null;
  }

  private static List<Buffers> ownBuffers() {
    List<Buffers> own = new ArrayList<>(HeldWrite.buffersInUse());
    EffectIo io = EffectIo.existing();
    if (io != null) {
      own.add(io.buffers);
    }
    return own;
  }

  static @Nullable Object inFile(@Nullable Object file, @Nullable Object thrown) {
    if (thrown instanceof IOException failure
        && Permit.current() != null
        && Callers.isPrinting()
        && !Outputs.isLog(file)) {
      Losses.record(failure);
    }
    return null;
  }

  static @Nullable Object inSocket(@Nullable Object socket, @Nullable Object thrown) {
    if (socket != null) {
      HeldSocket.writeFailed(socket);
    }
    return inFile(socket, thrown);
  }

  static boolean isClosed(Exception failure) {
    return failure instanceof ClosedChannelException
        || "Stream closed".equalsIgnoreCase(failure.getMessage())
        || "closed".equals(failure.getMessage());
  }
}
