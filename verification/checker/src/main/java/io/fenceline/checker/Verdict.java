package io.fenceline.checker;

/**
 * What a history shows.
 *
 * @param report a few lines for a person: the verdict, its grounds and the main figures
 */
public record Verdict(Outcome outcome, String report) {
  /** In the order of the drill's exit statuses. */
  public enum Outcome {
    HELD,
    BROKEN,
    VOID
  }

  public int exitStatus() {
    return switch (outcome) {
      case HELD -> 0;
      case BROKEN -> 1;
      case VOID -> 2;
    };
  }
}
