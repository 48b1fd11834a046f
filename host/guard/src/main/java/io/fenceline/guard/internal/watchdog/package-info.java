/** The guard's side of the host's socket watchdog. Not for applications. */
package io.fenceline.guard.internal.watchdog;
