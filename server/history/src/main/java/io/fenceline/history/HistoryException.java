package io.fenceline.history;

/** The history cannot answer: it is closed, its files are damaged, or its archive is missing. */
public final class HistoryException extends RuntimeException {
  HistoryException(String reason) {
    super(reason);
  }

  HistoryException(String reason, Throwable cause) {
    super(reason + ": " + cause.getMessage(), cause);
  }
}
