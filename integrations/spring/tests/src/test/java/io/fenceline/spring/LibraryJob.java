package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;

/** Stands for a library of Fenceline's, which may run an effect on a thread that has no work. */
public final class LibraryJob {
  private LibraryJob() {}

  public static void run(Guard guard, Ticket ticket, Runnable job) throws Refused {
    guard.run(ticket, permit -> job.run());
  }
}
