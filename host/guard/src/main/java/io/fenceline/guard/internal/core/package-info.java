/** The guard's leases, permits and aborts, and its side of a slot. Not for applications. */
package io.fenceline.guard.internal.core;
