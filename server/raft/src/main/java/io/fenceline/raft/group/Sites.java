package io.fenceline.raft.group;

import java.util.Collections;
import java.util.List;

/** The rule for placing log nodes. A revoke that only one site holds is lost with that site. */
public final class Sites {
  private Sites() {}

  /**
   * Whether this is one of several sites, and has a majority of the nodes.
   *
   * @param all each member's site, which is empty if it has none or is not known
   */
  public static boolean dominates(String site, List<String> all) {
    return !site.isEmpty()
        && Collections.frequency(all, site) > all.size() / 2
        && all.stream().anyMatch(other -> !other.isEmpty() && !other.equals(site));
  }

  /** Throws an {@link IllegalArgumentException} if the site {@link #dominates}. */
  public static void checkPlacement(String site, List<String> all) {
    if (dominates(site, all)) {
      throw new IllegalArgumentException(
          "site %s would hold %d of the %d log nodes, so accepted revokes could be lost with it. Use three sites"
              .formatted(site, Collections.frequency(all, site), all.size()));
    }
  }
}
