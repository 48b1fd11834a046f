/**
 * The layout of the memory that an agent shares with its guards, and how a guard gets it. Not for
 * applications.
 */
package io.fenceline.guard.internal.shm;
