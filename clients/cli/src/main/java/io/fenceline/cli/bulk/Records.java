package io.fenceline.cli.bulk;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Receives what a file format's parser finds, in order. */
interface Records {
  /**
   * A row.
   *
   * @param unknown the headings, not understood, under which it holds something
   */
  void found(long line, Map<Column, String> cells, List<String> unknown) throws IOException;

  void bad(long line, String why);

  /** Text that is not read, such as a title or a column of notes. */
  void passedOver(long line, String why);
}
