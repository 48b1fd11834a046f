package io.fenceline.client;

import java.util.List;

/**
 * What a range of receipts comes to.
 *
 * @param pending how many of them are not complete yet
 * @param unknown those whose target the log had never granted
 * @param lastStale the latest moment at which stale work could have run for any, in RFC 3339
 * @param mostComponents the most components that one of them lists
 * @param mostFenced the most components that one of them shows as fenced
 * @param ended how many live grants they ended. Receipts of format 1 do not say.
 * @param endedNothing those that ended no live grant
 * @param mostAbsent the most declared components that one of them shows as not registered
 */
public record Summary(
    long first,
    long last,
    int pending,
    List<Long> unknown,
    String lastStale,
    int mostComponents,
    int mostFenced,
    long ended,
    List<Long> endedNothing,
    int mostAbsent) {}
