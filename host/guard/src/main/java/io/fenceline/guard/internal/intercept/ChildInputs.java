package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Supplier;

/** Lets an effect write to a child process only if a revoke of its tickets would end that child. */
public final class ChildInputs {
  private static final String PIPE = "java.lang.ProcessImpl$ProcessPipeOutputStream";
  private static final WeakIdentityMap<List<Ticket>> GUARDED = new WeakIdentityMap<>();

  private ChildInputs() {}

  public static void register(Process child, List<Ticket> tickets) {
    GUARDED.put(child.getOutputStream(), tickets);
  }

  static void check(Object stream, Supplier<List<Ticket>> tickets) throws IOException {
    if (!stream.getClass().getName().equals(PIPE)) {
      return;
    }
    List<Ticket> held = GUARDED.get(stream);
    if (held == null || !held.containsAll(tickets.get())) {
      try (Permit.Scope outside = Permit.outside()) {
        // A buffer above it may keep the refused bytes, and would send them with its next flush.
        ((OutputStream) stream).close();
      }
      throw new UnsupportedOperationException(
          "an effect cannot write to a process that was not started under its tickets, as the bytes"
              + " could land after a revoke. Its input is now closed. Start the process in the effect");
    }
  }
}
