package io.fenceline.client;

import io.fenceline.receipt.Target;

/**
 * Live grants that a request's target resembles and does <b>not</b> cover: they are under the other
 * spelling of its patient, or to the same app in another scope.
 *
 * @param index the place in the request of the target that they resemble, from 0
 * @param target what to revoke in order to end them
 * @param grants how many there are
 */
public record StillLive(int index, Target target, int grants) {}
