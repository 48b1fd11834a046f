package io.fenceline.client;

import io.fenceline.receipt.Target;

/**
 * A target that covered no live grant.
 *
 * @param index its place in the request, from 0
 * @param known false if nothing that it covers had ever been granted
 */
public record Missed(int index, Target target, boolean known) {}
