package io.fenceline.client;

import io.fenceline.receipt.Target;

/**
 * A target of a repeated revoke that has been granted since the first one.
 *
 * @param index its place in the request, from 0
 * @param grants how many live grants it covers, beyond those of the targets before it
 */
public record LiveAgain(int index, Target target, int grants) {}
