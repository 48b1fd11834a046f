package io.fenceline.client;

import java.util.List;

/**
 * What revoking some targets, in order, would end now.
 *
 * @param ended how many live grants, in all
 * @param counts how many each target would end
 */
public record Preview(long ended, List<Integer> counts, List<Missed> endedNothing) {}
