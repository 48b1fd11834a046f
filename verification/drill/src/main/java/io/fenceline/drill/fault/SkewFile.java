package io.fenceline.drill.fault;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.base.Clock;
import io.fenceline.drill.workload.Fault;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A machine's skewed clock, shared by its processes through a mapped list of {@link Skew}s that
 * only grows. A skew that is added ahead of its time also moves the kill timers that are set across
 * it. Only the drill's own main classes hand this clock to the product.
 */
@SuppressWarnings("EnumOrdinal") // Writer and readers run the same build.
public final class SkewFile implements Clock {
  private static final int SKEW_BYTES = 32;
  private static final int MAX_SKEWS = 32_767;

  private final Clock real = Clock.system();

  /** The number of skews, in the space of one, and then each skew. */
  private final ByteBuffer bytes;

  private volatile Timeline timeline = new Timeline(List.of());

  private SkewFile(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  public static SkewFile open(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return new SkewFile(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, (MAX_SKEWS + 1L) * SKEW_BYTES));
    }
  }

  /** A process's clock: the file's if its workload made one, and otherwise the real one. */
  public static Clock clockAt(Path file) throws IOException {
    return Files.exists(file) ? open(file) : Clock.system();
  }

  /** Only one thread of one process may add, and only skews that have not begun. */
  public void add(Skew skew) {
    int count = bytes.getInt(0) + 1;
    bytes
        .slice(count * SKEW_BYTES, SKEW_BYTES)
        .putLong(skew.action().ordinal())
        .putLong(skew.fromNanos())
        .putLong(skew.toNanos())
        .putDouble(skew.amount());
    VarHandle.releaseFence();
    bytes.putInt(0, count);
  }

  @Override
  public long bootNanos() {
    long kernelNanos = real.bootNanos();
    return timeline().bootNanosAt(kernelNanos);
  }

  @Override
  public long wallMicros() {
    return real.wallMicros() + timeline().wallOffsetMicrosAt(real.bootNanos());
  }

  @Override
  public long kernelNanosAt(long bootNanos) {
    return timeline().kernelNanosAt(bootNanos);
  }

  /** Takes as long as a slow disk would add to a sync. */
  public void beforeSync() {
    long nanos = timeline().extraSyncNanosAt(real.bootNanos());
    try {
      if (nanos > 0) {
        Thread.sleep(Duration.ofNanos(nanos));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Timeline timeline() {
    Timeline known = timeline;
    int count = bytes.getInt(0);
    VarHandle.acquireFence();
    if (count != known.skews()) {
      List<Skew> skews = new ArrayList<>();
      for (int i = 1; i <= count; i++) {
        ByteBuffer skew = bytes.slice(i * SKEW_BYTES, SKEW_BYTES);
        Fault.Action action = Fault.Action.values()[(int) skew.getLong()];
        skews.add(new Skew(action, skew.getLong(), skew.getLong(), skew.getDouble()));
      }
      known = new Timeline(skews);
      timeline = known;
    }
    return known;
  }
}
