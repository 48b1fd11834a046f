package io.fenceline.history;

/** The history cannot answer: it is closed, its files are damaged, or its archive is missing. */
public final class HistoryException extends RuntimeException {
  /** Whether asking again can help. */
  public enum Kind {
    /** This node has stopped, is repairing itself or waits for a disk. Another may answer. */
    PASSING,
    /** Damage has been cut out here, and no other node has supplied the records. */
    LOST,
    LASTING
  }

  private final Kind kind;

  HistoryException(String reason) {
    this(Kind.LASTING, reason);
  }

  HistoryException(String reason, Throwable cause) {
    this(Kind.LASTING, reason, cause);
  }

  HistoryException(Kind kind, String reason) {
    super(reason);
    this.kind = kind;
  }

  HistoryException(Kind kind, String reason, Throwable cause) {
    super(reason + ": " + cause.getMessage(), cause);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
