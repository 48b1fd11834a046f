package io.fenceline.guard;

/** Who stops an effect at its deadline if the component cannot. */
public enum Enforcement {
  /** The kernel, by ending the process. For effects that are over once the process is. */
  KERNEL_TIMER("kernel-timer"),
  /** The receiver, by a time limit of its own that was set before the check. */
  RECEIVER("receiver"),
  /** Nobody. The component's word that the effect is over in time is all that there is. */
  SELF_REPORTED("self-reported");

  private final String label;

  Enforcement(String label) {
    this.label = label;
  }

  /** The name that receipts show. */
  public String label() {
    return label;
  }
}
