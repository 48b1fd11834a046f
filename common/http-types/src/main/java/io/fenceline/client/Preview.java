package io.fenceline.client;

import java.util.List;
import java.util.Objects;

/**
 * What revoking some targets, in order, would end now.
 *
 * @param ended how many live grants, in all
 * @param counts how many each target would end
 * @param stillLive the live grants that a target resembles and does not cover
 */
public record Preview(
    long ended, List<Integer> counts, List<Missed> endedNothing, List<StillLive> stillLive) {
  public Preview {
    stillLive = Objects.requireNonNullElse(stillLive, List.of());
  }
}
