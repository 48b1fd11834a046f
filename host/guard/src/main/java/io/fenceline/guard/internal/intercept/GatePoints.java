package io.fenceline.guard.internal.intercept;

import static io.fenceline.guard.internal.intercept.HookPoint.Operand.ALL_ARGUMENTS;
import static io.fenceline.guard.internal.intercept.HookPoint.at;

import java.util.ArrayList;
import java.util.List;

/**
 * The methods through which bytes leave a JVM. Each has a point of its own, so that installing
 * fails on a JDK that has renamed one.
 */
final class GatePoints {
  static final String ATTRIBUTES = "sun/nio/fs/UnixUserDefinedFileAttributeView";

  private static final String NIO = "sun/nio/ch/";
  private static final String FILES = "sun/nio/fs/UnixFileSystemProvider";

  /** By the end of their names, since many libraries carry a renamed copy of Netty. */
  private static final List<String> NATIVE_CHANNELS =
      List.of(
          "/channel/epoll/AbstractEpollStreamChannel",
          "/channel/epoll/EpollDatagramChannel",
          "/channel/epoll/EpollDomainDatagramChannel",
          "/channel/uring/AbstractIoUringChannel",
          "/channel/uring/AbstractIOUringChannel");

  private final List<HookPoint> points = new ArrayList<>();

  private GatePoints() {}

  static List<HookPoint> all() {
    GatePoints all = new GatePoints();
    all.addStreams();
    all.addDescriptors();
    all.addPaths();
    all.points.add(at(NATIVE_CHANNELS, "doWrite").onEnter(GateHooks::writingNatively));
    all.points.add(at(NIO + "Net", "connect").onEnter(ALL_ARGUMENTS, GateHooks::connecting));
    return all.points;
  }

  private void addStreams() {
    HookPoint.Observer hook = GateHooks::writingStream;
    HookPoint.BUFFERS.forEach(buffer -> held(hook, buffer, "write"));
    held(hook, HookPoint.COMPRESSOR, "write");
    HookPoint.PRIMITIVE_WRITES.forEach(write -> held(hook, "java/io/ObjectOutputStream", write));
    held(hook, "java/io/ObjectOutputStream", "writeObject", "writeUnshared");
    held(hook, "java/util/zip/ZipOutputStream", "write", "putNextEntry", "setComment");
    held(hook, HookPoint.CIPHER, "write");
    held(GateHooks::writingZip, HookPoint.ZIP, "checkWritable");
    HookPoint.ZIP_ENTRIES.forEach(entry -> held(GateHooks::writingZip, entry, "write"));
    ofFileStream("java/io/FileOutputStream", "write");
    ofFileStream("java/io/RandomAccessFile", "write", "writeBytes", "writeChars");
    held(hook, NIO + "NioSocketImpl", "write", "sendUrgentData");
    held(hook, NIO + "SocketChannelImpl", "sendOutOfBandData");
    held(GateHooks::writingUnnamed, NIO + "sctp/SctpChannelImpl", "send");
    held(GateHooks::writingUnnamed, NIO + "sctp/SctpMultiChannelImpl", "send");
  }

  private void addDescriptors() {
    HookPoint.Hook hook = GateHooks::writingDescriptor;
    if (Runtime.version().feature() >= 20) {
      ofFileChannel(NIO + "UnixFileDispatcherImpl", "write", "pwrite", "writev");
      ofFileChannel(NIO + "FileDispatcherImpl", "transferTo", "transferFrom");
    } else {
      ofFileChannel(NIO + "FileDispatcherImpl", "write", "pwrite", "writev");
      ofFileChannel(NIO + "FileChannelImpl", "transferToDirectlyInternal");
    }
    held(hook, NIO + "SocketDispatcher", "write", "writev");
    held(hook, NIO + "DatagramDispatcher", "write", "writev");
    held(GateHooks::sendingDatagram, NIO + "DatagramChannelImpl", "sendFromNativeBuffer");
    points.add(
        at(NIO + "FileChannelImpl", "mapInternal").onEnter(ALL_ARGUMENTS, GateHooks::mapping));
  }

  private void addPaths() {
    held(GateHooks::placing, FILES, "copy", "move");
    points.add(at(FILES, "copy", "move").onEnter(ALL_ARGUMENTS, NetworkFiles::placing));
    held(GateHooks::placing, "java/io/File", "renameTo");
    held(GateHooks::linking, FILES, "createLink", "createSymbolicLink");
    held(GateHooks::writingAttribute, ATTRIBUTES, "write");
    held(GateHooks::writingUnnamed, "sun/nio/fs/UnixSecureDirectoryStream", "move");
    points.add(
        at("java/nio/file/Files", "write", "copy").onEnter(ALL_ARGUMENTS, GateHooks::writingWhole));
    points.add(at("java/io/FileOutputStream", "open").onEnter(ALL_ARGUMENTS, GateHooks::opening));
    points.add(
        at("sun/nio/fs/UnixChannelFactory", "newFileChannel")
            .onEnter(ALL_ARGUMENTS, GateHooks::opening));
  }

  private void ofFileStream(String owner, String... methods) {
    held(GateHooks::writingStream, owner, methods);
    points.add(at(owner, methods).onEnter(NetworkFiles::writingStream));
    points.add(at(owner, methods).afterwards(NetworkFiles::wroteStream));
  }

  private void ofFileChannel(String owner, String... methods) {
    held(GateHooks::writingDescriptor, owner, methods);
    points.add(
        at(owner, methods)
            .onEnter(ALL_ARGUMENTS, NetworkFiles::writingDescriptor)
            .onExit(NetworkFiles::wroteDescriptor));
  }

  private void held(HookPoint.Observer hook, String owner, String... methods) {
    for (String method : methods) {
      points.add(at(owner, method).onEnter(hook).onExit(HeldWrite::leave));
    }
  }

  private void held(HookPoint.Hook hook, String owner, String... methods) {
    for (String method : methods) {
      points.add(at(owner, method).onEnter(ALL_ARGUMENTS, hook).onExit(HeldWrite::leave));
    }
  }
}
