package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.sink.SocketSink;
import java.io.Flushable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call that the gate has given a permit of its own. The buffers that it fills are flushed before
 * that closes: bytes left there could not be told from the next patient's after a revoke.
 *
 * <p>Hooked methods call each other, so every one of them enters and leaves, held or not.
 */
final class HeldWrite implements Buffers.Owner {
  private static final ThreadLocal<@Nullable HeldWrite> CURRENT = new ThreadLocal<>();

  private final @Nullable HeldWrite outer = CURRENT.get();
  private final List<Object> targets;
  private final Permit.Scope permit;
  private final @Nullable SideHold side;
  private final Permit work = requireNonNull(Permit.current());
  private final Buffers buffers = new Buffers(this);
  private int innerCalls;
  private volatile @Nullable IOException lost;

  private HeldWrite(List<Object> targets, Permit.Scope permit, @Nullable SideHold side) {
    this.side = side;
    this.targets = targets;
    this.permit = permit;
  }

  static boolean covers(Object target) {
    HeldWrite current = CURRENT.get();
    return current != null && current.isFor(target);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isFor(Object target) {
    return targets.stream().anyMatch(held -> held == target);
  }

  /** Those of this thread's calls that have side ways, and may lead to that descriptor. */
  static List<Buffers> buffersWithSideWaysTo(Object descriptor) {
    List<Buffers> all = new ArrayList<>(0);
    for (HeldWrite call = CURRENT.get(); call != null; call = call.outer) {
      if (call.side != null && call.isFor(descriptor)) {
        all.add(call.buffers);
      }
    }
    return all;
  }

  static boolean isUnderWay() {
    return CURRENT.get() != null;
  }

  /**
   * @param permit null if the call needs none of its own
   */
  static void enter(@Nullable Object target, Permit.@Nullable Scope permit) {
    enterAll(target == null ? List.of() : List.of(target), permit, null);
  }

  /** The same for a call that leads to several outputs, for all of which the permit counts. */
  static void enterAll(
      List<Object> targets, Permit.@Nullable Scope permit, @Nullable SideHold side) {
    HeldWrite current = CURRENT.get();
    if (permit != null) {
      CURRENT.set(new HeldWrite(targets, permit, side));
    } else if (current != null) {
      current.innerCalls++;
    }
  }

  static void filling(Object target, Flushable buffer) {
    HeldWrite current = CURRENT.get();
    if (current != null && covers(target)) {
      current.buffers.add(buffer);
    }
  }

  static void leave(@Nullable Object result) throws IOException {
    HeldWrite current = CURRENT.get();
    if (current == null) {
      return;
    }
    if (current.innerCalls > 0) {
      current.innerCalls--;
      return;
    }
    try (Permit.Scope permit = current.permit) {
      current.buffers.flushAll();
    } finally {
      CURRENT.set(current.outer);
    }
    IOException why = current.lost;
    if (why != null) {
      throw why;
    }
  }

  /** Those of the calls that this thread is in. */
  static List<Buffers> buffersInUse() {
    List<Buffers> all = new ArrayList<>();
    for (HeldWrite call = CURRENT.get(); call != null; call = call.outer) {
      all.add(call.buffers);
    }
    return all;
  }

  @Override
  public DeferredOutput.Writer writer() {
    return new DeferredOutput.Writer(work.guard(), work.tickets());
  }

  @Override
  public void lose(IOException why) {
    lost = why;
  }

  /** Its permit holds its own socket's queue until its bytes have been flushed. */
  @Override
  public Permit.Scope cover(SocketSink sink) throws IOException {
    return side == null ? () -> {} : side.cover(sink);
  }
}
