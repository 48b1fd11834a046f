package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Refused;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Who has bytes in the buffers above one file or socket. Whichever thread flushes takes everyone's
 * bytes along, so its write needs all their tickets, and its failure is theirs too.
 *
 * <p>A writer has a share from before its bytes enter a buffer until a flush of its own has
 * returned. That flush waits for the buffer's lock, so the share outlasts any other thread's write
 * of those bytes.
 */
final class SharedOutput {
  private static final WeakIdentityMap<SharedOutput> ALL = new WeakIdentityMap<>();

  /** One writer's bytes in one buffer. */
  static final class Share {
    final Buffers holder;

    /** Null for a buffer that keeps nothing between calls. */
    final @Nullable SharedOutput output;

    /** The outputs that the buffer may also reach, whose writes take its bytes along. */
    final List<SharedOutput> aside;

    /** The streams beneath the buffer that the writer had locked, from the top down. */
    final List<Object> monitors;

    /**
     * Whether the writer's last call there failed, which told it that its bytes are not written.
     */
    volatile boolean failed;

    Share(Buffers holder, @Nullable SharedOutput output, List<Object> stack) {
      monitors = Monitors.heldBeneath(stack);
      aside = SideWays.from(stack).stream().map(SharedOutput::of).toList();
      this.holder = holder;
      this.output = output;
    }
  }

  /** A share goes with its buffer, if that becomes garbage. */
  private final Set<Share> shares = Collections.newSetFromMap(new WeakHashMap<>(4));

  /** How often bytes were lost, by the number of layers from there down. */
  private final NavigableMap<Integer, Integer> gaps = new TreeMap<>();

  private SharedOutput() {}

  static SharedOutput of(Object bottom) {
    SharedOutput known = ALL.get(bottom);
    return known != null ? known : ALL.computeIfAbsent(bottom, SharedOutput::new);
  }

  static @Nullable SharedOutput find(Object bottom) {
    return ALL.get(bottom);
  }

  static boolean anyExists() {
    return !ALL.isEmpty();
  }

  synchronized void add(Share share) {
    shares.add(share);
  }

  synchronized void remove(Share share) {
    shares.remove(share);
  }

  synchronized List<Buffers> holders() {
    return shares.isEmpty()
        ? List.of()
        : shares.stream().map(share -> share.holder).distinct().toList();
  }

  /** Fails the writers that cannot have seen the exception. */
  void failOthers(List<Buffers> told, Throwable cause) {
    // Another's refusal must not pass for this writer's own, or its job would be dropped.
    var failure =
        new IOException(
            "a buffer that this job shares could not be written, so its bytes may be lost: "
                + cause,
            Refused.find(cause) == null ? cause : null);
    for (Buffers holder : holders()) {
      if (!told.contains(holder)) {
        holder.owner.lose(failure);
      }
    }
  }

  /** Notes that a stream at that height has lost bytes, which harms it and those above it. */
  synchronized void addGap(int height) {
    gaps.merge(height, 1, Integer::sum);
  }

  synchronized int gapsUpTo(int height) {
    return gaps.isEmpty()
        ? 0
        : gaps.headMap(height, true).values().stream().mapToInt(Integer::intValue).sum();
  }
}
