package io.fenceline.client;

import io.fenceline.receipt.Target;

/**
 * Something that has been granted, and perhaps revoked since.
 *
 * @param epoch how many revokes have covered it
 */
public record ListedGrant(Target target, int epoch, boolean live) {}
