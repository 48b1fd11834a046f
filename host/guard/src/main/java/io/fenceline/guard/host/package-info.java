/**
 * The shared memory between an agent and its guards, and the guard's logic on top of it. It is
 * public for the agent and the simulator; components use {@link io.fenceline.guard.Guard}.
 */
package io.fenceline.guard.host;
