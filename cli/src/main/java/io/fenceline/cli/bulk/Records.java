package io.fenceline.cli.bulk;

import java.io.IOException;
import java.util.Map;

/** Receives what a file format's parser finds, in order. */
interface Records {
  void found(long line, Map<Column, String> cells) throws IOException;

  void bad(long line, String why);

  /** A line that holds text and is not a row, such as a title. */
  void passedOver(long line, String why);
}
