package io.fenceline.spring;

import java.util.regex.Pattern;

/**
 * Tells who has begun the effect that this thread's work is hearing of. An application names the
 * tickets of its data. One of Fenceline's outputs only repeats the work's, with its reader's.
 */
final class EffectOpener {
  private static final StackWalker STACK = StackWalker.getInstance();

  private static final Pattern BETWEEN =
      Pattern.compile(
          "java\\..*|io\\.fenceline\\.(guard(\\.internal\\.core)?\\.[^.]+"
              + "|spring\\.(EffectOpener|Holdings|Work))");

  /** The packages that hand data to the application are not among them. */
  private static final Pattern OUTPUT =
      Pattern.compile(
          "io\\.fenceline\\.(guard\\..*|(spring|jdbc|kafka|export|encryption)\\.[^.]+)");

  private EffectOpener() {}

  static boolean isOutput() {
    return STACK.walk(frames ->
        frames
            .map(StackWalker.StackFrame::getClassName)
            .dropWhile(BETWEEN.asMatchPredicate())
            .findFirst()
            .filter(OUTPUT.asMatchPredicate())
            .isPresent());
  }
}
