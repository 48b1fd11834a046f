package io.fenceline.data;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Hands items over one after another, each as a direct effect under a permit of its own, as {@link
 * Ticketed#use} does. One thread uses it.
 *
 * <p>A permit is closed only once the next is open, which spares two system calls on the kernel
 * timer. So an effect lasts until the next begins: close the series before doing anything else.
 */
public final class Series implements AutoCloseable {
  private final Guard guard;
  private @Nullable Permit open;

  public Series(Guard guard) {
    this.guard = guard;
  }

  /**
   * Hands the item over. If this throws, no permit is left open.
   *
   * @throws Refused if the effect was not started, or was aborted and then threw
   */
  public <T, X extends Exception> void use(Ticketed<T> item, Guard.HandOver<? super T, X> effect)
      throws Refused, X {
    Permit permit = next(item);
    try {
      guard.<Boolean, X>perform(
          permit,
          current -> {
            effect.accept(item.uncheckedValue());
            return true;
          });
    } catch (Exception | Error failure) {
      close();
      throw failure;
    }
  }

  /** Ends the last effect. The series may be used again. */
  @Override
  public void close() {
    Permit last = open;
    open = null;
    if (last != null) {
      last.close();
    }
  }

  private Permit next(Ticketed<?> item) throws Refused {
    Permit permit;
    try {
      permit = guard.begin(item.tickets(), EffectOptions.DEFAULT);
    } finally {
      close();
    }
    open = permit;
    // Closing the last permit may have cleared an interrupt that was meant for this one too.
    Refused abort = permit.abortedBy();
    if (abort != null) {
      close();
      throw abort;
    }
    return permit;
  }
}
