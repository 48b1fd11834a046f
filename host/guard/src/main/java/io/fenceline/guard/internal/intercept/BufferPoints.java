package io.fenceline.guard.internal.intercept;

import static io.fenceline.guard.internal.intercept.HookPoint.BUFFERS;
import static io.fenceline.guard.internal.intercept.HookPoint.CHUNKS;
import static io.fenceline.guard.internal.intercept.HookPoint.CIPHER;
import static io.fenceline.guard.internal.intercept.HookPoint.COMPRESSOR;
import static io.fenceline.guard.internal.intercept.HookPoint.ENCODER;
import static io.fenceline.guard.internal.intercept.HookPoint.Operand.DIVERTED;
import static io.fenceline.guard.internal.intercept.HookPoint.Operand.FAILURE;
import static io.fenceline.guard.internal.intercept.HookPoint.PLAIN_BUFFERS;
import static io.fenceline.guard.internal.intercept.HookPoint.at;

import java.util.List;

/** The methods with which the JDK's buffers are filled and emptied, and in which that can fail. */
final class BufferPoints {
  private static final String GZIP = "java/util/zip/GZIPOutputStream";
  static final String ZIP = "java/util/zip/ZipOutputStream";
  static final String OBJECTS = "java/io/ObjectOutputStream";

  private BufferPoints() {}

  static List<HookPoint> filling() {
    return List.of(
        at(BUFFERS, "write", "append").onEnter(FileHooks::buffering),
        at(PLAIN_BUFFERS, "flush", "close").afterwards(FileHooks::flushed),
        at(ENCODER, "flush", "close").afterwards(FileHooks::flushed),
        // The client's write calls a private method named flush, and then keeps the rest.
        at(CHUNKS, "close").afterwards(FileHooks::flushed),
        at(COMPRESSOR, "close").afterwards(FileHooks::flushed),
        at(ZIP, "closeEntry").afterwards(FileHooks::flushed),
        at(PLAIN_BUFFERS, "write").onEnter(DIVERTED, OverSinks::diverting),
        at(ENCODER, "implWrite").onEnter(OverSinks::encoding),
        at(ENCODER, "implWrite").afterwards(OverSinks::encoded),
        at(List.of(COMPRESSOR, CIPHER, OBJECTS), "<init>").afterwards(OverSinks::made),
        at(
                List.of(COMPRESSOR, GZIP, ZIP, CIPHER),
                "write",
                "flush",
                "finish",
                "putNextEntry",
                "closeEntry",
                "close")
            .onEnter(OverSinks::using),
        at(OBJECTS, "writeObject", "writeUnshared", "reset").onEnter(OverSinks::using),
        at(OBJECTS, HookPoint.PRIMITIVE_WRITES.toArray(String[]::new)).onEnter(OverSinks::using),
        at(CIPHER, "write").onEnter(FileHooks::encoding),
        at(OBJECTS, "writeObject", "writeUnshared").onEnter(FileHooks::encoding),
        at(OBJECTS, HookPoint.PRIMITIVE_WRITES.toArray(String[]::new)).onEnter(FileHooks::encoding),
        at(COMPRESSOR, "write").onEnter(FileHooks::compressing),
        at(COMPRESSOR, "write").onEnter(Compressors::writing).onExit(Compressors::leave),
        at(List.of(COMPRESSOR, GZIP, ZIP), "finish", "close")
            .onEnter(Compressors::finishing)
            .onExit(Compressors::leave),
        at(COMPRESSOR, "flush").onEnter(Compressors::using).onExit(Compressors::leave),
        at(ZIP, "write", "putNextEntry", "closeEntry")
            .onEnter(Compressors::using)
            .onExit(Compressors::leave));
  }

  static List<HookPoint> failing() {
    return List.of(
        at(PLAIN_BUFFERS, "write", "flush", "close").onEnter(FAILURE, FailedWrites::inBuffer),
        at(ENCODER, "flush", "close").onEnter(FAILURE, FailedWrites::inBuffer),
        at(COMPRESSOR, "flush").onEnter(FAILURE, FailedWrites::inBuffer),
        at(ENCODER, "writeBytes").onEnter(FAILURE, FailedWrites::dropped),
        at(COMPRESSOR, "deflate").onEnter(FAILURE, FailedWrites::dropped),
        at(GZIP, "finish").onEnter(FAILURE, FailedWrites::dropped),
        // The third overload calls one of these, whose hooks may refuse before anything has moved.
        at(CIPHER, "write(I)V", "write([BII)V").onEnter(FAILURE, FailedWrites::inChain),
        at(OBJECTS + "$BlockDataOutputStream", "drain", "write([BIIZ)V")
            .onEnter(FAILURE, FailedWrites::inChain),
        at(List.of("java/io/FileOutputStream", HookPoint.CHANNEL), "write")
            .onEnter(FAILURE, FailedWrites::inFile),
        at(List.of(HookPoint.SOCKET, "sun/nio/ch/SocketChannelImpl"), "write", "blockingWriteFully")
            .onEnter(FAILURE, FailedWrites::inSocket));
  }
}
