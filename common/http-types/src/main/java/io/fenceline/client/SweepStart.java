package io.fenceline.client;

import org.jspecify.annotations.Nullable;

/**
 * What a store's owner must know before a sweep begins, in order to state its erasure afterwards.
 *
 * @param generation rises whenever the store is reset
 * @param completeThrough every receipt up to this id is complete
 * @param mark the last that came with a statement of this generation
 */
public record SweepStart(
    int generation, long completeThrough, int eraseWithinSeconds, @Nullable String mark) {}
