package io.fenceline.raft.storage;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.slf4j.LoggerFactory;

/**
 * The hypervisor's word that this machine was resumed from an image. Nothing inside an image can
 * show that. The VMClock device has a counter that changes before the machine runs again, and Linux
 * defines its page in {@code linux/vmclock-abi.h}. A live migration leaves the counter alone.
 */
public final class VmGeneration {
  public static final Path DEVICE = Path.of("/dev/vmclock0");

  private static final int MAGIC = 0x4b4c4356;
  private static final int VERSION_OFFSET = 8;
  private static final int FLAGS_OFFSET = 24;
  private static final long COUNTER_PRESENT = 1 << 8;
  private static final int COUNTER_OFFSET = 104;

  private final Path device;
  private final OptionalLong atStart;

  /** Most machines lack the device or its counter, and then never count as resumed. */
  public VmGeneration(Path device) {
    this.device = device;
    OptionalLong found = OptionalLong.empty();
    try {
      found = Files.exists(device) ? read(device) : found;
    } catch (IOException e) {
      LoggerFactory.getLogger(VmGeneration.class)
          .warn("cannot learn whether this machine is resumed from an image: {}", e.getMessage());
    }
    atStart = found;
  }

  OptionalLong atStart() {
    return atStart;
  }

  /** Throws unless the machine has run on since this object was made, as far as it can tell. */
  public void requireUnchanged() {
    try {
      if (atStart.isPresent() && !read(device).equals(atStart)) {
        throw new IllegalStateException(
            "the hypervisor has resumed this machine from an image, which may be an old one. Start the node again, and it catches up before it votes");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The driver makes each read consistent. */
  private static OptionalLong read(Path device) throws IOException {
    ByteBuffer page =
        ByteBuffer.allocate(COUNTER_OFFSET + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (var in = new FileInputStream(device.toFile())) {
      return in.read(page.array()) == page.capacity()
              && page.getInt(0) == MAGIC
              && page.getShort(VERSION_OFFSET) == 1
              && (page.getLong(FLAGS_OFFSET) & COUNTER_PRESENT) != 0
          ? OptionalLong.of(page.getLong(COUNTER_OFFSET))
          : OptionalLong.empty();
    }
  }
}
