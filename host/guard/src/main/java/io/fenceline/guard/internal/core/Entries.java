package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import java.util.List;

/** Where in a slot a lane shows its open tickets. One thread at a time. */
interface Entries {
  /** Shows tickets as open, and returns their entries. The caller reads the table afterwards. */
  int[] show(List<Ticket> tickets);

  void hide(int[] entries);
}
