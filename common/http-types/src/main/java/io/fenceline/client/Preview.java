package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * What revoking some targets, in order, would end now.
 *
 * @param ended how many live grants, in all
 * @param counts how many each target would end
 * @param stillLive the live grants that a target resembles and does not cover
 * @param stillLiveIncomplete the log stopped looking for those, so ask about fewer targets
 */
public record Preview(
    long ended,
    List<Integer> counts,
    List<Missed> endedNothing,
    List<StillLive> stillLive,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stillLiveIncomplete) {
  public Preview {
    stillLive = Objects.requireNonNullElse(stillLive, List.of());
  }

  public Preview(
      long ended, List<Integer> counts, List<Missed> endedNothing, List<StillLive> stillLive) {
    this(ended, counts, endedNothing, stillLive, false);
  }
}
