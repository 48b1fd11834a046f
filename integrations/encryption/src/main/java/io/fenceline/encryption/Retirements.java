package io.fenceline.encryption;

import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.Guard;
import io.fenceline.guard.spi.Prerequisite;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Tells under which of a ring's keys nothing can be written any more. A revoke that a host's table
 * shows has been accepted, so every effect that needs its grant is over within the bound.
 * verification/models/keys.pml checks the order of the steps.
 */
final class Retirements {
  private final Map<Long, Long> firstSeenNanos = new ConcurrentHashMap<>();

  /** The ids of the retired keys. It returns once the last write under each has ended. */
  List<Long> await(Guard guard, List<KeyRing.Key> keys) throws InterruptedException {
    Prerequisite ofNewest = keys.get(keys.size() - 1).grant();
    boolean isOurRing = ofNewest != null && !guard.isForeign(ofNewest.ticket());
    List<Long> retired =
        keys.stream().filter(key -> isRetired(guard, key, isOurRing)).map(KeyRing.Key::id).toList();
    long nowNanos = System.nanoTime();
    for (long id : retired) {
      long sinceNanos = firstSeenNanos.computeIfAbsent(id, unused -> nowNanos);
      TimeUnit.NANOSECONDS.sleep(
          sinceNanos + LeaseTerms.DEFAULT.fenceWaitNanos() - System.nanoTime());
    }
    return retired;
  }

  /** A key from before a restore is another cluster's, and no guard of this one writes under it. */
  private static boolean isRetired(Guard guard, KeyRing.Key key, boolean isOurRing) {
    Prerequisite grant = key.grant();
    return grant != null
        && (!guard.findRevoked(List.of(grant.ticket())).isEmpty()
            || (isOurRing && guard.isForeign(grant.ticket())));
  }
}
