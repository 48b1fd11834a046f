package io.fenceline.client;

/**
 * What a store's owner must know before a sweep begins, in order to state its erasure afterwards.
 *
 * @param generation rises whenever the store is reset
 * @param completeThrough every receipt up to this id is complete
 */
public record SweepStart(int generation, long completeThrough, int eraseWithinSeconds) {}
