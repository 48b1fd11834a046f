package io.fenceline.guard.spi;

import io.fenceline.guard.internal.linux.DeathSignal;
import io.fenceline.guard.internal.linux.PipeLifeline;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Has the kernel kill a worker in another process when this one dies, or cuts the line. */
public interface Lifeline {
  /** Why no worker could surely be killed from this process, or null if one can. */
  static @Nullable String obstacle() {
    return DeathSignal.isSure() ? null : DeathSignal.NEEDS;
  }

  /** Throws unless this process may kill that one. */
  static Lifeline to(long pid) throws IOException {
    var signal = new DeathSignal(pid);
    return new Lifeline() {
      @Override
      public void cut() {
        signal.kill();
      }

      @Override
      public void release() {
        signal.release();
      }
    };
  }

  /**
   * One that the worker disarms by closing its marker.
   *
   * @param lends whether the worker is {@linkplain #lent lent} a pipe, since it hides its own
   */
  static Lifeline through(Marker marker, boolean lends) throws IOException {
    return new PipeLifeline(marker, lends);
  }

  /** Kills the worker. */
  void cut();

  /** Lets the worker go, unless it has been killed. */
  void release();

  /** Where the worker finds the pipe, if it is lent one. */
  default @Nullable Marker lent() {
    return null;
  }

  /** Whether a lent pipe's worker has finished or never came. It may still come, until a cut. */
  default boolean isForsaken() {
    return false;
  }
}
