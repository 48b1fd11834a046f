package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedSocketStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers that an effect wrote to are flushed before its permit closes. An effect that writes on
 * after its abort gets an exception in place of an interrupt, so the file stays open for others.
 */
final class FileHooks {
  /** Lets an aborted effect finish the record that it is writing. */
  private static final long CHANNEL_GRACE_NANOS = 20_000_000;

  private FileHooks() {}

  static void buffering(@Nullable Object buffer) throws IOException {
    EffectIo io = EffectIo.current();
    if (io != null && buffer instanceof Flushable flushable) {
      ChildInputs.check(buffer, io.effect::tickets);
      stopIfIgnoring(io.effect, buffer, io.effect.graceNanos());
      io.filling(flushable);
    }
  }

  static void compressing(@Nullable Object stream) throws IOException {
    if (stream instanceof DeflaterOutputStream compressor
        && (EffectIo.current() != null || HeldWrite.isUnderWay())
        && Compressors.leadsOut(compressor)) {
      Compressors.follow(compressor);
      buffering(compressor);
    }
  }

  /** A cipher or an object stream. A refusal from beneath would damage it, so it comes here. */
  static void encoding(@Nullable Object stream) throws IOException {
    EffectIo io = EffectIo.current();
    if (stream == null || (io == null && !HeldWrite.isUnderWay())) {
      return;
    }
    if (stream instanceof ObjectOutputStream objects
        ? ObjectStreams.needsDrain(objects)
        : leadsOut(JdkBuffers.next(stream))) {
      ChainedStreams.follow(stream);
      if (io != null) {
        stopIfIgnoring(io.effect, stream, io.effect.graceNanos());
      }
    }
  }

  static @Nullable Object wrotePrimitive(@Nullable Object stream, @Nullable Object unused)
      throws IOException {
    EffectIo io = EffectIo.current();
    if (io != null
        && stream instanceof ObjectOutputStream objects
        && ObjectStreams.needsDrain(objects)) {
      ObjectStreams.drain(objects);
    }
    return null;
  }

  /**
   * False for a stream that fills memory, or a library's own buffer, which that library may finish
   * from another thread.
   */
  static boolean leadsOut(@Nullable Object out) {
    return out instanceof FilterOutputStream
        || out instanceof GuardedFile
        || out instanceof GuardedSocketStream
        || (out != null
            && out.getClass().getClassLoader() == null
            && !(out instanceof ByteArrayOutputStream))
        || Descriptors.beneath(out) != null
        || (out != null && !SideWays.from(Descriptors.stack(out)).isEmpty())
        || (out != null && SideWays.reachesCallback(Descriptors.stack(out)));
  }

  static void flushed(@Nullable Object buffer) {
    EffectIo io = EffectIo.existing();
    if (io != null && buffer instanceof Flushable flushable) {
      io.buffers.remove(flushable);
    }
  }

  static void writingStream(@Nullable Object stream) throws IOException {
    OpenEffect effect = OpenEffect.inProgress();
    if (effect != null) {
      stopIfIgnoring(effect, stream, effect.graceNanos());
      UnreadBytes.expectBeneath(stream, effect);
    }
  }

  static void writingChannel(@Nullable Object channel) throws IOException {
    OpenEffect effect = OpenEffect.inProgress();
    if (effect != null) {
      stopIfIgnoring(effect, channel, CHANNEL_GRACE_NANOS);
      UnreadBytes.expectBeneath(channel, effect);
    }
  }

  /** The kernel would copy the file to a socket by itself, with no write for a hook to see. */
  static @Nullable Object transferring(@Nullable Object channel, @Nullable Object target)
      throws IOException {
    writingChannel(target);
    return target instanceof SocketChannel socket && EffectIo.current() != null
        ? new PlainChannel(socket)
        : target;
  }

  private record PlainChannel(SocketChannel socket) implements WritableByteChannel {
    @Override
    public int write(ByteBuffer bytes) throws IOException {
      return socket.write(bytes);
    }

    @Override
    public boolean isOpen() {
      return socket.isOpen();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  static void blocking(@Nullable Object channel) {
    OpenEffect.deferInterrupts(true);
  }

  static void unblocked(@Nullable Object result) {
    OpenEffect.deferInterrupts(false);
  }

  /** A log still takes an aborted effect's lines, which may be all that shows what it did. */
  private static void stopIfIgnoring(OpenEffect effect, @Nullable Object stream, long graceNanos)
      throws IOException {
    EffectIo io = EffectIo.ignoresAbort(effect, graceNanos) ? EffectIo.current() : null;
    if (io != null && !isBeneathBuffer() && !Outputs.isFree(stream)) {
      throw io.refusal();
    }
  }

  /** An exception from beneath a buffer would lose, repeat or garble other jobs' bytes. */
  static boolean isBeneathBuffer() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .map(frame -> frame.getClassName().replace('.', '/'))
                .dropWhile(type -> type.startsWith("io/fenceline/guard/internal/intercept/"))
                .skip(1)
                .anyMatch(type ->
                    HookPoint.BUFFERS.contains(type)
                        || type.equals(HookPoint.COMPRESSOR)
                        || type.equals(HookPoint.CIPHER)
                        || type.equals(BufferPoints.OBJECTS)
                        || type.equals("io/fenceline/guard/internal/intercept/ObjectStreams")
                        || type.equals("java/io/PrintStream")));
  }
}
