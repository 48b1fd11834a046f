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
 */
public record Summary(
    long first,
    long last,
    int pending,
    List<Long> unknown,
    String lastStale,
    int mostComponents,
    int mostFenced) {}
