package io.fenceline.cli.common;

/** How a command ended. */
public enum Exit {
  DONE(0),
  /** The request was refused, or what was checked is not in order. */
  REFUSED(1),
  /** The command line or a file is wrong. */
  BAD_INPUT(2),
  /** The cluster gave no answer in time, so the request may or may not take effect. */
  NO_ANSWER(3),
  /**
   * It was done, but some targets ended nothing, are live all the same, or were in another epoch.
   */
  LOOK_AGAIN(4);

  public final int status;

  Exit(int status) {
    this.status = status;
  }
}
