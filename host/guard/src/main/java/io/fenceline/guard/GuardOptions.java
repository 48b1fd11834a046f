package io.fenceline.guard;

import io.fenceline.base.Clock;
import io.fenceline.base.Texts;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Who a component is, and where its host's agent is. Receipts show name, kind, owner and
 * enforcement.
 *
 * @param directory the agent's host directory
 * @param enforcement {@code KERNEL_TIMER} allows direct and receiver-enforced effects; {@code
 *     RECEIVER} allows no direct ones, and so also works as PID 1; {@code SELF_REPORTED} promises
 *     least, and allows every kind
 * @param abortLead how long before the lease ends a direct effect is aborted. If it is still open
 *     when that time is up, the kernel ends the process.
 * @param intercepts whether opening instruments the JDK, so that plain I/O in a direct effect is
 *     held as if it had used a sink, and the {@link Gate} sees every other write
 * @param observes whether the gate only reports the writes that it would refuse
 * @param sidecar whether the component is another process, which has no gate
 */
public record GuardOptions(
    Path directory,
    String name,
    String kind,
    String owner,
    Enforcement enforcement,
    Duration abortLead,
    Clock clock,
    boolean intercepts,
    boolean observes,
    boolean sidecar) {
  public static final Duration DEFAULT_ABORT_LEAD = Duration.ofSeconds(1);

  public GuardOptions {
    Texts.check("the component's name", name);
    Texts.check("the component's kind", kind);
    Texts.check("the component's owner", owner);
    if (abortLead.isNegative() || abortLead.isZero() || abortLead.toMillis() > 2_500) {
      throw new IllegalArgumentException(
          "an abort lead of " + abortLead.toMillis() + " ms is outside 1 to 2500 ms");
    }
  }

  /** The safe defaults: the kernel timer, and the machine's own clock. */
  public static GuardOptions of(Path directory, String name, String kind, String owner) {
    return new GuardOptions(
        directory,
        name,
        kind,
        owner,
        Enforcement.KERNEL_TIMER,
        DEFAULT_ABORT_LEAD,
        Clock.system(),
        true,
        false,
        false);
  }

  /**
   * The weaker kinds let a guard run as PID 1, or vouch for an effect that no timer can end. They
   * are off because they allow no direct effects, or prove less. Choose one only if the kernel
   * cannot hold this component's deadlines. See journal/cutting.md.
   */
  public GuardOptions withEnforcement(Enforcement value) {
    return new GuardOptions(
        directory, name, kind, owner, value, abortLead, clock, intercepts, observes, sidecar);
  }

  public GuardOptions withAbortLead(Duration value) {
    return new GuardOptions(
        directory, name, kind, owner, enforcement, value, clock, intercepts, observes, sidecar);
  }

  public GuardOptions withClock(Clock value) {
    return new GuardOptions(
        directory, name, kind, owner, enforcement, abortLead, value, intercepts, observes, sidecar);
  }

  /**
   * For a guard that stands for another process, whose own writes it cannot see. Receipts say so.
   */
  public GuardOptions asSidecar() {
    return new GuardOptions(
        directory, name, kind, owner, enforcement, abortLead, clock, intercepts, observes, true);
  }

  /** What receipts say held this component's deadlines. */
  public String claim() {
    if (kind.equals(PlainTopics.LABEL)) {
      return PlainTopics.LABEL;
    }
    if (!intercepts || observes) {
      return enforcement.label() + (intercepts ? "-observing" : "-sinks-only");
    }
    if (sidecar && enforcement != Enforcement.SELF_REPORTED) {
      return enforcement.label() + "-sidecar";
    }
    // In the receipts of older guards, the bare word means that there was no gate.
    return enforcement.label() + (enforcement == Enforcement.RECEIVER ? "-gated" : "");
  }

  /**
   * Has the {@link Gate} report each write that has no permit, and let it pass. Receipts say so.
   * Another guard in this JVM may still make the gate refuse.
   *
   * <p>This lets an existing service find its undeclared destinations without failing. It is off
   * because no revoke then stops a plain write outside an effect, so use it only until the reports
   * cease. See journal/cutting.md.
   */
  public GuardOptions observing() {
    return new GuardOptions(
        directory, name, kind, owner, enforcement, abortLead, clock, intercepts, true, sidecar);
  }

  /**
   * Leaves the JDK as it is, for a component whose effects all use sinks or are over when they
   * return. Receipts say so. Another guard in this JVM may still instrument it.
   *
   * <p>This saves time and memory at the start, and a little on each write, as docs/performance.md
   * gives. It is off because nothing then stops a write that has no permit. Use it where the JVM
   * forbids Java agents. See journal/write-gate.md.
   */
  public GuardOptions withoutInterception() {
    return new GuardOptions(
        directory, name, kind, owner, enforcement, abortLead, clock, false, observes, sidecar);
  }
}
