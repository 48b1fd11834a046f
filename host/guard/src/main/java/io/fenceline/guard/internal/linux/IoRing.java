package io.fenceline.guard.internal.linux;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An io_uring, by which the kernel resets a socket when a timer runs out. The kernel does that on
 * the thread that asked, even while the JVM runs none of its code. So one thread makes all the
 * calls, and must never end.
 */
public final class IoRing {
  private static final int REQUESTS = 64;
  private static final int REQUEST_BYTES = 64;
  private static final int RESULT_BYTES = 16;

  // Places in struct io_uring_params. All but the first two give a place in the rings.
  private static final int CQ_ENTRIES = 4;
  private static final int FEATURES = 20;
  private static final int SQ_HEAD = 40;
  private static final int SQ_TAIL = 44;
  private static final int SQ_ARRAY = 64;
  private static final int CQ_HEAD = 80;
  private static final int CQ_TAIL = 84;
  private static final int CQES = 100;
  private static final int PARAMS_BYTES = 120;

  /** From Linux 5.17 on, a request that waits for another does not keep its socket open. */
  private static final int FEAT_LINKED_FILE = 1 << 12;

  private static final long OFF_SQES = 0x1000_0000;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED_POPULATE = 0x8001;
  private static final int OP_POLL_ADD = 6;
  private static final int OP_ASYNC_CANCEL = 14;
  private static final int OP_CONNECT = 16;
  private static final byte SQE_IO_LINK = 4;
  private static final int ENTER_GETEVENTS = 1;
  private static final int POLLIN = 1;

  private final int descriptor;
  private final ByteBuffer places;
  private final Memory rings;
  private final Memory requests;

  private IoRing(int descriptor, ByteBuffer places, Memory rings, Memory requests) {
    this.descriptor = descriptor;
    this.places = places;
    this.rings = rings;
    this.requests = requests;
  }

  /** Null if the kernel is too old, or its settings or a seccomp profile forbid it. */
  public static @Nullable IoRing open() {
    try (NativeBuffer params = new NativeBuffer(PARAMS_BYTES)) {
      int ring = (int) Linux.IO_URING_SETUP.call(REQUESTS, params.address(), 0, 0);
      if (ring < 0) {
        return null;
      }
      ByteBuffer places = params.bytes;
      if ((places.getInt(FEATURES) & FEAT_LINKED_FILE) != 0) {
        Memory rings = map(ring, 0, places.getInt(SQ_ARRAY) + REQUESTS * Integer.BYTES);
        Memory requests = map(ring, OFF_SQES, REQUESTS * REQUEST_BYTES);
        if (rings != null && requests != null) {
          return new IoRing(ring, places, rings, requests);
        }
      }
      SystemCalls.close(ring);
      return null;
    }
  }

  private static @Nullable Memory map(int ring, long offset, int bytes) {
    long address = Linux.MMAP.call(0, bytes, PROT_READ_WRITE, MAP_SHARED_POPULATE, ring, offset);
    return address == -1 ? null : Memory.at(address, bytes, true);
  }

  /**
   * The socket's number is looked up only when the timer runs out.
   *
   * @param id a positive number, which {@link #reap} gives back once the request is over
   */
  public void resetAfter(TimerFd timer, Descriptor socket, long id) {
    NativeBuffer nowhere = SystemCalls.NO_ADDRESS;
    submit(
        request(OP_POLL_ADD, timer.descriptor().number(), 0, -id)
            .put(1, SQE_IO_LINK)
            .putInt(28, POLLIN),
        request(OP_CONNECT, socket.number(), nowhere.address(), id)
            .putLong(8, nowhere.bytes.capacity()));
  }

  public void cancel(long id) {
    submit(request(OP_ASYNC_CANCEL, -1, -id, 0));
  }

  /** Gives the id of each request that has been carried out or cancelled since the last call. */
  public void reap(LongConsumer over) {
    enter(0);
    int last = places.getInt(CQ_ENTRIES) - 1;
    for (int head = read(CQ_HEAD); head != read(CQ_TAIL); head++) {
      long id = rings.getLongVolatile(places.getInt(CQES) + (long) (head & last) * RESULT_BYTES);
      rings.setInt(places.getInt(CQ_HEAD), head + 1);
      if (id > 0) {
        over.accept(id);
      }
    }
  }

  /** A struct io_uring_sqe. */
  private static ByteBuffer request(int operation, int file, long address, long id) {
    ByteBuffer request = ByteBuffer.allocate(REQUEST_BYTES).order(ByteOrder.nativeOrder());
    return request.put(0, (byte) operation).putInt(4, file).putLong(16, address).putLong(32, id);
  }

  /**
   * What the kernel has no memory for is withdrawn, since its numbers may later mean other files.
   */
  private void submit(ByteBuffer... all) {
    int tail = read(SQ_TAIL);
    for (ByteBuffer request : all) {
      int index = tail++ & (REQUESTS - 1);
      byte[] bytes = new byte[REQUEST_BYTES];
      request.get(bytes);
      requests.setBytes((long) index * REQUEST_BYTES, bytes);
      rings.setInt(places.getInt(SQ_ARRAY) + (long) index * Integer.BYTES, index);
    }
    rings.setInt(places.getInt(SQ_TAIL), tail);
    enter(all.length);
    rings.setInt(places.getInt(SQ_TAIL), read(SQ_HEAD));
  }

  private void enter(int submitted) {
    Linux.IO_URING_ENTER.call(descriptor, submitted, 0, ENTER_GETEVENTS, 0, 0);
  }

  private int read(int field) {
    return rings.getIntVolatile(places.getInt(field));
  }
}
