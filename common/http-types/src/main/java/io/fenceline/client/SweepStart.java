package io.fenceline.client;

import java.util.List;

/**
 * What a store's owner must know before a sweep begins, in order to state its erasure afterwards.
 *
 * @param generation rises whenever the store is reset
 * @param completeThrough every receipt up to this id is complete
 * @param marks those of the statements that stand. A restore since any of them needs a reset.
 */
public record SweepStart(
    int generation, long completeThrough, int eraseWithinSeconds, List<String> marks) {}
