package io.fenceline.spring;

import io.fenceline.guard.internal.gate.WriteGate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.logging.LogFactory;

/** Lets a service whose gate only observes learn what the starter would refuse. */
final class Observing {
  private static final Set<String> REPORTED = ConcurrentHashMap.newKeySet();

  private Observing() {}

  /**
   * Logs the refusal once, and returns whether it is to be made.
   *
   * @param what names code and a remedy, and no data, so that there are only so many of them
   */
  static boolean refuses(String what) {
    boolean refuses = !WriteGate.isObserving();
    if (REPORTED.add(what)) {
      LogFactory.getLog(Observing.class).warn((refuses ? "refused " : "would refuse ") + what);
    }
    return refuses;
  }
}
