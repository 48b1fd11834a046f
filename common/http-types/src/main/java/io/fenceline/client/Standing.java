package io.fenceline.client;

import java.util.List;

/**
 * Where a revoke has yet to take effect. It is no receipt, and proves nothing.
 *
 * @param complete whether its receipt is complete
 * @param stoppedBy when guarded work must have stopped on every host, in RFC 3339
 * @param exceptOn guarded work has stopped on every host but these
 */
public record Standing(long id, boolean complete, String stoppedBy, List<Host> exceptOn) {
  /**
   * A host with so many components that are not accounted for.
   *
   * @param silent it has stopped renewing its lease, so it may never report
   */
  public record Host(String host, int components, boolean silent) {}

  /** Whether nothing is left to wait for but the leases of silent hosts. */
  public boolean awaitsOnlySilentHosts() {
    return complete || (!exceptOn.isEmpty() && exceptOn.stream().allMatch(Host::silent));
  }
}
