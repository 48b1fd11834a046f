package io.fenceline.blackbox;

import io.fenceline.base.Ticket;

/**
 * Work on one patient's data.
 *
 * @param route the component and its way of writing, such as {@code h1.java/file}
 * @param other another patient's ticket, for outputs that hold several patients
 */
record Job(String route, String patient, Ticket ticket, Ticket other) {
  private static final String ATTACHMENT = ".".repeat(4_000);

  /** The patient's data, in the form that the observers look for. */
  String data() {
    return dataOf(ticket);
  }

  String dataOf(Ticket source) {
    return "<" + route + " " + source + ">\n";
  }

  /** Large enough that a few fill a reader's socket. */
  String document() {
    return ATTACHMENT + data();
  }
}
