package io.fenceline.agent.core;

/** A log node said something that the agent will not act on. Nothing was changed. */
final class BadMessage extends Exception {
  /** The node's history is not the table's, so its leases mean nothing here. */
  final boolean otherHistory;

  BadMessage(String reason, boolean otherHistory) {
    super(reason);
    this.otherHistory = otherHistory;
  }

  /** The words for the agent's status. */
  String from(String node) {
    return "no service from log node " + node + ": " + getMessage();
  }

  static BadMessage rewound(long logPosition, long tablePosition) {
    return new BadMessage(
        "its log ends at revoke %d, and this host has seen %d: it is still catching up, or was restored from a backup"
            .formatted(logPosition, tablePosition),
        true);
  }
}
