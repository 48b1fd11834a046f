package io.fenceline.cli.bulk;

/** Something that a person should know about one line of a bulk file. */
public record Finding(long line, String message) {
  @Override
  public String toString() {
    return "line " + line + ": " + message;
  }
}
