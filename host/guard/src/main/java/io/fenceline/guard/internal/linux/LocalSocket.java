package io.fenceline.guard.internal.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Unix socket whose messages are nothing but descriptors. */
public record LocalSocket(Descriptor descriptor) implements AutoCloseable {
  /** The kernel's limit for one message. */
  public static final int MAX_DESCRIPTORS = 253;

  private static final short AF_UNIX = 1;
  private static final int SOCK_DGRAM = 2;
  private static final int SOCK_SEQPACKET = 5;
  private static final int SOL_SOCKET = 1;
  private static final int SCM_RIGHTS = 1;
  private static final int SO_RCVTIMEO = 20;
  private static final int SO_SNDTIMEO = 21;
  private static final int SHUT_RD = 0;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final int MSG_CMSG_CLOEXEC = 0x40000000;
  private static final int BACKLOG = 4_096;
  private static final int CONTROL_HEADER = 16;

  /** The longest that any call waits, so that a frozen peer freezes nobody else. */
  private static final long PATIENCE_MICROS = 500_000;

  private static LocalSocket create(int type) throws IOException {
    long result = Linux.SOCKET.call(AF_UNIX, type | Descriptor.O_CLOEXEC, 0, 0);
    return impatient(Descriptor.from(result, "make a socket"));
  }

  private static LocalSocket impatient(Descriptor socket) {
    try (NativeBuffer time = new NativeBuffer(16)) {
      time.bytes.putLong(8, PATIENCE_MICROS);
      Linux.SETSOCKOPT.call(socket.number(), SOL_SOCKET, SO_RCVTIMEO, time.address(), 16, 0);
      // Connecting to a full backlog gives up at once: a guard's thread has aborts to make.
      time.bytes.putLong(8, 1L);
      Linux.SETSOCKOPT.call(socket.number(), SOL_SOCKET, SO_SNDTIMEO, time.address(), 16, 0);
    }
    return new LocalSocket(socket);
  }

  /** Replaces whatever has that name. Those whom the mode allows to write can connect. */
  public static LocalSocket listen(Path path, int mode) throws IOException {
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.deleteIfExists(draft);
    LocalSocket socket = at(Linux.BIND, draft);
    if (socket == null) {
      throw new IOException("cannot make the socket " + path + "; the directory must be local");
    }
    try {
      Files.setAttribute(draft, "unix:mode", mode);
      Linux.LISTEN.call(socket.descriptor.number(), BACKLOG, 0, 0);
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Null if nobody listens there. */
  public static @Nullable LocalSocket connect(Path path) throws IOException {
    return at(Linux.CONNECT, path);
  }

  /** An address has room for 107 bytes, so it names the directory by a descriptor. */
  private static @Nullable LocalSocket at(Linux call, Path path) throws IOException {
    try (Descriptor directory = Descriptor.open(path.resolveSibling("."), Descriptor.Access.NONE)) {
      LocalSocket socket = create(SOCK_SEQPACKET);
      if (socket.aim(call, directory.path().resolve(path.getFileName()).toString())) {
        return socket;
      }
      socket.close();
      return null;
    }
  }

  /** A socket that receives what it sends, and nothing else. The name must be unique. */
  public static LocalSocket loop(String name) throws IOException {
    LocalSocket socket = create(SOCK_DGRAM);
    String inNoDirectory = "\0" + name;
    if (!socket.aim(Linux.BIND, inNoDirectory) || !socket.aim(Linux.CONNECT, inNoDirectory)) {
      socket.close();
      throw new IOException("cannot make the socket @" + name);
    }
    return socket;
  }

  private boolean aim(Linux call, String name) {
    try (NativeBuffer address = new NativeBuffer(3 + name.length())) {
      address.bytes.putShort(0, AF_UNIX);
      address.bytes.put(2, name.getBytes(UTF_8));
      return call.call(descriptor.number(), address.address(), address.bytes.capacity(), 0) == 0;
    }
  }

  /** Sets how long {@link #accept} and {@link #receive} wait. */
  public void setPatience(Duration patience) {
    try (NativeBuffer time = new NativeBuffer(16)) {
      time.bytes.putLong(0, patience.toSeconds()).putLong(8, patience.toNanosPart() / 1_000);
      Linux.SETSOCKOPT.call(descriptor.number(), SOL_SOCKET, SO_RCVTIMEO, time.address(), 16, 0);
    }
  }

  /** Null if nobody came for a while, or after {@link #stopListening}. */
  public @Nullable LocalSocket accept() {
    long result = Linux.ACCEPT4.call(descriptor.number(), 0, 0, Descriptor.O_CLOEXEC);
    return result < 0 ? null : impatient(new Descriptor((int) result));
  }

  /** Any thread may call it. */
  public void stopListening() {
    Linux.SHUTDOWN.call(descriptor.number(), SHUT_RD, 0, 0);
  }

  /** Sends copies, without waiting. False if the peer has gone or there is no room. */
  public boolean send(List<Descriptor> descriptors) {
    try (NativeBuffer control = new NativeBuffer(CONTROL_HEADER + 4 * descriptors.size())) {
      control.bytes.putLong(0, control.bytes.capacity());
      control.bytes.putInt(8, SOL_SOCKET);
      control.bytes.putInt(12, SCM_RIGHTS);
      for (int i = 0; i < descriptors.size(); i++) {
        control.bytes.putInt(CONTROL_HEADER + 4 * i, descriptors.get(i).number());
      }
      return transfer(Linux.SENDMSG, control, MSG_DONTWAIT | MSG_NOSIGNAL);
    }
  }

  /** The next message, for the caller to close. Empty if there is none. */
  public List<Descriptor> receive(boolean wait) {
    try (NativeBuffer control = new NativeBuffer(CONTROL_HEADER + 4 * MAX_DESCRIPTORS)) {
      transfer(Linux.RECVMSG, control, MSG_CMSG_CLOEXEC | (wait ? 0 : MSG_DONTWAIT));
      List<Descriptor> received = new ArrayList<>();
      long end = control.bytes.getInt(12) == SCM_RIGHTS ? control.bytes.getLong(0) : 0;
      for (int at = CONTROL_HEADER; at < end; at += 4) {
        received.add(new Descriptor(control.bytes.getInt(at)));
      }
      return received;
    }
  }

  /** Fills in a {@code msghdr} and an {@code iovec} of one byte. */
  private boolean transfer(Linux call, NativeBuffer control, int flags) {
    int vector = 56;
    int payload = vector + 16;
    try (NativeBuffer header = new NativeBuffer(payload + 1)) {
      header.bytes.putLong(16, header.address() + vector).putLong(24, 1);
      header.bytes.putLong(32, control.address()).putLong(40, control.bytes.capacity());
      header.bytes.putLong(vector, header.address() + payload).putLong(vector + 8, 1);
      return call.call(descriptor.number(), header.address(), flags, 0) == 1;
    }
  }

  @Override
  public void close() {
    descriptor.close();
  }
}
