package io.fenceline.guard.internal.linux;

import java.util.List;

/** Waits for local sockets. One thread at a time. */
public final class Poll {
  private static final short POLLIN = 1;
  private static final int POLLERR_HUP_NVAL = 8 | 16 | 32;
  private static final int TIMEOUT_BYTES = 16;

  private NativeBuffer memory = new NativeBuffer(TIMEOUT_BYTES);

  /** Returns when one has a message or a caller, or its peer has gone, or under a second is up. */
  public void await(List<LocalSocket> sockets, long nanos) {
    if (memory.bytes.capacity() < entry(sockets.size())) {
      memory = new NativeBuffer(2 * entry(sockets.size()));
    }
    memory.bytes.putLong(0, 0).putLong(8, nanos);
    for (int i = 0; i < sockets.size(); i++) {
      memory.bytes.putInt(entry(i), sockets.get(i).descriptor().number());
      memory.bytes.putShort(entry(i) + 4, POLLIN).putShort(entry(i) + 6, (short) 0);
    }
    Linux.PPOLL.call(memory.address() + TIMEOUT_BYTES, sockets.size(), memory.address(), 0);
  }

  /** Of the socket with that index in the last wait. */
  public boolean isReadable(int index) {
    return (memory.bytes.getShort(entry(index) + 6) & POLLIN) != 0;
  }

  public boolean hasEnded(int index) {
    return (memory.bytes.getShort(entry(index) + 6) & POLLERR_HUP_NVAL) != 0;
  }

  private static int entry(int index) {
    return TIMEOUT_BYTES + 8 * index;
  }
}
