package io.fenceline.base;

/** Turns off one mechanism of the feed, to measure its gain. See journal/feed-roofline.md. */
public final class Trial {
  private Trial() {}

  public static boolean without(String mechanism) {
    return mechanism.equals(System.getenv("FENCELINE_WITHOUT"));
  }
}
