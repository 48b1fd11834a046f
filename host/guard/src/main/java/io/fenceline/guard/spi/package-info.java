/**
 * What an integration needs of the guard and an application does not. No integration may use {@code
 * io.fenceline.guard.internal}. This package can change in any release, so an integration must be
 * of the same release as its guard.
 */
package io.fenceline.guard.spi;
