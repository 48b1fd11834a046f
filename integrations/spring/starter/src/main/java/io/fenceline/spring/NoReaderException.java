package io.fenceline.spring;

/** A request read guarded data without a reader whose own grant could be checked. */
final class NoReaderException extends IllegalStateException {
  NoReaderException() {
    super(
        "this request reads guarded data, but no reader was named whose own grant could be checked:"
            + " use access tokens that carry tickets, declare a ReaderResolver bean,"
            + " set fenceline.web.reader-header, or call Work.current().readFor(tickets)");
  }
}
