package io.fenceline.history;

/**
 * A file of the archive that alone holds the receipts from {@code first} to {@code last}.
 *
 * @param sound whether a directory had an intact copy when it was checked
 */
public record ArchivedFile(String name, long first, long last, boolean sound) {
  /** Its name and what it holds, for a message. */
  public String describe() {
    return name + ", with receipts " + first + " to " + last;
  }
}
